// Each table is written in key order, so that RocksDB does not rewrite it in compactions.

#include "benchmarks/archiver_benchmark/metadata_loader.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

#include "benchmarks/archiver_benchmark/stub_nodes.h"
#include "coding/reed_solomon.h"
#include "metadata/copy_digest.h"
#include "metadata/groups.h"
#include "metadata/slots.h"
#include "metadata/state_machine.h"
#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "net/process_lock.h"
#include "placement/placement.h"

namespace stripeline::benchmarks {
namespace {

using metadata::MakeKey;
using metadata::Table;

constexpr size_t kWritesPerEntry = 5000;

class Loader {
 public:
  Loader(metalog::Database& database, LoadOptions options, GroupId group, GroupId group_count)
      : database_(database), writes_(database), options_(std::move(options)), group_(group) {
    const proto::SlotMap slots = MakeEvenSlotMap(group_count);
    for (uint32_t index = 0; index < options_.block_count / kBlocksPerColdObject; ++index) {
      if (GetSlotGroup(slots, GetKeySlot(kColdBucket, GetColdObjectKey(index))) == group)
        object_indexes_.push_back(index);
    }
    holders_.resize(object_indexes_.size() * kBlocksPerColdObject);
    write_order_.resize(holders_.size());
    options_.stripe_count /= group_count;
    options_.small_object_count = group == kRootGroup ? options_.small_object_count : 0;
  }

  // The root sets `topology`. The other groups use it, and copy the nodes once they run.
  absl::Status Load(const ClusterConfig& config, Topology& topology) {
    if (group_ == kRootGroup) {
      metadata::InitializeGroups(writes_, config.GetMetaGroupCount());
      RETURN_IF_ERROR(WriteNodesAndBuckets(config));
      ASSIGN_OR_RETURN(topology, ReadTopology());
    }
    RETURN_IF_ERROR(PlaceBlocks(topology));
    PlacePieces();
    RETURN_IF_ERROR(WriteBlocks());
    RETURN_IF_ERROR(WriteCopyIndex());
    if (options_.has_digests) RETURN_IF_ERROR(WriteDigests());
    RETURN_IF_ERROR(WriteObjects());
    RETURN_IF_ERROR(WriteSmallObjects());
    RETURN_IF_ERROR(WriteStripes());
    RETURN_IF_ERROR(WriteUnarchivedIndex());
    WriteCounters();
    return Flush();
  }

 private:
  absl::Status RunTransaction(const google::protobuf::Message& request) {
    proto::MetaRequest envelope;
    envelope.set_method(request.GetDescriptor()->name());
    envelope.set_body(request.SerializeAsString());
    envelope.set_request_id(RawId::Generate().ToBytes());
    envelope.set_issued_at_unix_ms(now_unix_ms_);
    return metadata::RunTransaction(writes_, {.now_unix_ms = now_unix_ms_}, envelope).status();
  }

  absl::Status WriteNodesAndBuckets(const ClusterConfig& config) {
    for (NodeId node = 0; node < options_.racks.node_count; ++node) {
      proto::RegisterNodeRequest request;
      *request.mutable_declaration() = DeclareStub(config, options_.racks, node);
      RETURN_IF_ERROR(RunTransaction(request));
    }
    for (const char* bucket : {kColdBucket, kHotBucket}) {
      proto::CreateBucketRequest request;
      request.set_bucket(bucket);
      RETURN_IF_ERROR(RunTransaction(request));
    }
    return Flush();
  }

  absl::StatusOr<Topology> ReadTopology() const {
    proto::ClusterView view = metadata::ReadClusterView(database_, 0);
    for (proto::NodeRecord& node : *view.mutable_nodes()) {
      node.set_reconciled(true);
      view.add_statuses()->set_alive(true);
    }
    return BuildTopology(view);
  }

  absl::Status PlaceBlocks(const Topology& topology) {
    const ReplicaPlacer placer(topology, {.is_link_aware = options_.racks.slow_rack_count > 0});
    for (uint32_t block = 0; block < holders_.size(); ++block) {
      ASSIGN_OR_RETURN(holders_[block],
                       placer.ChooseReplicas((uint64_t{group_} << 32U) + block, kBlockBytes));
    }
    std::iota(write_order_.begin(), write_order_.end(), 0);
    std::ranges::shuffle(write_order_, std::mt19937_64(write_order_.size()));
    return absl::OkStatus();
  }

