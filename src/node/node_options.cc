#include "node/node_options.h"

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
  read_thread_count("task_threads", options.task_threads);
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
  if (auto value = section.Find("reconcile_interval")) {
    options.reconcile_interval = value->AsDuration();
    if (options.reconcile_interval < 1s) value->Fail("must be at least 1s");
  }
  if (auto value = section.Find("yield_to_reads")) options.yield_to_reads = value->AsBool();
  RETURN_IF_ERROR(section.Finish());
  return options;
}

}  // namespace stripeline
