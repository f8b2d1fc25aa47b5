#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_groups.h"
#include "placement/placement.h"

namespace stripeline::benchmarks {

// Sends the metadata requests of block writes and object lookups at fixed rates. A request's
// latency counts from when it was due, so a stall also shows in the requests that it delays.
class CustomerLoad {
 public:
  // Writes go to the nodes that are alive in `watcher` now.
  CustomerLoad(Executor executor, MetaGroups& meta, const ClusterViewWatcher& watcher);

  void StartWrites(double writes_per_s);
  void StartLookups(double lookups_per_s);

  // Returns the rates and latencies of the requests that ended between the two times.
  nlohmann::json Summarize(TimePoint begin, TimePoint end) const;

 private:
  struct Sample {
    TimePoint end_time;
    Duration latency{};
    bool is_ok = false;
  };
  using Operation = Task<absl::Status> (CustomerLoad::*)();

  void StartClients(Operation operation, double rate, std::vector<Sample>& samples);
  Task<absl::Status> WriteBlock();
  Task<absl::Status> LookUpObject();
  static nlohmann::json SummarizeSamples(const std::vector<Sample>& samples, TimePoint begin,
                                         TimePoint end);

  Executor executor_;
  MetaGroups& meta_;
  const ClusterViewWatcher& watcher_;
  Topology topology_;
  ReplicaPlacer placer_;
  uint64_t cold_object_count_;
  std::vector<Sample> writes_;
  std::vector<Sample> lookups_;
};

}  // namespace stripeline::benchmarks
