#include "packing/frame.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>
#include <utility>

#include "coding/checksum.h"

namespace stripeline {
namespace {

constexpr std::array<char, 4> kMagic = {'S', 'L', 'F', '1'};

// Followed by the bucket, the key and the checksum of all three.
struct FixedFields {
  std::array<char, 4> magic;
  boost::endian::little_uint32_t payload_length;
  boost::endian::little_uint64_t object_offset;
  boost::endian::little_int64_t written_unix_ms;
  std::array<char, 16> md5;
  boost::endian::little_uint32_t part_number;
  boost::endian::little_uint16_t bucket_length;
  boost::endian::little_uint16_t key_length;
};
using Checksum = boost::endian::little_uint32_t;

template <typename Value>
void AppendValue(const Value& value, std::string& output) {
  output.resize(output.size() + sizeof(value));
  std::memcpy(&output[output.size() - sizeof(value)], &value, sizeof(value));
}

std::optional<Frame> ParseFirstFrame(std::string_view bytes) {
  FixedFields fields{};
  if (bytes.size() < sizeof(fields)) return std::nullopt;
  std::memcpy(&fields, bytes.data(), sizeof(fields));
  const std::string_view names = bytes.substr(sizeof(fields));
  if (names.size() < size_t{fields.bucket_length} + fields.key_length) return std::nullopt;
  FrameHeader header{.bucket = std::string(names.substr(0, fields.bucket_length)),
                     .key = std::string(names.substr(fields.bucket_length, fields.key_length)),
                     .part_number = fields.part_number,
                     .md5 = fields.md5,
                     .written_unix_ms = fields.written_unix_ms,
                     .object_offset = fields.object_offset,
                     .payload_length = fields.payload_length};
  // This compares the magic number and the checksum.
  if (!bytes.starts_with(EncodeFrameHeader(header))) return std::nullopt;
  const std::string_view payload =
      bytes.substr(GetFrameHeaderLength(header), header.payload_length);
  if (payload.size() != header.payload_length) return std::nullopt;
  return Frame{.header = std::move(header), .payload = payload};
}

}  // namespace

size_t GetFrameHeaderLength(const FrameHeader& header) {
  return sizeof(FixedFields) + header.bucket.size() + header.key.size() + sizeof(Checksum);
}

std::string EncodeFrameHeader(const FrameHeader& header) {
  std::string bytes;
  bytes.reserve(GetFrameHeaderLength(header));
  AppendValue(FixedFields{.magic = kMagic,
                          .payload_length = header.payload_length,
                          .object_offset = header.object_offset,
                          .written_unix_ms = header.written_unix_ms,
                          .md5 = header.md5,
                          .part_number = header.part_number,
                          .bucket_length = static_cast<uint16_t>(header.bucket.size()),
                          .key_length = static_cast<uint16_t>(header.key.size())},
              bytes);
  bytes.append(header.bucket).append(header.key);
  AppendValue(Checksum(ComputeCrc32c(bytes)), bytes);
  return bytes;
}

absl::StatusOr<std::vector<Frame>> ParseFrames(std::string_view block) {
  std::vector<Frame> frames;
  for (size_t offset = 0; offset < block.size();) {
    std::optional<Frame> frame = ParseFirstFrame(block.substr(offset));
    if (!frame) {
      return absl::DataLossError(
          absl::StrCat("malformed frame: offset=", offset, " block_length=", block.size()));
    }
    offset += GetFrameHeaderLength(frame->header) + frame->payload.size();
    frames.push_back(*std::move(frame));
  }
  return frames;
}

}  // namespace stripeline
