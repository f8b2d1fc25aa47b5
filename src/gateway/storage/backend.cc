#include "gateway/storage/backend.h"

#include <algorithm>
#include <utility>

#include "client/node_client.h"
#include "metadata/copy_holder.h"
#include "metadata/copy_messages.h"
#include "placement/failure_avoidance.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kMinCopyReadTimeout = 5s;
// Covers a full transfer window on a slow link and the sync of a large block.
constexpr Duration kCopyWriteTimeout = 30s;
constexpr Duration kWriteFailurePeriod = 3s;
// When a whole cluster starts, the first writes should not all go to the nodes that came up first.
constexpr Duration kNodeStartTimeout = 3s;
// After a pause or a partition, nodes serve requests before `meta` has their next heartbeat.
constexpr Duration kNodeReturnTimeout = 3s;
constexpr Duration kNodeReturnPollInterval = 250ms;
// Decoding gets this fraction of the buffer memory, and read-ahead and write-behind the rest.
constexpr uint64_t kDecodeMemoryDivisor = 2;

}  // namespace

proto::CopyLocation GenerateCopyLocation(NodeId node) {
  return MakeCopyLocation(node, CopyId::Generate().ToBytes());
}

Backend::Backend(const Executor& executor, SharedResources& shared, uint64_t buffer_memory_bytes)
    : executor_(executor),
      shared_(shared),
      meta_(executor, shared.cluster_tls, shared.config),
      cluster_(executor, meta_),
      reporter_(meta_),
      read_client_(executor, shared.cluster_tls),
      write_client_(executor, shared.cluster_tls),
      transfer_budget_(buffer_memory_bytes - (buffer_memory_bytes / kDecodeMemoryDivisor)),
      decode_budget_(buffer_memory_bytes / kDecodeMemoryDivisor) {}

Task<void> Backend::Start() {
  cluster_.Start();
  co_await cluster_.WaitUntilLoaded();
  const TimePoint deadline = Clock::now() + kNodeStartTimeout;
  while (CountAliveNodes() < config().nodes.size() && Clock::now() < deadline) {
    co_await cluster_.WaitForUpdate();
  }
  reporter_.Start(executor_);
  write_pool_.Start();
  packer_.Start();
  Spawn(executor_, MaintainConnections());
}

bool Backend::CanRead(const proto::BlockCopy& copy) const {
  return IsNodeKnown(copy.node_id()) &&
         cluster_.topology().CanRead(copy.node_id(), copy.disk_index());
}

ReadTarget Backend::GetReadTarget(const proto::BlockCopy& copy) const {
  const proto::NodeLoad& load = cluster_.status(copy.node_id()).load();
  ReadTarget target{.node = copy.node_id(), .disk = copy.disk_index()};
  if (std::cmp_less(target.disk, load.disks_size())) {
    const proto::DiskLoad& disk = load.disks(static_cast<int>(target.disk));
    target.access_seconds = disk.access_seconds();
    target.disk_bytes_per_s = disk.bytes_per_second();
    target.is_disk_serving = disk.state() == proto::DISK_SERVING;
  }
  return target;
}

ReadEstimate Backend::EstimateRead(const proto::BlockCopy& copy, uint64_t byte_count,
                                   TimePoint now) {
  return shared_.read_costs.EstimateRead(cluster_.topology(), GetReadTarget(copy), byte_count, now);
}

TimePoint Backend::GetReceiveTime(NodeId node) const {
  return IsNodeKnown(node) ? read_client_.GetReceiveTime(cluster_.GetAddress(node)) : TimePoint();
}

