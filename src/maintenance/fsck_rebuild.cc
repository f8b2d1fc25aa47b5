// Decodes the lost blocks of forgotten stripes into new files, which the metadata adopts like any
// other file.

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <utility>

#include "client/node_client.h"
#include "coding/checksum.h"
#include "maintenance/fsck.h"
#include "maintenance/fsck_replacements.h"
#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

constexpr size_t kConcurrentStripeCount = 16;
constexpr size_t kMaxDestinationCount = 3;
constexpr Duration kTransferTimeout = 2min;
// Limits the decodes of one block in SelectSources.
constexpr size_t kMaxSourceSetCount = 32;

struct PieceFile {
  std::string block_id;
  FileLocation location;
  // The metadata has verified a listed file. Any other may be the wrong output of a refused
  // attempt.
  bool is_listed = false;
};

// The files that a decode does not read. Those that exclude fewer data files sort first, because
// most unlisted data files are a client's bytes, and every parity was computed.
struct Exclusion {
  int data_file_count = 0;
  int parity_file_count = 0;
  std::set<std::string> copy_ids;

  auto operator<=>(const Exclusion&) const = default;
};

absl::Status VerifyCrc32c(const proto::ParityManifest::Block& block, uint32_t crc32c) {
  if (crc32c == block.crc32c()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat("the decoded block has crc32c=%#010x, expected %#010x",
                                             crc32c, block.crc32c()));
}

class StripeRebuild {
 public:
  StripeRebuild(FsckContext& context, const ForgottenStripes::Stripe& stripe)
      : context_(context), stripe_(stripe) {}

  Task<absl::Status> Run() {
    CO_RETURN_IF_ERROR(co_await LocatePieces());
    absl::Status status;
    for (int index = 0; index < kDataPieceCount; ++index) {
      const absl::Status result = co_await RebuildIfNeeded(index);
      // The other checks report the objects of a block that too few pieces are left to decode.
      if (absl::IsNotFound(result)) continue;
      context_.protected_block_ids.insert(stripe_.GetBlockId(index));
      context_.protected_block_ids.merge(source_ids_[index]);
      status.Update(AddContext(result, "block_id=" + EncodeHex(stripe_.GetBlockId(index))));
    }
    co_return status;
  }

 private:
  const Topology& topology() const { return context_.cluster.topology(); }

  // If such a disk has gone out of service since, a failed read does not prove a block undecodable.
  bool IsOnCheckedDisk(const proto::BlockCopy& copy) const {
    return IsDiskChecked(context_, copy.node_id(), copy.disk_index());
  }

  void AddUnlistedFiles(int index, const std::string& block_id) {
    for (FileLocation& location : context_.forgotten_stripes.ListFiles(block_id)) {
      files_[index].push_back({.block_id = block_id, .location = std::move(location)});
    }
  }

