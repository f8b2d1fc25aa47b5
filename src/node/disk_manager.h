#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/meta_client.h"
#include "node/disk_finder.h"
#include "node/disk_monitor.h"
#include "node/node_context.h"

namespace stripeline {

// Keeps a node's open disks in line with its record in `meta`: offers it the directories that it
// finds, opens the accepted ones, closes retired ones and retries failed ones. Used from the
// customer loop; it and its arguments live until the process ends.
class DiskManager {
 public:
  struct Callbacks {
    std::function<void()> on_state_change;
    std::function<void()> request_reconcile;
  };

  DiskManager(const ProcessConfig& process, DiskOptions options, NodeContext& context,
              MetaClient& meta, Callbacks callbacks);

  // Returns the disks to register with, or why there is none. Retryable errors come from `meta`.
  Task<absl::StatusOr<std::vector<proto::FoundDisk>>> ListDisksToRegister();

  // Applies the decisions of `response` on `offered`.
  void ApplyDecisions(const std::vector<proto::FoundDisk>& offered,
                      const proto::RegisterNodeResponse& response);

  // Runs after the first ApplyDecisions. Never returns.
  Task<void> RunForever();

  // Makes RunForever read the record again if `checksum` is not that of record().
  void NoteRecordChecksum(uint32_t checksum);

  // Returns once every accepted disk is open, or after `timeout`.
  Task<void> WaitUntilOpen(Duration timeout);
  bool IsOpening(DiskIndex index) const;
  void MarkReconciled(const IndexedDisk& disk);

  // Sets the space and the disks of `load`, and the metrics.
  void ReportLoad(proto::NodeLoad& load);
  // Returns an error while a disk is opening, or if none serves.
  absl::Status CheckHealth() const;
  // Names each disk that should serve and does not, with the cause.
  std::string DescribeProblems() const;

  const proto::NodeRecord& record() const { return record_; }

 private:
  using Candidates = std::map<std::string, DiskFinder::Candidate>;

  struct Retry {
    Duration delay{};
    TimePoint last_time;
  };

  proto::DiskLoad GetDiskLoad(DiskIndex index) const;
  // By path.
  std::map<std::string, std::string> ListProblems() const;
  void ApplyRecord(const proto::NodeRecord& record);
  void OpenDisk(DiskIndex index, proto::FoundDisk identity, bool is_new);
  bool IsRetryDue(DiskIndex index) const;
  // Returns the open disks that are not due for a retry, followed by those found at other paths.
  Task<std::vector<proto::FoundDisk>> FindDisks(Duration timeout);
  // Returns whether the record has the disk, even as a retired one.
  bool IsRecorded(const std::string& disk_id) const;
  void SaveDiskLists();
  Task<absl::Status> Synchronize();

  const ProcessConfig& process_;
  const DiskOptions options_;
  NodeContext& context_;
  MetaClient& meta_;
  const Callbacks callbacks_;

  DiskFinder finder_;
  proto::NodeRecord record_;
  std::map<DiskIndex, std::shared_ptr<DiskMonitor>> monitors_;
  std::map<DiskIndex, Retry> retries_;
  uint32_t last_generation_ = 0;  // The highest under which a disk was opened.
  std::string refused_offer_;     // The last request that changed nothing, with the record.
  Event is_record_stale_;
  Condition state_changed_;
  std::map<std::string, prometheus::Gauge*> problem_gauges_;
};

}  // namespace stripeline