  void PlacePieces() {
    std::mt19937_64 random(options_.stripe_count + group_);
    const StubRacks& racks = options_.racks;
    for (uint32_t stripe = 0; stripe < options_.stripe_count; ++stripe) {
      const bool has_first_node =
          options_.fills_first_node && random() % kStubsPerRack < options_.layout.front();
      std::vector<RackId> chosen = {1};
      if (has_first_node) chosen.push_back(0);
      while (chosen.size() < options_.layout.size()) {
        const bool is_slow = racks.slow_rack_count > 0 && options_.layout.back() == 1 &&
                             chosen.size() + 1 == options_.layout.size();
        const RackId rack = is_slow ? racks.GetFastRackCount() + (random() % racks.slow_rack_count)
                                    : random() % racks.GetFastRackCount();
        if (std::ranges::count(chosen, rack) == 0) chosen.push_back(rack);
      }
      for (size_t index = 0; index < chosen.size(); ++index) {
        const NodeId first = has_first_node && index == 1 ? 0 : random() % kStubsPerRack;
        for (NodeId offset = 0; offset < options_.layout[index]; ++offset) {
          piece_holders_.push_back((chosen[index] * kStubsPerRack) +
                                   ((first + offset) % kStubsPerRack));
        }
      }
      std::shuffle(piece_holders_.end() - kStripePieceCount, piece_holders_.end(), random);
    }
    id_order_.resize(holders_.size() + piece_holders_.size());
    std::iota(id_order_.begin(), id_order_.end(), 0);
    std::ranges::shuffle(id_order_, random);
    id_ranks_.resize(id_order_.size());
    for (uint32_t rank = 0; const uint32_t block : id_order_) id_ranks_[block] = rank++;
  }

  // Blocks are numbered: first the replicated ones, then the pieces of each stripe.
  std::span<const NodeId> GetHolders(uint32_t block) const {
    if (block < holders_.size()) return holders_[block];
    return {&piece_holders_[block - holders_.size()], 1};
  }

  // The IDs grow with `number` and span the whole key range, as random ones do.
  std::string MakeId(uint64_t number, uint64_t count, uint64_t salt) const {
    constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t high = number * (UINT64_MAX / count) + group_;
    return RawId{.high = high, .low = (high + salt) * kOddMultiplier}
        .WithOwnerGroup(group_)
        .ToBytes();
  }
  // A node's copies and their blocks are in unrelated orders.
  std::string MakeBlockId(uint32_t block) const {
    return MakeId(id_ranks_[block], id_ranks_.size(), 1);
  }
  std::string MakeCopyId(uint32_t block, NodeId node) const {
    return MakeId(block, id_ranks_.size(), 3 + node);
  }
  std::string MakeStripeId(uint32_t stripe) const {
    return MakeId(stripe, options_.stripe_count, 2);
  }

  absl::Status WriteBlocks() {
    std::vector<uint32_t> positions(write_order_.size());
    for (uint32_t position = 0; const uint32_t block : write_order_) positions[block] = position++;
    proto::BlockRecord record;
    for (const uint32_t block : id_order_) {
      record.Clear();
      record.set_block_id(MakeBlockId(block));
      record.set_length(kBlockBytes);
      record.set_fingerprint(GetStubFingerprint());
      record.set_version(1);
      record.set_written_at_unix_ms(now_unix_ms_);
      record.set_bucket(kColdBucket);
      if (block < holders_.size()) {
        record.set_write_sequence(positions[block] + 1);
        record.set_key(GetColdObjectKey(object_indexes_[positions[block] / kBlocksPerColdObject]));
      } else {
        record.set_stripe_id(MakeStripeId((block - holders_.size()) / kStripePieceCount));
        record.set_piece_index((block - holders_.size()) % kStripePieceCount);
      }
      for (const NodeId node : GetHolders(block)) {
        proto::BlockCopy& copy = *record.add_copies();
        copy.set_copy_id(MakeCopyId(block, node));
        copy.set_node_id(node);
        copy.set_state(proto::COPY_LIVE);
      }
      RETURN_IF_ERROR(Put(MakeKey(Table::kBlock, record.block_id()), record));
    }
    return absl::OkStatus();
  }

  absl::Status WriteCopyIndex() {
    std::vector<std::vector<uint32_t>> blocks_by_node(options_.racks.node_count);
    for (uint32_t block = 0; block < id_order_.size(); ++block) {
      for (const NodeId node : GetHolders(block)) blocks_by_node[node].push_back(block);
    }
    proto::CopyRecord record;
    record.set_state(proto::COPY_LIVE);
    record.set_length(kBlockBytes);
    for (NodeId node = 0; node < blocks_by_node.size(); ++node) {
      record.set_node_id(node);
      for (const uint32_t block : blocks_by_node[node]) {
        record.set_copy_id(MakeCopyId(block, node));
        record.set_block_id(MakeBlockId(block));
        RETURN_IF_ERROR(Put(MakeKey(Table::kCopy, node, record.copy_id()), record));
      }
    }
    return absl::OkStatus();
  }

