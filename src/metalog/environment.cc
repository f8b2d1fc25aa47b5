#include "metalog/environment.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace stripeline::metalog {
namespace {

bool IsSameWriter(const pb::WriterId& left, const pb::WriterId& right) {
  return GetTenure(left) == GetTenure(right) && left.name() == right.name();
}

}  // namespace

void WriterTracker::NoteAlive(const pb::WriterId& writer) {
  const bool was_alive = FindLiveWriter() != nullptr;
  if (was_alive && GetTenure(writer) < GetTenure(writer_)) return;
  alive_time_ = Clock::now();
  if (was_alive && IsSameWriter(writer, writer_)) return;
  if (process_ != nullptr && process_->name != writer.name()) client_.Disconnect(process_->address);
  writer_ = writer;
  process_ = config_.FindProcess(writer.name());
  changed_.NotifyAll();
}

const ProcessConfig* WriterTracker::FindLiveWriter() const {
  return GetTimeSinceAlive() < kWriterTimeout ? process_ : nullptr;
}

void Environment::Fail(const absl::Status& status) {
  failure.Update(status);
  failed.Set();
}

Task<void> Environment::FailIfDamaged(std::shared_ptr<Database> database, absl::Status status) {
  if (!absl::IsDataLoss(status) || database != replica.database()) co_return;
  const absl::Status marked = co_await pool.Run([&] { return database->MarkDamaged(status); });
  if (!marked.ok()) spdlog::error("cannot mark the database as damaged: {}", marked.ToString());
  Fail(status);
}

absl::Status Environment::CheckReplicaStatus(const absl::Status& status) {
  if (!status.ok() && !absl::IsAborted(status) && !absl::IsFailedPrecondition(status)) Fail(status);
  return status;
}

}  // namespace stripeline::metalog
