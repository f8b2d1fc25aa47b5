#include "node/flow_send_queue.h"

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/status.h"
#include "base/wire_cost.h"

namespace stripeline {
namespace {

// Records share a buffer that is large enough for the pool. Their size divides it.
constexpr uint64_t kAllocationBytes = kMinPooledBytes;
static_assert(kAllocationBytes % kMaxTlsRecordBytes == 0);

}  // namespace

FlowSendQueue::FlowSendQueue(uint64_t payload_bytes)
    : payload_bytes_(payload_bytes), record_bytes_(ChooseRecordBytes(payload_bytes)) {}

void FlowSendQueue::Append(std::string_view bytes) {
  STRIPELINE_CHECK(bytes.size() <= payload_bytes_ - appended_bytes_);
  while (!bytes.empty()) {
    if (unused_space_.empty()) {
      buffer_ = std::make_shared<ByteBuffer>(
          ByteBuffer::Allocate(std::min(kAllocationBytes, payload_bytes_ - appended_bytes_)));
      unused_space_ = buffer_->span();
    }
    const uint64_t offset = appended_bytes_ % record_bytes_;
    const uint64_t size = std::min<uint64_t>(record_bytes_ - offset, unused_space_.size());
    if (offset == 0) records_.push_back({.bytes = {unused_space_.data(), size}, .owner = buffer_});
    const size_t count = bytes.copy(unused_space_.data(), size);
    unused_space_ = unused_space_.subspan(count);
    bytes.remove_prefix(count);
    appended_bytes_ += count;
  }
}

void FlowSendQueue::AppendShared(std::string_view bytes, const std::shared_ptr<const void>& owner) {
  STRIPELINE_CHECK(bytes.size() <= payload_bytes_ - appended_bytes_ &&
                   appended_bytes_ % record_bytes_ == 0);
  appended_bytes_ += bytes.size();
  for (uint64_t offset = 0; offset < bytes.size(); offset += record_bytes_) {
    records_.push_back({.bytes = bytes.substr(offset, record_bytes_), .owner = owner});
  }
}

uint64_t FlowSendQueue::GetReadyCiphertextBytes(uint64_t min_bytes) const {
  constexpr auto kOverheadBytes = static_cast<uint64_t>(kTlsRecordOverheadBytes);
  const uint64_t incomplete_bytes =
      appended_bytes_ == payload_bytes_ ? 0 : appended_bytes_ % record_bytes_;
  const uint64_t ready_bytes = queued_bytes() - incomplete_bytes;
  const uint64_t record_count =
      std::min((ready_bytes + record_bytes_ - 1) / record_bytes_,
               (min_bytes + record_bytes_ + kOverheadBytes - 1) / (record_bytes_ + kOverheadBytes));
  return std::min(ready_bytes, record_count * record_bytes_) + (record_count * kOverheadBytes);
}

std::string_view FlowSendQueue::GetNextRecord() const {
  if (taken_record_count_ == records_.size()) return {};
  const std::string_view record = records_[taken_record_count_].bytes;
  return record.size() <= queued_bytes() ? record : std::string_view();
}

void FlowSendQueue::MarkRecordTaken(uint64_t stream_end) {
  Record& record = records_[taken_record_count_++];
  record.stream_end = stream_end;
  taken_bytes_ += record.bytes.size();
}

void FlowSendQueue::ReleaseAcknowledged(uint64_t stream_bytes) {
  for (; taken_record_count_ > 0 && records_.front().stream_end <= stream_bytes;
       --taken_record_count_) {
    acknowledged_bytes_ += records_.front().bytes.size();
    records_.pop_front();
  }
}

uint64_t FlowSendQueue::Rewind() {
  taken_record_count_ = 0;
  return taken_bytes_ = acknowledged_bytes_;
}

}  // namespace stripeline
