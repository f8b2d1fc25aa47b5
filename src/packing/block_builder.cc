#include "packing/block_builder.h"

#include <algorithm>

namespace stripeline {
namespace {

// Splitting an object costs its readers a disk access, so it is not done to fill less than this
// fraction of a block.
constexpr uint64_t kMinSplitDivisor = 256;

}  // namespace

std::optional<proto::Extent> PackedBlockBuilder::AddFrame(FrameHeader& header,
                                                          std::string_view& payload) {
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
  AddBytes(payload.substr(0, header.payload_length));
  payload.remove_prefix(header.payload_length);
  header.object_offset += header.payload_length;
  is_full_ = ++frame_count_ == kMaxFramesPerBlock || length_ == capacity_;
  return extent;
}

void PackedBlockBuilder::AddBytes(std::string_view bytes) {
  length_ += bytes.size();
  while (!bytes.empty()) {
    if (buffers_.empty() || buffers_.back().size() == kMaxAppendBufferBytes)
      buffers_.emplace_back();
    const std::string_view part = bytes.substr(0, kMaxAppendBufferBytes - buffers_.back().size());
    buffers_.back().append(part);
    bytes.remove_prefix(part.size());
  }
}

}  // namespace stripeline
