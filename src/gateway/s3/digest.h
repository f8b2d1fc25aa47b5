#pragma once

#include <absl/strings/string_view.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

namespace stripeline::gateway {

// An incremental hash or CRC.
class Digest {
 public:
  virtual ~Digest() = default;
  virtual void Update(absl::string_view bytes) = 0;
  // Returns the binary value, big-endian for a CRC. Call it once, last.
  virtual std::string Finish() = 0;
};

struct DigestAlgorithm {
  absl::string_view name;  // As S3 spells it.
  size_t size_bytes = 0;
  std::unique_ptr<Digest> (*create)() = nullptr;
  uint64_t reflected_crc_polynomial = 0;  // 0 for a hash.

  std::string Compute(absl::string_view bytes) const;
  // Return names such as "x-amz-checksum-crc32" and "ChecksumCRC32".
  std::string GetHeaderName() const;
  std::string GetElementName() const;

  bool is_crc() const { return reflected_crc_polynomial != 0; }
  // Returns the CRC of A + B from the CRCs of A and of B. Requires is_crc().
  std::string CombineCrcs(absl::string_view first, absl::string_view second,
                          uint64_t second_length) const;
};

extern const DigestAlgorithm kMd5;
extern const DigestAlgorithm kSha1;
extern const DigestAlgorithm kSha256;
extern const DigestAlgorithm kCrc32;
extern const DigestAlgorithm kCrc32c;
extern const DigestAlgorithm kCrc64Nvme;

// The algorithms of the x-amz-checksum-* headers.
inline constexpr std::array kChecksumAlgorithms = {&kCrc32, &kCrc32c, &kCrc64Nvme, &kSha1,
                                                   &kSha256};

// Returns the member of kChecksumAlgorithms called `name`, ignoring case, or null.
const DigestAlgorithm* FindChecksumAlgorithm(absl::string_view name);

std::string ComputeHmacSha1(absl::string_view key, absl::string_view message);
std::string ComputeHmacSha256(absl::string_view key, absl::string_view message);

}  // namespace stripeline::gateway