Task<absl::StatusOr<PieceBytes>> Backend::StartCopyRead(const std::string& block_id,
                                                        const proto::BlockCopy& copy,
                                                        uint64_t offset, uint64_t length,
                                                        Duration expected_time, Duration max_wait) {
  // `meta` validates the IDs that it stores.
  const PieceRange range{.copy_id = CopyId::FromBytes(copy.copy_id()).value(),
                         .block_id = BlockId::FromBytes(block_id).value(),
                         .offset = offset,
                         .length = length,
                         .disk_index = copy.disk_index(),
                         .max_wait = max_wait};
  return ReadCopy(
      shared_.read_costs.StartRead(cluster_.topology(), GetReadTarget(copy), length, Clock::now()),
      copy, range, kMinCopyReadTimeout + expected_time);
}

Task<absl::StatusOr<PieceBytes>> Backend::ReadCopy(ReadCostModel::Ticket ticket,
                                                   proto::BlockCopy copy, PieceRange range,
                                                   Duration timeout) {
  absl::StatusOr<PieceBytes> bytes =
      co_await ReadPieceRange(read_client_, cluster_.GetAddress(copy.node_id()), range,
                              {.timeout = timeout, .extends_timeout = true});
  const bool is_bad_copy = absl::IsNotFound(bytes.status()) || absl::IsDataLoss(bytes.status());
  ReadOutcome outcome;
  if (bytes.ok() || is_bad_copy) outcome.kind = ReadOutcome::Kind::kServed;
  if (bytes.ok()) outcome.disk_time = bytes->disk_time;
  if (bytes.ok() && !bytes->bytes) outcome.kind = ReadOutcome::Kind::kDeclined;
  const TimePoint now = Clock::now();
  shared_.read_costs.FinishRead(ticket, outcome, now);
  if (bytes.ok() && bytes->bytes) {
    read_ahead_limiter().RecordArrival(range.length, now);
    hedge_limiter().RecordArrival(range.length, now);
  }
  if (is_bad_copy) reporter_.RecordBadCopy(copy, bytes.status());
  // An absent copy has usually just been reclaimed.
  if (absl::IsDataLoss(bytes.status())) metrics().bad_copies.Increment();
  co_return bytes;
}

bool Backend::CanStore(NodeId node, uint64_t length) const {
  return IsNodeKnown(node) && cluster_.topology().CanStore(node, length) &&
         !write_failure_times_.contains(node);
}

Task<absl::StatusOr<ReplicaNodes>> Backend::ChooseReplicas(uint64_t seed, uint64_t length,
                                                           std::set<NodeId> failed_nodes) {
  const std::vector<NodeId> recent_nodes = ListRecentlyFailedNodes();
  if (!GetPlacer().ChooseReplicas(seed, length, recent_nodes).ok()) {
    CO_RETURN_IF_ERROR(co_await WaitForEligibleNodes(seed, length));
  }
  co_return ChooseReplicasAvoidingFailures(
      cluster_.topology(), GetPlacer(), seed, length,
      {.own_nodes = std::move(failed_nodes),
       .recent_nodes = {recent_nodes.begin(), recent_nodes.end()}});
}

Task<absl::Status> Backend::WaitForEligibleNodes(uint64_t seed, uint64_t length) {
  const TimePoint deadline = Clock::now() + kNodeReturnTimeout;
  while (true) {
    CO_RETURN_IF_ERROR(co_await cluster_.Refresh());
    const absl::Status status = GetPlacer().ChooseReplicas(seed, length).status();
    const bool is_any_node_down = CountAliveNodes() < cluster_.topology().node_count();
    if (status.ok() || !is_any_node_down || Clock::now() >= deadline) co_return status;
    co_await Sleep(kNodeReturnPollInterval);
  }
}

Task<absl::StatusOr<bool>> Backend::AreDeletesFrozen() {
  CO_RETURN_IF_ERROR(co_await cluster_.Refresh());
  co_return cluster_.view().cluster().deletes_frozen();
}

int Backend::CountUnavailableCopies(const proto::WrittenBlock& block) const {
  return static_cast<int>(std::ranges::count_if(block.copies(), [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           absl::IsAborted(CheckHolderIsServing(cluster_.status(copy.node_id()), copy));
  }));
}

