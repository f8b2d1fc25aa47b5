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

ReadReporter::ReadReporter(Executor executor, MetaGroups& meta)
    : executor_(std::move(executor)), meta_(meta) {
  meta.ForEachGroup([this, &meta](GroupId index) {
    const std::scoped_lock lock(close_mutex_);
    Group& group = groups_.emplace_back(meta.group(index));
    Spawn(executor_, SendReads(group));
    Spawn(executor_, SendBadCopies(group));
  });
}

absl::Status ReadReporter::RecordRead(const proto::BlockRecord& block, uint64_t byte_count) {
  ASSIGN_OR_RETURN(const GroupId group, meta_.FindIdGroup(block.block_id()));
  const std::scoped_lock lock(close_mutex_);
  if (is_closed_) return absl::UnavailableError("the gateway is stopping");
  groups_[group].reads.AddRead(block, byte_count, GetUnixMilliseconds());
  return absl::OkStatus();
}

void ReadReporter::RecordBadCopy(proto::CopyLocation copy, const absl::Status& cause) {
  asio::post(executor_, [this, copy = std::move(copy), cause] { AddBadCopy(copy, cause); });
}

void ReadReporter::AddBadCopy(proto::CopyLocation copy, const absl::Status& cause) {
  const absl::StatusOr<GroupId> owner = meta_.FindIdGroup(copy.copy_id());
  if (!owner.ok()) return LogFailure(owner.status());
  Group& group = groups_[*owner];
  const auto& copies = group.bad_copies.copies();
  if (copies.size() >= kMaxReportedCopyCount ||
      std::ranges::find(copies, copy.copy_id(), &proto::CopyLocation::copy_id) != copies.end()) {
    return;
  }
  *group.bad_copies.add_copies() = std::move(copy);
  group.bad_copies.set_cause(absl::StrCat("a customer read failed: ", cause.message()));
  group.has_bad_copies.Set();
}

Task<void> ReadReporter::SendReads(Group& group) {
  while (true) {
    co_await Sleep(kReadReportInterval);
    co_await FlushReads(group);
  }
}

Task<void> ReadReporter::Close() {
  const std::scoped_lock lock(close_mutex_);
  is_closed_ = true;
  std::vector<Task<void>> flushes;
  flushes.reserve(groups_.size());
  for (Group& group : groups_) flushes.push_back(FlushReads(group));
  return WhenAll(std::move(flushes));
}

Task<void> ReadReporter::FlushReads(Group& group) {
  return group.reads.Flush([&group](proto::ReportReadsRequest report) -> Task<absl::Status> {
    co_return (co_await group.meta.Call(std::move(report))).status();
  });
}

Task<void> ReadReporter::SendBadCopies(Group& group) {
  while (true) {
    co_await group.has_bad_copies.Wait();
    group.has_bad_copies.Reset();
    LogFailure((co_await group.meta.Call(std::exchange(group.bad_copies, {}))).status());
    co_await Sleep(kBadCopyReportInterval);
  }
}

}  // namespace stripeline::gateway
