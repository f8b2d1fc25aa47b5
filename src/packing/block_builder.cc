#include "packing/block_builder.h"

#include <algorithm>
#include <span>
#include <utility>

namespace stripeline {
namespace {

// Splitting an object costs its readers a disk access, so it is not done to fill less than this
// fraction of a block.
constexpr uint64_t kMinSplitDivisor = 256;

}  // namespace

std::optional<proto::Extent> PackedBlockBuilder::AddFrame(FrameHeader& header,
                                                          ByteBuffer& payload) {
  const uint64_t header_length = GetFrameHeaderLength(header);
  const uint64_t free_bytes = capacity_ - std::min(capacity_, length_ + header_length);
  if (free_bytes < payload.size() && free_bytes <= capacity_ / kMinSplitDivisor) is_full_ = true;
  if (is_full_) return std::nullopt;

  header.payload_length = static_cast<uint32_t>(std::min(free_bytes, payload.size()));
  AddBytes(EncodeFrameHeader(header));
  proto::Extent extent;
  extent.set_block_id(block_id_.ToBytes());
  extent.set_offset(length_);
  extent.set_length(header.payload_length);
  extent.set_header_length(static_cast<uint32_t>(header_length));
  AddBytes(payload.Slice(0, header.payload_length));
  payload = payload.Slice(header.payload_length);
  header.object_offset += header.payload_length;
  buckets_.insert(header.bucket);
  is_full_ = ++frame_count_ == kMaxFramesPerBlock || buckets_.size() == kMaxBucketsPerBlock ||
             length_ == capacity_;
  return extent;
}

std::vector<ByteBuffer> PackedBlockBuilder::TakeBuffers() {
  std::vector<ByteBuffer> buffers;
  std::span<char> unfilled;
  for (const ByteBuffer& part : std::exchange(parts_, {})) {
    for (size_t offset = 0; offset < part.size();) {
      if (unfilled.empty()) {
        const uint64_t size = std::min(kMaxAppendBufferBytes, length_ - taken_length_);
        unfilled = buffers.emplace_back(ByteBuffer::Allocate(size)).span();
        taken_length_ += size;
      }
      const size_t count = part.view().copy(unfilled.data(), unfilled.size(), offset);
      unfilled = unfilled.subspan(count);
      offset += count;
    }
  }
  return buffers;
}

void PackedBlockBuilder::AddBytes(ByteBuffer bytes) {
  length_ += bytes.size();
  parts_.push_back(std::move(bytes));
}

}  // namespace stripeline