  absl::Status WriteDigests() {
    std::vector<CopyDigests> digests(options_.racks.node_count, MakeEmptyDigests());
    for (uint32_t block = 0; block < id_order_.size(); ++block) {
      for (const NodeId node : GetHolders(block)) {
        const CopyId copy_id = *CopyId::FromBytes(MakeCopyId(block, node));
        AddToDigest(digests[node][static_cast<int>(GetCopyPrefix(copy_id))], copy_id, 0,
                    kBlockBytes);
      }
    }
    for (NodeId node = 0; node < digests.size(); ++node) {
      for (int prefix = 0; prefix < digests[node].size(); ++prefix) {
        if (digests[node][prefix].copy_count() == 0) continue;
        RETURN_IF_ERROR(Put(MakeKey(Table::kCopyDigest, node, static_cast<uint8_t>(prefix)),
                            digests[node][prefix]));
      }
    }
    return absl::OkStatus();
  }

  absl::Status WriteStripes() {
    proto::StripeRecord record;
    record.set_committed_at_unix_ms(now_unix_ms_);
    record.set_data_bytes(kDataPieceCount * kBlockBytes);
    record.set_parity_length(kBlockBytes);
    for (uint32_t stripe = 0, block = holders_.size(); stripe < options_.stripe_count; ++stripe) {
      record.set_stripe_id(MakeStripeId(stripe));
      record.clear_block_ids();
      while (record.block_ids_size() < kStripePieceCount)
        record.add_block_ids(MakeBlockId(block++));
      RETURN_IF_ERROR(Put(MakeKey(Table::kStripe, record.stripe_id()), record));
    }
    return absl::OkStatus();
  }

  absl::Status WriteObjects() {
    for (uint32_t first = 0; first < write_order_.size(); first += kBlocksPerColdObject) {
      proto::ObjectRecord record;
      record.set_key(GetColdObjectKey(object_indexes_[first / kBlocksPerColdObject]));
      record.set_size(kBlocksPerColdObject * kBlockBytes);
      record.set_modified_at_unix_ms(now_unix_ms_);
      for (const uint32_t block : std::span(write_order_).subspan(first, kBlocksPerColdObject)) {
        proto::Extent& extent = *record.add_extents();
        extent.set_block_id(MakeBlockId(block));
        extent.set_length(kBlockBytes);
      }
      RETURN_IF_ERROR(Put(metadata::MakeObjectKey(kColdBucket, record.key()), record));
    }
    return absl::OkStatus();
  }

  // Each lies in a random block, as packed objects do.
  absl::Status WriteSmallObjects() {
    std::mt19937_64 random(options_.small_object_count);
    proto::ObjectRecord record;
    record.set_size(kMiB);
    record.add_extents()->set_length(kMiB);
    for (uint64_t index = 0; index < options_.small_object_count; ++index) {
      record.set_key(absl::StrFormat("~photo/%012d.jpg", index));
      record.mutable_extents(0)->set_block_id(MakeBlockId(random() % id_order_.size()));
      RETURN_IF_ERROR(Put(metadata::MakeObjectKey(kColdBucket, record.key()), record));
    }
    return absl::OkStatus();
  }

  absl::Status WriteUnarchivedIndex() {
    proto::UnarchivedRecord record;
    record.set_written_at_unix_ms(now_unix_ms_);
    for (uint64_t sequence = 0; const uint32_t block : write_order_) {
      record.set_block_id(MakeBlockId(block));
      RETURN_IF_ERROR(Put(MakeKey(Table::kUnarchived, ++sequence), record));
    }
    return absl::OkStatus();
  }

  void WriteCounters() {
    using Space = proto::SpaceCounters;
    const metadata::Environment environment{.group_id = group_};
    metadata::Transaction state(writes_, environment, "");
    const auto block_count = static_cast<int64_t>(holders_.size());
    const int64_t bytes = block_count * static_cast<int64_t>(kBlockBytes);
    state.GetCursors().set_last_write_sequence(block_count);
    state.GetCursors().mutable_copy_digests()->set_is_finished(options_.has_digests);
    state.AddSpace(Space::kObjectCountFieldNumber, block_count / kBlocksPerColdObject);
    state.AddSpace(Space::kObjectBytesFieldNumber, bytes);
    state.AddSpace(Space::kReplicatedBlockCountFieldNumber, block_count);
    state.AddSpace(Space::kReplicatedBytesFieldNumber, bytes);
    const auto piece_bytes = static_cast<int64_t>(options_.stripe_count * kBlockBytes);
    state.AddSpace(Space::kStripeCountFieldNumber, options_.stripe_count);
    state.AddSpace(Space::kArchivedBytesFieldNumber, kDataPieceCount * piece_bytes);
    state.AddSpace(Space::kParityBytesFieldNumber, kParityPieceCount * piece_bytes);
    state.AddSpace(Space::kLiveCopyBytesFieldNumber,
                   (bytes * std::ssize(ReplicaNodes())) + (kStripePieceCount * piece_bytes));
    state.Finish();
  }

