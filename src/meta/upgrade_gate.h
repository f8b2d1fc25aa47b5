#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metalog/replicated_store.h"
#include "net/rpc.h"

namespace stripeline {

// Which processes run version 0.1.0, by their latest requests or answers.
class ProcessVersionTable {
 public:
  // A process that was last seen with 0.1.0 may only be paused, and counts for this long. So
  // does one that has not been seen, since the previous writer may have seen it with 0.1.0.
  static constexpr Duration kInitialReleaseTimeout = 10min;

  void RecordProcess(const std::string& name, bool runs_initial_release, TimePoint now);

  // Returns whether a recorded process, or one of `expected_names`, may run 0.1.0. Every running
  // process has had to contact this one since `start_time`.
  bool MayHaveInitialRelease(const std::vector<std::string>& expected_names, TimePoint start_time,
                             TimePoint now) const;

 private:
  struct Entry {
    bool runs_initial_release = false;
    TimePoint time;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

// Returns an error if an archiver of version 0.1.0 must not make `request`. It repairs until the
// format is raised, but archives nothing, since its parities would have no manifests.
absl::Status CheckInitialReleaseArchiver(const KeyValueReader& state,
                                         const proto::MetaRequest& request);

// Keeps processes of version 0.1.0 apart from the data that they would misread, in whatever order
// the processes are upgraded. See metadata/upgrade.h. Its arguments must outlive it.
class UpgradeGate {
 public:
  UpgradeGate(RoleContext& context, ReplicatedStore& store);

  // Call it for each request that needs the writer, and refuse the request on an error.
  absl::Status AdmitRequest(const std::string& peer_name, const proto::MetaRequest& request);

  // While this replica is the writer, raises the format version once no process runs 0.1.0.
  Task<void> RaiseFormatWhenUpgraded();

 private:
  Task<void> ProbeMeta(const ProcessConfig& meta);

  const ClusterConfig& config_;
  ReplicatedStore& store_;
  RpcClient client_;
  ProcessVersionTable versions_;
  bool has_initial_format_ = true;  // As of the last poll.
};

}  // namespace stripeline
