#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_buffer.h"
#include "base/ids.h"
#include "base/units.h"
#include "packing/frame.h"
#include "proto/records.pb.h"

namespace stripeline {

inline constexpr uint32_t kMaxFramesPerBlock = 16'384;
// The metadata lists them in one record.
inline constexpr size_t kMaxBucketsPerBlock = 1024;
// The limit of an AppendPieceRequest.
inline constexpr uint64_t kMaxAppendBufferBytes = 4 * kMiB;

// Lays out the frames of one packed block.
class PackedBlockBuilder {
 public:
  PackedBlockBuilder(BlockId block_id, uint64_t capacity)
      : block_id_(block_id), capacity_(capacity) {}

  BlockId block_id() const { return block_id_; }
  uint64_t capacity() const { return capacity_; }
  uint64_t length() const { return length_; }
  bool is_full() const { return is_full_; }

  // Adds a frame with as much of the non-empty `payload` as fits, and advances `payload` and
  // `header` past that. Returns nullopt, and the block is full, if too little would fit.
  std::optional<proto::Extent> AddFrame(FrameHeader& header, ByteBuffer& payload);

  // Returns the bytes added since the last call, in buffers of at most kMaxAppendBufferBytes.
  std::vector<ByteBuffer> TakeBuffers();

 private:
  void AddBytes(ByteBuffer bytes);

  BlockId block_id_;
  uint64_t capacity_;
  uint64_t length_ = 0;
  uint32_t frame_count_ = 0;
  absl::flat_hash_set<std::string> buckets_;
  bool is_full_ = false;
  std::vector<ByteBuffer> parts_;  // Added since TakeBuffers.
  uint64_t taken_length_ = 0;
};

}  // namespace stripeline