  Task<absl::Status> LocatePieces() {
    proto::LookupBlocksRequest request;
    for (const auto& block : stripe_.manifest.blocks()) request.add_block_ids(block.block_id());
    CO_ASSIGN_OR_RETURN(const auto found, co_await context_.meta.Call(std::move(request)));
    for (int row = 0; row < kParityPieceCount; ++row) {
      for (const std::string& block_id : stripe_.parity_block_ids[row]) {
        AddUnlistedFiles(kDataPieceCount + row, block_id);
      }
    }
    for (int index = 0; index < kDataPieceCount; ++index) {
      const std::string& block_id = stripe_.GetBlockId(index);
      AddUnlistedFiles(index, block_id);
      const auto block = std::ranges::find(found.blocks(), block_id, &proto::BlockRecord::block_id);
      if (block == found.blocks().end()) continue;
      records_[index] = *block;
      for (const proto::BlockCopy& copy : block->copies()) {
        if (!IsReadable(copy, topology()) && !IsOnCheckedDisk(copy)) continue;
        files_[index].insert(
            files_[index].begin(),
            {.block_id = block_id,
             .location = {copy.node_id(), static_cast<DiskIndex>(copy.disk_index()),
                          copy.copy_id()},
             .is_listed = true});
      }
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> RebuildIfNeeded(int index) {
    excluded_copy_ids_.clear();
    CO_ASSIGN_OR_RETURN(const bool is_needed, co_await IsNeeded(index));
    if (!is_needed) co_return absl::OkStatus();
    absl::Status status = absl::ResourceExhaustedError("no node can store the block");
    bool has_searched = false;
    for (const NodeId node : ChooseDestinations(stripe_.GetLength(index))) {
      status = co_await WriteAndAdopt(index, node);
      if (absl::IsDataLoss(status) && !has_searched) {
        has_searched = true;
        if (!co_await SelectSources(index)) break;
        status = co_await WriteAndAdopt(index, node);
      }
      if (status.ok() || absl::IsNotFound(status)) break;
    }
    // The excluded files may still decode the block, so it is not known to be undecodable.
    if (has_searched && absl::IsNotFound(status)) co_return absl::AbortedError(status.message());
    co_return status;
  }

  // Searches for `excluded_copy_ids_` with which block `index` gets the CRC32C of the manifest, and
  // returns whether it succeeded. A wrong result has read a wrong file, so each unlisted file that
  // it has read is a candidate for a further exclusion.
  Task<bool> SelectSources(int index) {
    std::set<Exclusion> candidates = {Exclusion()};
    for (size_t count = 0; count < kMaxSourceSetCount && !candidates.empty(); ++count) {
      // An extension sorts after its origin, so no candidate is tried twice.
      const Exclusion exclusion = std::move(candidates.extract(candidates.begin()).value());
      excluded_copy_ids_ = exclusion.copy_ids;
      read_unlisted_files_.clear();
      const absl::Status status = co_await VerifyDecode(index);
      if (status.ok()) co_return true;
      if (!absl::IsDataLoss(status)) continue;
      for (const auto& [copy_id, piece_index] : read_unlisted_files_) {
        Exclusion extension = exclusion;
        ++(piece_index < kDataPieceCount ? extension.data_file_count : extension.parity_file_count);
        extension.copy_ids.insert(copy_id);
        candidates.insert(std::move(extension));
      }
    }
    co_return false;
  }

  // DataLoss if block `index` does not get the CRC32C of the manifest.
  Task<absl::Status> VerifyDecode(int index) {
    const proto::ParityManifest::Block& block = stripe_.manifest.blocks(index);
    uint32_t crc32c = 0;
    for (uint64_t offset = 0; offset < block.length(); offset += kMaxPiecePartBytes) {
      const uint64_t length = std::min<uint64_t>(kMaxPiecePartBytes, block.length() - offset);
      CO_ASSIGN_OR_RETURN(const std::string part, co_await ReadOrDecode(index, offset, length));
      crc32c = ExtendCrc32c(crc32c, part);
    }
    co_return VerifyCrc32c(block, crc32c);
  }

  // Returns whether a known object is unreadable without data block `index`.
  Task<absl::StatusOr<bool>> IsNeeded(int index) {
    if (records_[index]) co_return co_await IsLost(*records_[index]);
    const RangeReader read_range = std::bind_front(&StripeRebuild::ReadOrDecode, this, index);
    CO_ASSIGN_OR_RETURN(const auto origin,
                        co_await ReadOriginTrailer(stripe_.GetBlockId(index),
                                                   stripe_.GetLength(index), read_range));
    if (!origin) co_return false;
    absl::StatusOr<bool> result = false;
    for (const proto::BlockOrigin& part : ListOrigins(*origin)) {
      // Every source is examined, because each is protected by this stripe.
      const absl::StatusOr<bool> is_needed = co_await IsPartNeeded(index, part);
      if (!result.value_or(false) && is_needed.value_or(true)) result = is_needed;
    }
    co_return result;
  }

  Task<absl::StatusOr<bool>> IsPartNeeded(int index, const proto::BlockOrigin& origin) {
    proto::LookupLiveRangesRequest request;
    request.add_block_ids(origin.block_id());
    CO_ASSIGN_OR_RETURN(const auto found, co_await context_.meta.Call(std::move(request)));
    const proto::LiveBlock& source = found.blocks(0);
    if (!HoldsLiveBytes(origin, source)) co_return false;
    source_ids_[index].insert(source.block().block_id());
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await IsLost(source.block()));
    if (!is_lost || IsProposed(index, origin.block_id())) co_return false;
    // Before the write, because the new file would confirm the file that it was read from.
    const BlockEvidence evidence = GetManifestEvidence(context_, stripe_.manifest.blocks(index));
    CO_ASSIGN_OR_RETURN(const auto refusal,
                        co_await FindReplacementRefusal(context_, source.block(), evidence));
    if (refusal) co_return absl::FailedPreconditionError(*refusal);
    co_return true;
  }

  bool IsProposed(int index, const std::string& original_id) const {
    const proto::ParityManifest::Block& block = stripe_.manifest.blocks(index);
    const auto files = context_.proposed_files.find(original_id);
    return files != context_.proposed_files.end() &&
           std::ranges::any_of(files->second, [&](const ProposedFile& file) {
             return file.copy.block_id() == block.block_id() &&
                    file.copy.crc32c() == block.crc32c();
           });
  }

  Task<absl::StatusOr<bool>> IsLost(const proto::BlockRecord& block) {
    if (block.deleted() || GetLossMargin(ProtectionGroup::FromBlock(block), topology()) >= 0) {
      co_return false;
    }
    CO_ASSIGN_OR_RETURN(
        const auto groups,
        co_await LookupBlockGroups(context_.GetOwner(block.block_id()), {block.block_id()}));
    co_return !groups.empty() && GetLossMargin(groups.front(), topology()) < 0;
  }

  // Returns the part of the range that lies within the piece. NotFound if no file has it intact.
  Task<absl::StatusOr<std::string>> ReadPiece(int index, uint64_t offset, uint64_t length) {
    if (offset >= stripe_.GetLength(index)) co_return std::string();
    absl::Status status = absl::NotFoundError("no intact file");
    for (const auto& [block_id, file, is_listed] : files_[index]) {
      if (excluded_copy_ids_.contains(file.copy_id)) continue;
      PieceRange range{.offset = offset,
                       .length = std::min(length, stripe_.GetLength(index) - offset),
                       .disk_index = file.disk_index};
      CO_ASSIGN_OR_RETURN(range.copy_id, CopyId::FromBytes(file.copy_id));
      CO_ASSIGN_OR_RETURN(range.block_id, BlockId::FromBytes(block_id));
      auto read = co_await ReadPieceRange(context_.rpc, context_.cluster.GetAddress(file.node),
                                          range, {.timeout = kTransferTimeout});
      if (read.ok()) {
        if (!is_listed) read_unlisted_files_.emplace(file.copy_id, index);
        co_return std::string(read->bytes.value_or(ByteBuffer()));
      }
      if (!absl::IsNotFound(read.status()) && !absl::IsDataLoss(read.status())) {
        status = read.status();
      }
    }
    co_return status;
  }

  // NotFound if fewer than ten pieces have the range intact. After any other error, they may.
  Task<absl::StatusOr<std::string>> ReadOrDecode(int index, uint64_t offset, uint64_t length) {
    absl::StatusOr<std::string> direct = co_await ReadPiece(index, offset, length);
    if (direct.ok()) co_return direct;
    absl::Status status = direct.status();
    std::vector<int> source_indexes;
    std::vector<std::string> sources;
    for (int source = 0; source < kStripePieceCount && sources.size() < kDataPieceCount; ++source) {
      if (source == index) continue;
      absl::StatusOr<std::string> bytes = co_await ReadPiece(source, offset, length);
      if (bytes.ok()) {
        source_indexes.push_back(source);
        sources.push_back(*std::move(bytes));
      } else if (!absl::IsNotFound(bytes.status())) {
        status = bytes.status();
      }
    }
    if (sources.size() < kDataPieceCount) co_return status;
    co_return DecodePiece(source_indexes,
                          std::vector<std::string_view>(sources.begin(), sources.end()), index,
                          length);
  }

  std::vector<NodeId> ChooseDestinations(uint64_t length) const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < topology().node_count(); ++node) {
      if (topology().CanStore(node, length)) nodes.push_back(node);
    }
    std::ranges::shuffle(nodes, std::mt19937_64(CopyId::Generate().high()));
    nodes.resize(std::min(nodes.size(), kMaxDestinationCount));
    return nodes;
  }

  Task<absl::Status> WriteAndAdopt(int index, NodeId node) {
    const proto::ParityManifest::Block& block = stripe_.manifest.blocks(index);
    CO_ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(block.block_id()));
    const Address address = context_.cluster.GetAddress(node);
    proto::WritePieceRequest request;
    request.set_copy_id(CopyId::Generate(block_id.GetOwnerGroup()).ToBytes());
    request.set_block_id(block.block_id());
    request.set_length(block.length());
    uint32_t crc32c = 0;
    for (uint64_t offset = 0; offset < block.length(); offset += kMaxPiecePartBytes) {
      const uint64_t length = std::min<uint64_t>(kMaxPiecePartBytes, block.length() - offset);
      CO_ASSIGN_OR_RETURN(std::string part, co_await ReadOrDecode(index, offset, length));
      crc32c = ExtendCrc32c(crc32c, part);
      // Before the last part, because the metadata has no checksum of a shortened block.
      if (offset + length == block.length()) CO_RETURN_IF_ERROR(VerifyCrc32c(block, crc32c));
      request.set_offset(offset);
      request.set_chunk_checksums(ComputeChunkChecksums(block_id, offset, part));
      CallOptions options{.timeout = kTransferTimeout};
      options.payload = std::move(part);
      CO_RETURN_IF_ERROR(
          (co_await context_.rpc.Call<proto::WritePieceResponse>(address, request, options))
              .status());
    }
    proto::AdoptFilesRequest adoption;
    adoption.add_copy_ids(request.copy_id());
    CO_ASSIGN_OR_RETURN(const auto response, co_await context_.rpc.Call<proto::AdoptFilesResponse>(
                                                 address, adoption, {.timeout = kTransferTimeout}));
    CO_ASSIGN_OR_RETURN(const auto proposed_ids,
                        co_await CollectProposals(context_, node, response));
    context_.report.rebuilt_block_count += response.adopted_count() + proposed_ids.size();
    // Another file of the block may have been adopted meanwhile.
    if (!response.files().empty()) co_return absl::OkStatus();
    co_return absl::AbortedError("the new file is absent from node " + topology().node(node).name);
  }

  FsckContext& context_;
  const ForgottenStripes::Stripe& stripe_;
  std::array<std::vector<PieceFile>, kStripePieceCount> files_;  // Listed files first.
  std::set<std::string> excluded_copy_ids_;
  std::map<std::string, int> read_unlisted_files_;  // The piece index, by copy ID.
  std::array<std::optional<proto::BlockRecord>, kDataPieceCount> records_;
  // For a piece without a record, the known blocks that it is a shortened copy of.
  std::array<std::set<std::string>, kDataPieceCount> source_ids_;
};

}  // namespace

Task<void> RebuildLostBlocks(FsckContext& context) {
  const std::vector<const ForgottenStripes::Stripe*> stripes =
      context.forgotten_stripes.ListStripes();
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<void> {
    while (next_index < stripes.size()) {
      StripeRebuild rebuild(context, *stripes[next_index++]);
      const absl::Status status = co_await rebuild.Run();
      if (!status.ok()) context.report.AddProblem(kFailedRebuild, std::string(status.message()));
    }
  };
  std::vector<Task<void>> workers(kConcurrentStripeCount);
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
}

}  // namespace stripeline