  absl::Status Put(std::string key, const google::protobuf::Message& record) {
    writes_.Put(std::move(key), record.SerializeAsString());
    return writes_.writes().size() < kWritesPerEntry ? absl::OkStatus() : Flush();
  }

  absl::Status Flush() {
    const metalog::pb::Position position = database_.GetSnapshot().position;
    std::string entry = metalog::EncodeEntry(position, position.generation(), writes_.TakeWrites());
    RETURN_IF_ERROR(database_.Apply({std::move(entry)}).status());
    return database_.TrimLog(position.index());
  }

  metalog::Database& database_;
  BufferedTransaction writes_;
  LoadOptions options_;
  GroupId group_;
  std::vector<uint32_t> object_indexes_;  // Of the cold objects whose keys the group owns.
  int64_t now_unix_ms_ = GetUnixMilliseconds();
  std::vector<ReplicaNodes> holders_;  // By block.
  std::vector<uint32_t> write_order_;  // The block of each write sequence.
  std::vector<NodeId> piece_holders_;
  std::vector<uint32_t> id_order_;  // The blocks in the order of their IDs.
  std::vector<uint32_t> id_ranks_;  // Its inverse.
};

absl::StatusOr<std::filesystem::path> FindDatabasePath(const ProcessConfig& meta) {
  RETURN_IF_ERROR(LockDataDirectory(meta).status());
  const metalog::DataDirectory directory(meta.data_directory, meta.name);
  ASSIGN_OR_RETURN(const auto member, directory.Recover(/*cluster_id=*/"", /*marker_path=*/""));
  return directory.GetDatabasePath(member);
}

absl::Status LoadGroup(const ClusterConfig& config, const LoadOptions& options, GroupId group,
                       Topology& topology) {
  const std::vector<ProcessConfig> metas = config.ListMetas(group);
  ASSIGN_OR_RETURN(const std::filesystem::path path, FindDatabasePath(metas.front()));
  ASSIGN_OR_RETURN(const auto database,
                   metalog::Database::Open(path, {.log_retention_bytes = 16 * kMiB},
                                           metalog::Database::OpenMode::kExisting));
  if (metadata::ReadClusterView(*database, 0).cluster().node_count() > 0) {
    return absl::FailedPreconditionError("nodes have registered; the load needs a new cluster");
  }
  RETURN_IF_ERROR(
      Loader(*database, options, group, config.GetMetaGroupCount()).Load(config, topology));
  for (const ProcessConfig& meta : std::span(metas).subspan(1)) {
    if (meta.address.host != metas.front().address.host) continue;
    ASSIGN_OR_RETURN(const std::filesystem::path copy_path, FindDatabasePath(meta));
    RETURN_IF_ERROR(metalog::RemoveRecursively(copy_path));
    RETURN_IF_ERROR(database->CreateCheckpoint(copy_path));
  }
  return absl::OkStatus();
}

}  // namespace

std::string GetColdObjectKey(uint64_t object_index) {
  return absl::StrFormat("video/%010d.mp4", object_index);
}

absl::Status LoadMetadata(const ClusterConfig& config, const LoadOptions& options) {
  if (options.block_count % kBlocksPerColdObject != 0) {
    return absl::InvalidArgumentError(absl::StrFormat("block_count=%d is not a multiple of %d",
                                                      options.block_count, kBlocksPerColdObject));
  }
  const std::vector<uint32_t>& layout = options.layout;
  if (options.stripe_count > 0 &&
      (std::reduce(layout.begin(), layout.end()) != kStripePieceCount ||
       layout.size() + options.racks.slow_rack_count > options.racks.node_count / kStubsPerRack)) {
    return absl::InvalidArgumentError("layout needs 14 pieces, and a fast rack for each entry");
  }
  Topology topology;
  for (GroupId group = 0; group < config.GetMetaGroupCount(); ++group) {
    RETURN_IF_ERROR(LoadGroup(config, options, group, topology));
  }
  return absl::OkStatus();
}

}  // namespace stripeline::benchmarks
