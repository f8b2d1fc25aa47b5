#include "benchmarks/archiver_benchmark/fsck_measurement.h"

#include <unistd.h>

#include <map>
#include <utility>

#include "benchmarks/process_usage.h"
#include "client/placement_options.h"

namespace stripeline::benchmarks {

Task<absl::StatusOr<nlohmann::json>> MeasureFsck(Executor executor, TlsContext tls,
                                                 const ClusterConfig& config, FsckScope scope) {
  MetaGroups meta(executor, tls, config);
  ClusterViewWatcher cluster(executor, meta.root());
  RpcClient rpc(executor, tls);
  // A stub answers at once, so the result is the limit of fsck and the metadata.
  FsckContext context{
      .meta = meta,
      .cluster = cluster,
      .rpc = rpc,
      .options = {
          .scope = scope, .disk_share = 1, .max_pieces_per_rack = config.max_pieces_per_rack}};
  CO_ASSIGN_OR_RETURN(context.options.placement, GetPlacementOptions(config));
  const FsckReport& report = context.report;
  const TimePoint start_time = Clock::now();
  nlohmann::json result;
  absl::Status status;
  Event has_finished;
  const auto check = [&]() -> Task<void> {
    status = co_await RunFsck(context, config);
    has_finished.Set();
  };
  const auto sample = [&]() -> Task<void> {
    for (bool is_last = false; !is_last;) {
      is_last = co_await has_finished.WaitFor(100ms);
      const std::map<std::string, uint64_t> counts = {{"copies", report.copy_count},
                                                      {"verified_bytes", report.verified_bytes},
                                                      {"nodes", report.node_count},
                                                      {"blocks", report.block_count},
                                                      {"objects", report.object_count}};
      for (const auto& [name, count] : counts) {
        if (result[name]["count"] == count) continue;
        result[name] = {{"count", count}, {"end_ms", ToMilliseconds(Clock::now() - start_time)}};
      }
    }
  };
  std::vector<Task<void>> tasks;
  tasks.push_back(check());
  tasks.push_back(sample());
  co_await WhenAll(std::move(tasks));
  CO_RETURN_IF_ERROR(status);
  result.update({{"fsck_s", ToSeconds(Clock::now() - start_time)},
                 {"cpu_s", GetCpuSeconds(getpid())},
                 {"peak_mib", GetPeakMemoryKib(getpid()) / 1024},
                 {"problem_counts", report.problem_counts}});
  co_return result;
}

}  // namespace stripeline::benchmarks
