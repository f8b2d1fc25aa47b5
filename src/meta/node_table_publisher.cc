#include "meta/node_table_publisher.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "metadata/maintenance.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

using Entry = proto::NodeTableEntry;

// A summary publishes a figure again once it has changed by this ratio.
constexpr double kSpaceRatio = 1 + (1.0 / 16);
constexpr double kDiskSpeedRatio = 1.5;
constexpr double kStoredBytesRatio = 1 + (1.0 / 64);
// Below this, free space decides whether a block fits, so a summary states it exactly.
constexpr uint64_t kMaxExactFreeBytes = 128 * kMiB;

template <typename Number>
bool DiffersByRatio(Number left, Number right, double ratio) {
  return static_cast<double>(std::max(left, right)) >
         ratio * static_cast<double>(std::min(left, right));
}

bool HasFreeSpaceChanged(uint64_t left, uint64_t right) {
  return DiffersByRatio(left, right, std::min(left, right) < kMaxExactFreeBytes ? 1 : kSpaceRatio);
}

bool IsDiskSummaryCurrent(const proto::DiskLoad& published, const proto::DiskLoad& disk) {
  return published.state() == disk.state() && published.cause() == disk.cause() &&
         !HasFreeSpaceChanged(published.free_bytes(), disk.free_bytes()) &&
         !DiffersByRatio(published.capacity_bytes(), disk.capacity_bytes(), kSpaceRatio) &&
         !DiffersByRatio(published.access_seconds(), disk.access_seconds(), kDiskSpeedRatio) &&
         !DiffersByRatio(published.bytes_per_second(), disk.bytes_per_second(), kDiskSpeedRatio);
}

bool IsSummaryCurrent(const proto::NodeLoad& published, const proto::NodeLoad& load) {
  return !HasFreeSpaceChanged(published.free_bytes(), load.free_bytes()) &&
         !DiffersByRatio(published.capacity_bytes(), load.capacity_bytes(), kSpaceRatio) &&
         std::ranges::equal(published.disks(), load.disks(), IsDiskSummaryCurrent);
}

// Keeps only the fields that IsSummaryCurrent compares.
proto::NodeLoad SummarizeLoad(const proto::NodeLoad& load) {
  proto::NodeLoad summary;
  summary.set_free_bytes(load.free_bytes());
  summary.set_capacity_bytes(load.capacity_bytes());
  *summary.mutable_disks() = load.disks();
  for (proto::DiskLoad& disk : *summary.mutable_disks()) {
    disk.clear_used_bytes();
    disk.clear_copy_count();
  }
  return summary;
}

bool HasStoredSizeChanged(const proto::SpaceCounters& left, const proto::SpaceCounters& right) {
  return DiffersByRatio(left.replicated_bytes() + left.archived_bytes(),
                        right.replicated_bytes() + right.archived_bytes(), kStoredBytesRatio) ||
         DiffersByRatio(left.backlog_block_count(), right.backlog_block_count(), kSpaceRatio) ||
         DiffersByRatio(left.backlog_bytes(), right.backlog_bytes(), kSpaceRatio);
}

}  // namespace

proto::NodeTablePage NodeTablePublisher::PublishChanges(const KeyValueReader& store,
                                                        const NodeHealthTable& health,
                                                        int64_t now_unix_ms) {
  const uint64_t topology_version = header_ ? header_->cluster().topology_version() : 0;
  proto::ClusterView header = metadata::ReadClusterView(store, topology_version);
  proto::ClusterView records;
  *records.mutable_cluster() = header.cluster();
  records.mutable_racks()->Swap(header.mutable_racks());
  records.mutable_nodes()->Swap(header.mutable_nodes());
  PublishHeader(std::move(header));
  if (records.cluster().topology_version() != topology_version) PublishRecords(std::move(records));
  // Liveness comes before loads, so that a short page has it.
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    PublishLiveness(node_id, health, now_unix_ms);
  }
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    PublishLoad(node_id, health.GetLoad(node_id));
  }
  update_.set_table_id(table_id_);
  update_.set_head_version(version_);
  update_.set_last_version(version_);
  return std::exchange(update_, {});
}

Entry& NodeTablePublisher::AddEntry(Entry::Kind kind, NodeId node_id, std::string value) {
  Entry& entry = *update_.add_entries();
  entry.set_version(++version_);
  entry.set_kind(kind);
  entry.set_node_id(node_id);
  entry.set_value(std::move(value));
  return entry;
}

void NodeTablePublisher::PublishHeader(proto::ClusterView header) {
  header.set_writer_name(writer_name_);
  if (!IsExact()) {
    header.clear_archiver();  // Each renewal changes it.
    if (header_ && !HasStoredSizeChanged(header_->space(), header.space())) {
      *header.mutable_space() = header_->space();
    }
  }
  std::string bytes = header.SerializeAsString();
  if (header_ && header_->SerializeAsString() == bytes) return;
  AddEntry(Entry::HEADER, 0, std::move(bytes));
  header_ = std::move(header);
}

void NodeTablePublisher::PublishRecords(proto::ClusterView records) {
  const uint64_t topology_version = records.cluster().topology_version();
  proto::ClusterView racks;
  racks.mutable_racks()->Swap(records.mutable_racks());
  if (std::string bytes = racks.SerializeAsString(); bytes != rack_bytes_) {
    AddEntry(Entry::RACKS, 0, bytes).set_topology_version(topology_version);
    rack_bytes_ = std::move(bytes);
  }
  nodes_.resize(records.nodes_size());
  for (proto::NodeRecord& record : *records.mutable_nodes()) {
    PublishedNode& node = nodes_.at(record.node_id());
    std::string bytes = record.SerializeAsString();
    if (bytes == node.record_bytes) continue;
    AddEntry(Entry::RECORD, record.node_id(), bytes).set_topology_version(topology_version);
    node.record_bytes = std::move(bytes);
    node.record = std::move(record);
    node.liveness.reset();  // The maintenance may have been extended.
  }
}

void NodeTablePublisher::PublishLiveness(NodeId node_id, const NodeHealthTable& health,
                                         int64_t now_unix_ms) {
  PublishedNode& node = nodes_[node_id];
  proto::NodeStatus status = health.GetLiveness(node_id);
  if (status.alive()) status.clear_silent_ms();
  status.set_maintenance_remaining_ms(
      metadata::GetMaintenanceRemainingMs(node.record, now_unix_ms));
  const auto get_state = [&](const proto::NodeStatus& liveness) {
    const uint64_t remaining_ms = liveness.maintenance_remaining_ms();
    return std::tuple(liveness.alive(), liveness.reported(), IsExact() ? liveness.silent_ms() : 0,
                      IsExact() ? remaining_ms : uint64_t{remaining_ms > 0});
  };
  if (node.liveness && get_state(*node.liveness) == get_state(status)) return;
  AddEntry(Entry::LIVENESS, node_id, status.SerializeAsString());
  node.liveness = std::move(status);
}

void NodeTablePublisher::PublishLoad(NodeId node_id, std::shared_ptr<const proto::NodeLoad> load) {
  PublishedNode& node = nodes_[node_id];
  if (load == node.examined_load) return;
  node.examined_load = load;
  if (!IsExact() && node.load != nullptr && IsSummaryCurrent(*node.load, *load)) return;
  std::string bytes =
      IsExact() ? load->SerializeAsString() : SummarizeLoad(*load).SerializeAsString();
  if (node.load != nullptr && bytes == node.load_bytes) return;
  AddEntry(Entry::LOAD, node_id, bytes);
  node.load_bytes = std::move(bytes);
  node.load = std::move(load);
}

}  // namespace stripeline
