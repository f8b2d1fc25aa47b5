#pragma once

// A packed block is a sequence of frames, each a header followed by a range of one object or part.
// So a block lists its own contents. docs/packing.md gives the layout.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace stripeline {

struct FrameHeader {
  std::string bucket;
  std::string key;
  uint32_t part_number = 0;  // 0 for an object that is written whole.
  // These two are the version: the MD5 is that of the whole object or part.
  std::array<char, 16> md5{};
  int64_t written_unix_ms = 0;
  uint64_t object_offset = 0;  // Of the payload, in its object or part.
  uint32_t payload_length = 0;

  bool operator==(const FrameHeader&) const = default;
};

struct Frame {
  FrameHeader header;
  std::string_view payload;
};

size_t GetFrameHeaderLength(const FrameHeader& header);

// The bucket and the key have at most 65,535 bytes each.
std::string EncodeFrameHeader(const FrameHeader& header);

// Returns the frames of `block`, whose payloads refer to it, or DataLoss naming the offset at which
// a frame is malformed or cut short.
absl::StatusOr<std::vector<Frame>> ParseFrames(std::string_view block);

}  // namespace stripeline
