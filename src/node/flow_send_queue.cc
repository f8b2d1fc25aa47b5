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
    const uint64_t offset = appended_bytes_ % record_bytes_;
    if (offset == 0) {
      if (unused_space_.empty()) {
        unused_space_ =
            ByteBuffer::Allocate(std::min(kAllocationBytes, payload_bytes_ - appended_bytes_));
      }
      records_.push_back({.bytes = unused_space_.Slice(0, record_bytes_)});
      unused_space_ =
          unused_space_.size() > record_bytes_ ? unused_space_.Slice(record_bytes_) : ByteBuffer();
    }
    const ByteBuffer& record = records_.back().bytes;
    const size_t count = bytes.copy(record.data() + offset, record.size() - offset);
    bytes.remove_prefix(count);
    appended_bytes_ += count;
  }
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