bool Backend::NeedsOtherHolders(const proto::WrittenBlock& block) const {
  const auto is_in_maintenance = [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           cluster_.view().statuses(static_cast<int>(copy.node_id())).maintenance_remaining_ms() >
               0;
  };
  return CountUnavailableCopies(block) > 0 ||
         (!block.copies().empty() && std::ranges::all_of(block.copies(), is_in_maintenance));
}

bool Backend::HasStaleCopy(const proto::WrittenBlock& block) const {
  if (NeedsOtherHolders(block)) return true;
  return std::ranges::any_of(block.copies(), [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           !CheckCopyHolder(cluster_.node(copy.node_id()), GetCopyHolder(copy)).ok();
  });
}

Duration Backend::GetTransferTime(NodeId node, uint64_t byte_count) const {
  if (!IsNodeKnown(node)) return {};
  const Topology& topology = cluster_.topology();
  const NodeSpec& spec = topology.node(node);
  return FromSeconds(static_cast<double>(byte_count) /
                     std::min(spec.link_rate, topology.rack(spec.rack).uplink_rate));
}

BlockSizes Backend::ChooseBlockSizes(uint64_t added_bytes) const {
  const proto::SpaceCounters& space = cluster_.view().space();
  BlockSizes sizes =
      stripeline::ChooseBlockSizes(space.replicated_bytes() + space.archived_bytes() + added_bytes,
                                   config().max_block_size, config().pack_objects);
  return sizes;
}

Packer& Backend::GetUploadPacker(const std::string& upload_id) {
  return *shared_.packers[std::hash<std::string>()(upload_id) % shared_.packers.size()];
}

Task<absl::Status> Backend::OpenCopies(WriteId write_id, std::vector<proto::CopyLocation> copies) {
  proto::OpenWriteRequest request;
  request.set_write_id(write_id.ToBytes());
  request.mutable_copies()->Add(copies.begin(), copies.end());
  co_return (co_await meta_.Call(std::move(request))).status();
}

Task<absl::StatusOr<proto::AppendPieceResponse>> Backend::AppendToCopy(
    NodeId node, proto::AppendPieceRequest request, SharedBytes bytes) {
  if (!IsNodeKnown(node)) co_return absl::UnavailableError("the recovered metadata lacks the node");
  co_return co_await write_client_.Call<proto::AppendPieceResponse>(
      cluster_.GetAddress(node), std::move(request),
      {.timeout = kCopyWriteTimeout, .payload = bytes});
}

size_t Backend::CountAliveNodes() const {
  size_t count = 0;
  for (NodeId node = 0; node < cluster_.topology().node_count(); ++node) {
    if (cluster_.topology().node_state(node).alive) ++count;
  }
  return count;
}

const ReplicaPlacer& Backend::GetPlacer() {
  const uint64_t version = cluster_.view().cluster().topology_version();
  if (!placer_ || placer_topology_version_ != version) {
    placer_.emplace(cluster_.topology(), shared_.placement);
    placer_topology_version_ = version;
  }
  return *placer_;
}

std::vector<NodeId> Backend::ListRecentlyFailedNodes() {
  const TimePoint cutoff = Clock::now() - kWriteFailurePeriod;
  absl::erase_if(write_failure_times_, [&](const auto& entry) { return entry.second < cutoff; });
  std::vector<NodeId> nodes;
  for (const auto& [node, time] : write_failure_times_) nodes.push_back(node);
  return nodes;
}

// Keeps a read connection to each live node, because a TLS handshake on a slow link takes as long
// as a read, and fails the writes that are pending on dead ones.
Task<void> Backend::MaintainConnections() {
  while (true) {
    for (NodeId node = 0; node < cluster_.topology().node_count(); ++node) {
      if (cluster_.topology().node_state(node).alive) {
        read_client_.Preconnect(cluster_.GetAddress(node));
      } else {
        write_client_.Disconnect(cluster_.GetAddress(node));
      }
    }
    co_await cluster_.WaitForUpdate();
  }
}

}  // namespace stripeline::gateway
