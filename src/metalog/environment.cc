#include "metalog/environment.h"

#include <utility>

namespace stripeline::metalog {
namespace {

std::pair<uint64_t, uint64_t> GetTenure(const pb::WriterId& writer) {
  return {writer.generation(), writer.first_index()};
}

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

absl::Status Environment::CheckReplicaStatus(const absl::Status& status) {
  if (!status.ok() && !absl::IsAborted(status) && !absl::IsFailedPrecondition(status)) Fail(status);
  return status;
}

}  // namespace stripeline::metalog
