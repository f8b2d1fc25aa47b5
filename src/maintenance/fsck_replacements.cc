#include "maintenance/fsck_replacements.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "client/node_client.h"
#include "maintenance/group_lookup.h"
#include "metadata/copy_messages.h"
#include "metadata/recovery.h"
#include "packing/block_origin.h"
#include "packing/trailer.h"

namespace stripeline {
namespace {

constexpr size_t kConcurrentBlockCount = 64;
constexpr Duration kReadTimeout = 2min;

using Refusal = std::optional<std::string>;

FileLocation GetLocation(const auto& copy) {
  return {copy.node_id(), static_cast<DiskIndex>(copy.disk_index()), copy.copy_id()};
}

std::string FormatFile(const FsckContext& context, const FileLocation& file) {
  return absl::StrCat(context.cluster.node(file.node).declaration().name(),
                      " copy_id=", EncodeHex(file.copy_id));
}

Task<absl::StatusOr<std::string>> ReadFileRange(FsckContext& context, FileLocation file,
                                                std::string block_id, uint64_t offset,
                                                uint64_t length) {
  PieceRange range{.offset = offset, .length = length, .disk_index = file.disk_index};
  CO_ASSIGN_OR_RETURN(range.copy_id, CopyId::FromBytes(file.copy_id));
  CO_ASSIGN_OR_RETURN(range.block_id, BlockId::FromBytes(block_id));
  CO_ASSIGN_OR_RETURN(PieceBytes read,
                      co_await ReadPieceRange(context.rpc, context.cluster.GetAddress(file.node),
                                              range, {.timeout = kReadTimeout}));
  co_return std::string(read.bytes.value_or(ByteBuffer()));
}

// Returns a usable file of `block`, intact or not, that a checked disk has not proved to be absent.
Task<std::optional<FileLocation>> FindRemainingFile(FsckContext& context,
                                                    const proto::BlockRecord& block,
                                                    BlockEvidence evidence) {
  // An unlisted file that the block has not adopted is corrupt, and repair salvages only listed
  // ones.
  std::vector<FileLocation> files;
  if (evidence == BlockEvidence::kSingleNode)
    files = context.forgotten_stripes.ListFiles(block.block_id());
  for (const proto::BlockCopy& copy : block.copies()) files.push_back(GetLocation(copy));
  for (const FileLocation& file : files) {
    if (file.is_tombstoned || !IsDiskChecked(context, file.node, file.disk_index)) continue;
    const auto read = co_await ReadFileRange(context, file, block.block_id(), 0, 1);
    if (!absl::IsNotFound(read.status())) co_return file;
  }
  co_return std::nullopt;
}

// Corrupt files may still hold every byte between them.
Task<absl::StatusOr<Refusal>> FindRemainingData(FsckContext& context,
                                                const proto::BlockRecord& source,
                                                BlockEvidence evidence) {
  if (const auto file = co_await FindRemainingFile(context, source, evidence)) {
    co_return "the block still has a file on " + FormatFile(context, *file);
  }
  if (source.stripe_id().empty()) co_return std::nullopt;
  const std::vector<std::string> block_ids(1, source.block_id());
  CO_ASSIGN_OR_RETURN(const auto groups,
                      co_await LookupBlockGroups(context.GetOwner(source.block_id()), block_ids));
  if (groups.empty()) co_return std::nullopt;
  int absent_count = 0;
  for (const proto::BlockRecord& piece : groups.front().blocks) {
    if (co_await FindRemainingFile(context, piece, evidence)) continue;
    if (++absent_count > kParityPieceCount) co_return std::nullopt;
  }
  co_return "the block's stripe still has ten files";
}

// Only a drain after the recovery is the operator's statement that a node is lost.
Refusal FindUncheckedHolder(const FsckContext& context, const proto::BlockRecord& source) {
  const proto::ClusterRecord& cluster = context.cluster.view().cluster();
  for (const proto::BlockCopy& copy : source.copies()) {
    if (context.checked_disks.contains(copy.node_id())) continue;
    const proto::NodeRecord& node = context.cluster.node(copy.node_id());
    if (cluster.deletes_frozen() && node.drain_recovery_number() != GetRecoveryNumber(cluster)) {
      return "start this node, or run `drain --no-wait` for it: " + node.declaration().name();
    }
  }
  return std::nullopt;
}

// The proposals with equal digests and origins.
struct Candidate {
  std::vector<const ProposedFile*> files;
  BlockEvidence evidence = BlockEvidence::kSingleNode;
};

// Returns the candidates with the strongest evidence first.
std::vector<Candidate> RankCandidates(const FsckContext& context,
                                      const std::vector<ProposedFile>& files) {
  std::map<std::vector<std::string>, Candidate> by_contents;
  for (const ProposedFile& file : files) {
    proto::ParityManifest::Block block;
    block.set_block_id(file.copy.block_id());
    block.set_length(file.copy.length());
    block.set_crc32c(file.copy.crc32c());
    Candidate& candidate = by_contents[{block.SerializeAsString(), file.copy.fingerprint(),
                                        file.origin.SerializeAsString()}];
    candidate.files.push_back(&file);
    candidate.evidence =
        std::max(candidate.evidence, candidate.files.front()->copy.node_id() != file.copy.node_id()
                                         ? BlockEvidence::kIdenticalFiles
                                         : GetManifestEvidence(context, block));
  }
  std::vector<Candidate> candidates;
  candidates.reserve(by_contents.size());
  for (auto& [contents, candidate] : by_contents) candidates.push_back(std::move(candidate));
  std::ranges::sort(candidates, std::greater(), &Candidate::evidence);
  return candidates;
}

proto::OfferFilesRequest MakeOffer(const proto::VerifiedCopy& copy,
                                   const proto::BlockOrigin& origin) {
  proto::OfferFilesRequest request;
  request.set_node_id(copy.node_id());
  request.set_incarnation(copy.incarnation());
  *request.add_files() = copy;
  (*request.mutable_origins())[0] = origin;
  return request;
}

// Returns whether the metadata would let `file` replace the block of its origin. An offer without a
// fingerprint changes nothing.
Task<absl::StatusOr<bool>> IsNeeded(FsckContext& context, ProposedFile file) {
  file.copy.clear_fingerprint();
  CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await context.GetOwner(file.copy.copy_id()).Call(MakeOffer(file.copy, file.origin)));
  co_return !response.needed_files().empty();
}

// Has the node of a merged file write its part `file.origin` as a shortened block `block_id`. The
// other parts may belong to blocks that are readable, or that other files replace.
Task<absl::StatusOr<ProposedFile>> ExtractPart(FsckContext& context, ProposedFile file,
                                               std::string block_id) {
  const OriginMap map = OriginMap::FromOrigin(file.origin);
  file.origin.clear_stored_offset();
  proto::ShortenCopyRequest request;
  proto::SourceCopy& source = *request.mutable_source();
  source.set_copy_id(file.copy.copy_id());
  source.set_block_id(file.copy.block_id());
  source.set_length(file.copy.length());
  source.set_crc32c(file.copy.crc32c());
  source.set_disk_index(file.copy.disk_index());
  *request.mutable_kept_runs() = EncodeRanges(map.MapToStored(map.kept));
  request.set_trailer(EncodeTrailer(TrailerKind::kOrigin, block_id, file.origin));
  proto::OutputCopy& output = *request.mutable_output();
  output.set_copy_id(CopyId::Generate(GetOwnerGroup(block_id)).ToBytes());
  output.set_block_id(std::move(block_id));
  output.set_length(SumLengths(map.kept) + request.trailer().size());
  const NodeId node = file.copy.node_id();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context.rpc.Call<proto::ShortenCopyResponse>(
                          context.cluster.GetAddress(node), request, {.timeout = kReadTimeout}));
  if (response.has_failure()) co_return absl::UnavailableError(response.failure().message());
  file.copy = MakeVerifiedCopy(output, node, response.incarnation(), response.report());
  co_return file;
}

