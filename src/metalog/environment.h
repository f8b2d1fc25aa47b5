#pragma once

#include "config/cluster_config.h"
#include "metalog/metrics.h"
#include "metalog/replica.h"
#include "net/async.h"
#include "net/rpc.h"

namespace stripeline::metalog {

// A writer without a NoteAlive call for this long no longer counts as known.
inline constexpr Duration kWriterTimeout = 1s;
// The response to a fetch takes no further entry beyond this size.
inline constexpr uint64_t kFetchBytes = 2 * kMiB;

// Tracks the newest writer that this process has heard of.
class WriterTracker {
 public:
  // `client` carries the calls to the writer, which fail at once when the writer changes.
  WriterTracker(const ClusterConfig& config, RpcClient& client)
      : config_(config), client_(client) {}

  // Records that `writer` is alive, unless a newer one is alive.
  void NoteAlive(const pb::WriterId& writer);

  // Returns the writer's entry in the configuration, or null if no writer is alive.
  const ProcessConfig* FindLiveWriter() const;

  Duration GetTimeSinceAlive() const { return Clock::now() - alive_time_; }

  // Waits until NoteAlive reports another writer. Returns false on timeout.
  Task<bool> WaitForChange(Duration timeout) { return changed_.WaitFor(timeout); }

  const pb::WriterId& writer() const { return writer_; }

 private:
  const ClusterConfig& config_;
  RpcClient& client_;
  pb::WriterId writer_;
  const ProcessConfig* process_ = nullptr;
  TimePoint alive_time_;
  Condition changed_;
};

// What the parts of one store share. It outlives them all.
struct Environment {
  // Makes ReplicatedStore::Run return `status`.
  void Fail(const absl::Status& status);

  // If `status`, the result of a check of `database`, is DataLoss and the replica still uses that
  // database, calls Fail and keeps a restarted process from using it.
  Task<void> FailIfDamaged(std::shared_ptr<Database> database, absl::Status status);

  // Calls Fail if `status`, from a Replica method, means a failed or corrupt disk. Returns
  // `status`.
  absl::Status CheckReplicaStatus(const absl::Status& status);

  const ClusterConfig& config;
  const ProcessConfig& self;
  Executor executor;
  BlockingPool& pool;
  BlockingPool& dry_run_pool;  // Apart, so that no append or sync queues behind their disk reads.
  Replica& replica;
  WriterTracker& tracker;
  Metrics& metrics;
  absl::Status failure;
  Event failed;
};

}  // namespace stripeline::metalog
