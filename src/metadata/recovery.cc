#include "metadata/recovery.h"

#include <algorithm>

#include "coding/checksum.h"
#include "metadata/reader.h"

namespace stripeline {
namespace {

constexpr unsigned kRecoveryNumberShift = 32;
// Keeps incarnations within the int64_t of an identity file for at least 2,047 recoveries.
constexpr uint32_t kMaxRecoveryNumberStep = 1U << 20U;

}  // namespace

void BeginRecovery(KeyValueTransaction& state, const std::string& freeze_id) {
  state.Put(std::string(kDeletesFrozenKey), freeze_id);
  const uint64_t step = ComputeCrc32c(freeze_id);
  const metadata::Reader reader(state);

  auto cluster = reader.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
  cluster.set_topology_version(cluster.topology_version() +
                               ((1 + (step % kMaxRecoveryNumberStep)) << kRecoveryNumberShift));
  state.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());

  // The lease is not released, so a successor still waits until the leader's grants have expired.
  auto lease = reader.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
  lease.set_epoch(lease.epoch() + 1 + step);
  lease.set_revision(lease.revision() + 1 + step);
  state.Put(std::string(metadata::kLeaseKey), lease.SerializeAsString());
}

uint32_t GetRecoveryNumber(const proto::ClusterRecord& cluster) {
  return cluster.topology_version() >> kRecoveryNumberShift;
}

uint32_t ReadRecoveryNumber(const metadata::Reader& state) {
  return GetRecoveryNumber(state.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey));
}

uint64_t GetNextIncarnation(const proto::ClusterRecord& cluster, const proto::NodeRecord& node) {
  if (GetRecoveryNumber(cluster) == 0) return node.incarnation() + 1;
  // Each registration increases topology_version.
  return std::max(node.incarnation() + 1, cluster.topology_version());
}

}  // namespace stripeline
