#include "metadata/recovery.h"

#include <algorithm>

#include "coding/checksum.h"
#include "metadata/policy.h"
#include "metadata/reader.h"

namespace stripeline {
namespace {

constexpr unsigned kRecoveryNumberShift = 32;
// Keeps incarnations within the int64_t of an identity file for at least 2,047 recoveries.
constexpr uint32_t kMaxRecoveryNumberStep = 1U << 20U;

}  // namespace

void BeginRecovery(KeyValueTransaction& state, const std::string& freeze_id, int64_t lost_unix_ms) {
  state.Put(std::string(kDeletesFrozenKey), freeze_id);
  const uint64_t step = ComputeCrc32c(freeze_id);
  const metadata::Reader reader(state);
  if (!metadata::IsPolicyConfirmedAfter(reader, lost_unix_ms)) metadata::SuspendPolicy(state);

  auto cluster = reader.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
  cluster.set_topology_version(cluster.topology_version() +
                               ((1 + (step % kMaxRecoveryNumberStep)) << kRecoveryNumberShift));
  state.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());

  auto lease = reader.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
  DeposeLeader(lease, 1 + step);
  state.Put(std::string(metadata::kLeaseKey), lease.SerializeAsString());
}

void EndFreeze(KeyValueTransaction& state, int64_t now_unix_ms) {
  state.Delete(std::string(kDeletesFrozenKey));
  // The nodes must repeat the reports of unknown files that the freeze has ignored.
  auto cluster = metadata::Reader(state).GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
  cluster.set_unfreeze_count(cluster.unfreeze_count() + 1);
  cluster.set_unfrozen_at_unix_ms(now_unix_ms);
  state.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());
}

void DeposeLeader(proto::LeaseRecord& lease, uint64_t step) {
  lease.set_epoch(lease.epoch() + step);
  lease.set_revision(lease.revision() + step);
}

uint32_t GetRecoveryNumber(const proto::ClusterRecord& cluster) {
  return cluster.topology_version() >> kRecoveryNumberShift;
}

uint32_t ReadRecoveryNumber(const metadata::Reader& state) {
  return GetRecoveryNumber(state.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey));
}

bool HasRunSinceRecovery(const proto::ClusterRecord& cluster, const proto::NodeRecord& node) {
  if (node.was_running_at_drain() && node.drain_recovery_number() == GetRecoveryNumber(cluster)) {
    return true;
  }
  return !node.is_placeholder() && GetRecoveryNumber(cluster) != 0 &&
         node.incarnation() >> kRecoveryNumberShift == GetRecoveryNumber(cluster);
}

uint64_t GetNextIncarnation(const proto::ClusterRecord& cluster, const proto::NodeRecord& node) {
  if (GetRecoveryNumber(cluster) == 0) return node.incarnation() + 1;
  // Each registration increases topology_version.
  return std::max(node.incarnation() + 1, cluster.topology_version());
}

std::pair<bool, uint64_t> RankIncarnation(const metadata::Reader& state, uint64_t incarnation) {
  const uint64_t number = incarnation >> kRecoveryNumberShift;
  // UINT64_MAX denotes a registration without disks.
  return {incarnation == UINT64_MAX || (number != 0 && number == ReadRecoveryNumber(state)),
          incarnation};
}

bool IsFromEarlierRecovery(const metadata::Reader& state, uint64_t disk_incarnation,
                           uint64_t recorded_incarnation) {
  return disk_incarnation >> kRecoveryNumberShift != recorded_incarnation >> kRecoveryNumberShift &&
         RankIncarnation(state, disk_incarnation) < RankIncarnation(state, recorded_incarnation);
}

bool MayBeFromOtherRestore(const metadata::Reader& state, uint64_t disk_incarnation,
                           uint64_t recorded_incarnation) {
  const uint64_t disk_number = disk_incarnation >> kRecoveryNumberShift;
  const uint64_t recorded_number = recorded_incarnation >> kRecoveryNumberShift;
  // Number 0 precedes every recovery, and the current number follows all others.
  return disk_number != 0 && disk_number != recorded_number &&
         recorded_number != ReadRecoveryNumber(state);
}

}  // namespace stripeline
