#include "gateway/storage/read_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "client/read_report_timing.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kBadCopyReportInterval = 200ms;
constexpr int kMaxReportedCopyCount = 256;

void LogFailure(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("dropping a report to meta: {}", status.ToString());
}

}  // namespace

ReadReporter::ReadReporter(Executor executor, MetaClient& meta)
    : executor_(std::move(executor)), meta_(meta) {
  Spawn(executor_, SendReads());
  Spawn(executor_, SendBadCopies());
}

absl::Status ReadReporter::RecordRead(const proto::BlockRecord& block, uint64_t byte_count) {
  const std::scoped_lock lock(close_mutex_);
  if (is_closed_) return absl::UnavailableError("the gateway is stopping");
  reads_.AddRead(block, byte_count, GetUnixMilliseconds());
  return absl::OkStatus();
}

void ReadReporter::RecordBadCopy(proto::CopyLocation copy, const absl::Status& cause) {
  asio::post(executor_, [this, copy = std::move(copy), cause] { AddBadCopy(copy, cause); });
}

void ReadReporter::AddBadCopy(proto::CopyLocation copy, const absl::Status& cause) {
  const auto& copies = bad_copies_.copies();
  if (copies.size() >= kMaxReportedCopyCount ||
      std::ranges::find(copies, copy.copy_id(), &proto::CopyLocation::copy_id) != copies.end()) {
    return;
  }
  *bad_copies_.add_copies() = std::move(copy);
  bad_copies_.set_cause(absl::StrCat("a customer read failed: ", cause.message()));
  has_bad_copies_.Set();
}

Task<void> ReadReporter::SendReads() {
  while (true) {
    co_await Sleep(kReadReportInterval);
    co_await FlushReads();
  }
}

Task<void> ReadReporter::Close() {
  const std::scoped_lock lock(close_mutex_);
  is_closed_ = true;
  return FlushReads();
}

Task<void> ReadReporter::FlushReads() {
  return reads_.Flush([this](proto::ReportReadsRequest report) -> Task<absl::Status> {
    co_return (co_await meta_.Call(std::move(report))).status();
  });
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
