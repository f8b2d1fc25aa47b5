#include "node/node_options.h"

#include <spdlog/spdlog.h>

#include "net/time_slice.h"

namespace stripeline {

absl::StatusOr<NodeOptions> ParseNodeOptions(const ClusterConfig& config) {
  constexpr int kMaxThreadCount = 256;
  constexpr uint64_t kMinTaskMemoryBytes = 16 * kMiB;
  const TomlTable section = config.GetSection("node");
  NodeOptions options{.pacing = config.pacing};
  const auto read_thread_count = [&](const char* key, int& count) {
    if (auto value = section.Find(key)) {
      count = static_cast<int>(value->AsInteger(1, kMaxThreadCount));
    }
  };
  read_thread_count("read_threads", options.read_threads);
  read_thread_count("write_threads", options.write_threads);
  if (section.Find("task_threads")) {
    spdlog::warn("[node] task_threads is ignored, since each disk has its own threads; remove it");
  }
  if (auto value = section.Find("task_priority")) {
    const std::string name = value->AsChoice({"normal", "low", "idle"});
    options.task_priority = name == "normal" ? BackgroundPriority::kNormal
                            : name == "low"  ? BackgroundPriority::kLow
                                             : BackgroundPriority::kIdle;
  }
  if (auto value = section.Find("task_memory")) {
    options.task_memory_bytes = value->AsByteSize();
    if (options.task_memory_bytes < kMinTaskMemoryBytes) value->Fail("must be at least 16MiB");
  }
  if (auto value = section.Find("disk_buffer_memory")) {
    options.disk_buffer_bytes = value->AsByteSize();
  }
  if (auto value = section.Find("reconcile_interval")) {
    options.reconcile_interval = value->AsDuration();
    if (options.reconcile_interval < 1s) value->Fail("must be at least 1s");
  }
  if (auto value = section.Find("yield_to_reads")) options.yield_to_reads = value->AsBool();
  RETURN_IF_ERROR(section.Finish());
  return options;
}

DiskOptions MakeDiskOptions(const ClusterConfig& config, const ProcessConfig& process,
                            const NodeOptions& options) {
  DiskOptions disk{.capacity_bytes = process.capacity_bytes,
                   .queue = {.archival_share = config.disk_share,
                             .read_threads = options.read_threads,
                             .write_threads = options.write_threads},
                   .buffer_bytes = options.disk_buffer_bytes};
  if (process.disk_access_s && process.disk_bytes_per_s) {
    disk.queue.declared_speed = {.access_time = FromSeconds(*process.disk_access_s),
                                 .bytes_per_s = *process.disk_bytes_per_s};
  }
  disk.queue.prepare_thread = [priority = options.task_priority](IoClass io_class) {
    SetTimeSlice(io_class == IoClass::kCustomerRead ? kReadPathTimeSlice : kDefaultTimeSlice);
    if (IsBackground(io_class)) LowerThreadPriority(priority);
  };
  return disk;
}

}  // namespace stripeline
