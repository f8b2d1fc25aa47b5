#include "client/pending_reads.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "metadata/hot_replicas.h"
#include "metadata/reader.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kRetryInterval = 200ms;

}  // namespace

void PendingReads::AddRead(const proto::BlockRecord& block, uint64_t byte_count,
                           int64_t now_unix_ms) {
  const bool is_covered = now_unix_ms <= block.read_until_unix_ms() || !StoresReadTimes(block);
  if (block.deleted() || (is_covered && byte_count == 0)) return;
  // `meta` validates the IDs that it stores.
  const BlockId block_id = BlockId::FromBytes(block.block_id()).value();
  const std::scoped_lock lock(mutex_);
  BytesByBlock& reads = is_covered ? covered_reads_ : uncovered_reads_;
  if (reads.size() < max_block_count_ || reads.contains(block_id)) {
    BlockReads& entry = reads[block_id];
    entry.byte_count += byte_count;
    entry.archived_length = LacksHotReplicas(block) ? block.length() : 0;
  } else if (!is_covered) {
    has_lost_reads_ = true;
  }
}

std::vector<proto::ReportReadsRequest> PendingReads::TakeReports() {
  std::unique_lock lock(mutex_);
  const BytesByBlock uncovered_reads = std::exchange(uncovered_reads_, {});
  const BytesByBlock covered_reads = std::exchange(covered_reads_, {});
  const bool has_lost_reads = std::exchange(has_lost_reads_, false);
  lock.unlock();

  std::vector<proto::ReportReadsRequest> reports;
  if (has_lost_reads) {
    spdlog::error("reads were dropped, so every block counts as read now: max_block_count={}",
                  max_block_count_);
    reports.emplace_back().set_has_lost_reads(true);
  }
  for (const BytesByBlock* reads : {&uncovered_reads, &covered_reads}) {
    for (const auto& [block_id, entry] : *reads) {
      if (reports.empty() || reports.back().reads_size() == metadata::kMaxPageEntries) {
        reports.emplace_back();
      }
      proto::ReportReadsRequest::Read& read = *reports.back().add_reads();
      read.set_block_id(block_id.ToBytes());
      read.set_read_bytes(entry.byte_count);
      read.set_archived_length(entry.archived_length);
      read.set_is_covered(reads == &covered_reads);
    }
  }
  return reports;
}

Task<void> PendingReads::Flush(SendFunction send) {
  const Semaphore::Permit lock = co_await flush_lock_.Acquire();
  for (const proto::ReportReadsRequest& report : TakeReports()) {
    absl::Status status = co_await send(report);
    // OutOfRange: the request is older than the writer accepts, and a new one has a new time.
    while (IsRetryable(status) || absl::IsOutOfRange(status)) {
      co_await Sleep(kRetryInterval);
      status = co_await send(report);
    }
    if (status.ok()) continue;
    spdlog::warn("the metadata refused a report of reads: {}", status.ToString());
    const std::scoped_lock state_lock(mutex_);
    has_lost_reads_ = true;
  }
}

}  // namespace stripeline