// Returns the number of files that the metadata has adopted.
Task<absl::StatusOr<uint64_t>> OfferCandidate(FsckContext& context, const Candidate& candidate) {
  uint64_t adopted_count = 0;
  const std::string part_id =
      BlockId::Generate(GetOwnerGroup(candidate.files.front()->copy.copy_id())).ToBytes();
  for (const ProposedFile* proposed : candidate.files) {
    ProposedFile file = *proposed;
    if (file.is_merged) {
      CO_ASSIGN_OR_RETURN(file, co_await ExtractPart(context, *proposed, part_id));
    }
    CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context.GetOwner(file.copy.copy_id()).Call(MakeOffer(file.copy, file.origin)));
    adopted_count += response.adopted_count();
    context.report.adopted_copy_count += response.adopted_count();
  }
  co_return adopted_count;
}

// Adopts the first of `candidates` that holds live bytes, and reports the others as orphans.
Task<absl::Status> AdoptBestCandidate(FsckContext& context, const std::string& original_id,
                                      const std::vector<Candidate>& candidates) {
  proto::LookupLiveRangesRequest request;
  request.add_block_ids(original_id);
  CO_ASSIGN_OR_RETURN(const auto found, co_await context.meta.Call(std::move(request)));
  const proto::BlockRecord& source = found.blocks(0).block();
  const auto has_live_bytes = [&](const Candidate& candidate) {
    return HoldsLiveBytes(candidate.files.front()->origin, found.blocks(0));
  };
  auto best = std::ranges::find_if(candidates, has_live_bytes);
  if (best != candidates.end()) {
    CO_ASSIGN_OR_RETURN(Refusal refusal,
                        co_await FindReplacementRefusal(context, source, best->evidence));
    const auto rival = std::find_if(best + 1, candidates.end(), has_live_bytes);
    if (!refusal && best->evidence == BlockEvidence::kSingleNode && rival != candidates.end()) {
      refusal = "it differs from the file on " +
                FormatFile(context, GetLocation(rival->files.front()->copy)) + "; remove either";
    }
    if (refusal) co_return absl::FailedPreconditionError(*refusal);
    CO_ASSIGN_OR_RETURN(const uint64_t adopted_count, co_await OfferCandidate(context, *best));
    if (adopted_count == 0) best = candidates.end();
  }
  for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
    if (candidate == best) continue;
    for (const ProposedFile* file : candidate->files) {
      context.report.AddProblem("orphan_file", FormatFile(context, GetLocation(file->copy)));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

BlockEvidence GetManifestEvidence(const FsckContext& context,
                                  const proto::ParityManifest::Block& block) {
  return context.forgotten_stripes.IsInManifestsOfTwoNodes(block) ? BlockEvidence::kManifests
                                                                  : BlockEvidence::kSingleNode;
}

Task<absl::StatusOr<std::optional<proto::BlockOrigin>>> ReadOriginTrailer(std::string block_id,
                                                                          uint64_t block_length,
                                                                          RangeReader read_range) {
  if (block_length < kTrailerFooterBytes) co_return std::nullopt;
  const uint64_t footer_offset = block_length - kTrailerFooterBytes;
  CO_ASSIGN_OR_RETURN(const std::string footer,
                      co_await read_range(footer_offset, kTrailerFooterBytes));
  const std::optional<uint64_t> size = DecodeTrailerFooter(TrailerKind::kOrigin, block_id, footer);
  if (!size || *size > footer_offset) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await read_range(footer_offset - *size, *size));
  proto::BlockOrigin origin;
  if (!origin.ParseFromString(bytes) || origin.merged_size() > kMaxMergedOriginCount)
    co_return std::nullopt;
  co_return origin;
}

bool HoldsLiveBytes(const proto::BlockOrigin& origin, const proto::LiveBlock& source) {
  const ByteRanges live_ranges =
      OriginMap::FromBlock(source.block())
          .MapFromStored(DecodeRanges(source.live_runs()).value_or(ByteRanges()));
  return !OriginMap::FromOrigin(origin).MapToStored(live_ranges).empty();
}

Task<absl::StatusOr<std::vector<std::string>>> CollectProposals(
    FsckContext& context, NodeId node, const proto::AdoptFilesResponse& response) {
  std::vector<std::string> copy_ids;
  if (response.files().empty()) co_return copy_ids;
  proto::OfferFilesRequest request;
  request.set_node_id(node);
  request.set_incarnation(context.cluster.node(node).incarnation());
  for (const auto& file : response.files()) request.add_files()->set_copy_id(file.copy_id());
  MetaClient& owner = context.GetOwner(response.files(0).copy_id());
  CO_ASSIGN_OR_RETURN(const auto proposals, co_await owner.Call(std::move(request)));
  for (const proto::VerifiedCopy& copy : proposals.needed_files()) {
    const RangeReader read_range =
        std::bind_front(ReadFileRange, std::ref(context), GetLocation(copy), copy.block_id());
    const auto origin = co_await ReadOriginTrailer(copy.block_id(), copy.length(), read_range);
    if (absl::IsNotFound(origin.status()) || absl::IsDataLoss(origin.status())) continue;
    CO_RETURN_IF_ERROR(origin.status());
    if (!*origin) continue;
    for (proto::BlockOrigin& part : ListOrigins(**origin)) {
      ProposedFile file{
          .copy = copy, .origin = std::move(part), .is_merged = !(*origin)->merged().empty()};
      if (file.is_merged) {
        CO_ASSIGN_OR_RETURN(const bool is_needed, co_await IsNeeded(context, file));
        if (!is_needed) continue;
      }
      context.proposed_files[file.origin.block_id()].push_back(file);
    }
    copy_ids.push_back(copy.copy_id());
  }
  co_return copy_ids;
}

Task<absl::StatusOr<Refusal>> FindReplacementRefusal(FsckContext& context,
                                                     const proto::BlockRecord& source,
                                                     BlockEvidence evidence) {
  if (evidence == BlockEvidence::kIdenticalFiles) co_return std::nullopt;
  if (evidence == BlockEvidence::kSingleNode) {
    if (context.unchecked_storage) co_return context.unchecked_storage;
    if (Refusal refusal = FindUncheckedHolder(context, source)) co_return refusal;
  }
  co_return co_await FindRemainingData(context, source, evidence);
}

Task<void> AdoptProposedFiles(FsckContext& context, BlockEvidence min_evidence) {
  auto next = context.proposed_files.begin();
  const auto run_worker = [&]() -> Task<void> {
    while (next != context.proposed_files.end()) {
      const auto entry = next++;
      const std::vector<Candidate> candidates = RankCandidates(context, entry->second);
      if (candidates.front().evidence < min_evidence) continue;
      const absl::Status status = co_await AdoptBestCandidate(context, entry->first, candidates);
      if (!status.ok()) {
        context.report.AddProblem(
            kUnconfirmedFile,
            absl::StrCat(FormatFile(context, GetLocation(candidates.front().files.front()->copy)),
                         " would replace block_id=", EncodeHex(entry->first), ": ",
                         status.message()));
      }
      context.proposed_files.erase(entry);
    }
  };
  std::vector<Task<void>> workers(kConcurrentBlockCount);
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
}

}  // namespace stripeline
