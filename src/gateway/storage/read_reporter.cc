#include "gateway/storage/read_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "client/read_report_timing.h"
#include "metadata/copy_messages.h"
#include "net/rpc_status.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kReadRetryInterval = 200ms;
// Bounds the memory during an outage of `meta`.
constexpr size_t kMaxPendingBlockCount = 200'000;
constexpr size_t kMaxReportedBlockCount = 10000;
constexpr Duration kBadCopyReportInterval = 200ms;
constexpr int kMaxReportedCopyCount = 256;

void LogFailure(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("dropping a report to meta: {}", status.ToString());
}

}  // namespace

void ReadReporter::Start(const Executor& executor) {
  Spawn(executor, SendReads());
  Spawn(executor, SendBadCopies());
}

absl::Status ReadReporter::RecordRead(const std::string& block_id, uint64_t byte_count) {
  if (is_closed_) return absl::UnavailableError("the gateway is stopping");
  if (read_bytes_by_block_.size() >= kMaxPendingBlockCount) return absl::OkStatus();
  read_bytes_by_block_[block_id] += byte_count;
  if (read_bytes_by_block_.size() >= kMaxReportedBlockCount / 2) reads_full_.Set();
  return absl::OkStatus();
}

void ReadReporter::RecordBadCopy(const proto::BlockCopy& copy, const absl::Status& cause) {
  const auto& copies = bad_copies_.copies();
  if (copies.size() >= kMaxReportedCopyCount ||
      std::ranges::find(copies, copy.copy_id(), &proto::CopyLocation::copy_id) != copies.end()) {
    return;
  }
  *bad_copies_.add_copies() = MakeCopyLocation(copy.node_id(), copy.copy_id());
  bad_copies_.set_cause(absl::StrCat("a customer read failed: ", cause.message()));
  has_bad_copies_.Set();
}

Task<void> ReadReporter::SendReads() {
  while (true) {
    co_await reads_full_.WaitFor(kReadReportInterval);
    reads_full_.Reset();
    co_await FlushReads();
  }
}

Task<void> ReadReporter::Close() {
  is_closed_ = true;
  co_await FlushReads();
}

Task<void> ReadReporter::FlushReads() {
  const Semaphore::Permit lock = co_await flush_lock_.Acquire();
  std::vector<proto::ReportReadsRequest> requests;
  for (size_t index = 0;
       const auto& [block_id, byte_count] : std::exchange(read_bytes_by_block_, {})) {
    if (index++ % kMaxReportedBlockCount == 0) requests.emplace_back();
    proto::ReportReadsRequest::Read& read = *requests.back().add_reads();
    read.set_block_id(block_id);
    read.set_read_bytes(byte_count);
  }
  for (const proto::ReportReadsRequest& request : requests) {
    while (true) {
      const absl::Status status = (co_await meta_.Call(request)).status();
      if (!IsRetryable(status)) {
        LogFailure(status);
        break;
      }
      co_await Sleep(kReadRetryInterval);
    }
  }
}

Task<void> ReadReporter::SendBadCopies() {
  while (true) {
    co_await has_bad_copies_.Wait();
    has_bad_copies_.Reset();
    LogFailure((co_await meta_.Call(std::exchange(bad_copies_, {}))).status());
    co_await Sleep(kBadCopyReportInterval);
  }
}

}  // namespace stripeline::gateway
