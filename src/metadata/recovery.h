#pragma once

// A *recovery* continues from metadata that may lack acknowledged entries: a forced recovery, or a
// rollback that a history mark has revealed. Running processes still hold the topology versions,
// epochs and incarnations of the lost entries, so a recovery moves these counters to unused values.
// The steps are random, because one backup can be restored repeatedly.

#include <cstdint>
#include <string>
#include <utility>

#include "metadata/key_value.h"
#include "metadata/reader.h"
#include "proto/records.pb.h"

namespace stripeline {

// Freezes deletes, invalidates every cluster view and deposes the archiver leader. `freeze_id` is
// random. Also suspends the policy of metadata/policy.h, unless it was confirmed after
// `lost_unix_ms`, the cluster time at which the lost entries were seen.
void BeginRecovery(KeyValueTransaction& state, const std::string& freeze_id,
                   int64_t lost_unix_ms = INT64_MAX);

void EndFreeze(KeyValueTransaction& state, int64_t now_unix_ms);

// Advances the epoch by `step`. The lease is not released, so a successor still waits until the
// leader's grants have expired.
void DeposeLeader(proto::LeaseRecord& lease, uint64_t step);

// Returns the upper half of topology_version, which is 0 at first and grows with each recovery.
uint32_t GetRecoveryNumber(const proto::ClusterRecord& cluster);
uint32_t ReadRecoveryNumber(const metadata::Reader& state);

// Returns the incarnation with which `node` registers. After a recovery, a stale view can map its
// ID to another node. No two nodes then get equal incarnations, so a commit refuses such a copy.
uint64_t GetNextIncarnation(const proto::ClusterRecord& cluster, const proto::NodeRecord& node);

// Returns whether `node` is known to have run since the latest recovery: it has registered, or
// was running when a drain began. A node that the backup has registers only if it restarts.
bool HasRunSinceRecovery(const proto::ClusterRecord& cluster, const proto::NodeRecord& node);

// Returns a key that orders incarnations by time. Those since the last recovery come last (`first`
// is true), because one from another restore can be larger.
std::pair<bool, uint64_t> RankIncarnation(const metadata::Reader& state, uint64_t incarnation);

// Returns whether `disk_incarnation` has another recovery number than `recorded_incarnation`, and a
// lower rank.
bool IsFromEarlierRecovery(const metadata::Reader& state, uint64_t disk_incarnation,
                           uint64_t recorded_incarnation);

// Returns whether `disk_incarnation` may be later than `recorded_incarnation`, although it can be
// smaller: the restores of different backups yield unordered recovery numbers.
bool MayBeFromOtherRestore(const metadata::Reader& state, uint64_t disk_incarnation,
                           uint64_t recorded_incarnation);

}  // namespace stripeline
