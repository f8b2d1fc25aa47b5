#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string_view>

#include "base/byte_buffer.h"

namespace stripeline {

// The payload of a flow, in TLS records, from when the producer appends it until the peer's kernel
// has acknowledged it. A new connection can therefore continue where a broken one has ended.
class FlowSendQueue {
 public:
  explicit FlowSendQueue(uint64_t payload_bytes);

  // The producer appends `payload_bytes` in all.
  void Append(std::string_view bytes);
  // The same without a copy. `owner` keeps `bytes` alive. Every call but the flow's last must bring
  // whole records, and a flow uses only one of the two methods.
  void AppendShared(std::string_view bytes, const std::shared_ptr<const void>& owner);

  // Returns the next record that the connection has not taken, or nothing until it is complete.
  std::string_view GetNextRecord() const;
  // Returns the ciphertext size of the fewest complete records, from the next one on, that reach
  // `min_bytes` of it, or else of all.
  uint64_t GetReadyCiphertextBytes(uint64_t min_bytes) const;
  // The connection has taken that record, whose ciphertext ends at `stream_end` of its TCP stream.
  void MarkRecordTaken(uint64_t stream_end);
  // Frees the records within the first `stream_bytes` of the TCP stream.
  void ReleaseAcknowledged(uint64_t stream_bytes);
  // Makes the first unacknowledged record the next one, and returns its offset in the payload.
  uint64_t Rewind();

  uint64_t record_bytes() const { return record_bytes_; }
  // Appended, and not taken by the connection.
  uint64_t queued_bytes() const { return appended_bytes_ - taken_bytes_; }
  uint64_t acknowledged_bytes() const { return acknowledged_bytes_; }
  bool is_all_taken() const { return taken_bytes_ == payload_bytes_; }

 private:
  struct Record {
    std::string_view bytes;
    std::shared_ptr<const void> owner;
    uint64_t stream_end = 0;
  };

  const uint64_t payload_bytes_;
  const uint64_t record_bytes_;
  std::deque<Record> records_;
  std::shared_ptr<ByteBuffer> buffer_;  // Receives the copies.
  std::span<char> unused_space_;        // Of `buffer_`.
  size_t taken_record_count_ = 0;       // Of `records_`.
  uint64_t appended_bytes_ = 0;
  uint64_t taken_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
};

}  // namespace stripeline
