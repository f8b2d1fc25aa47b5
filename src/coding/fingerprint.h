#pragma once

// A fingerprint that commutes with encoding, so that parity is verified without moving data.
//
// The fingerprint of bytes d[0], d[1], ... is the sum of d[i] * x^(-1-i), modulo the primitive
// binary polynomial x^32 + x^7 + x^6 + x^2 + 1, with coefficients in GF(2^8). It is linear over
// GF(2^8), sensitive to position and unchanged by trailing zeros. It detects faults, not attacks.
// See journal/fingerprint.md.

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace stripeline {

inline constexpr size_t kFingerprintBytes = 32;

// Computes the two digests that a block record holds, over bytes that arrive in order.
class PieceDigester {
 public:
  void Update(std::string_view bytes);

  uint64_t length() const { return length_; }
  uint32_t crc32c() const { return crc32c_; }
  // Returns kFingerprintBytes bytes: the coefficients of x^31 down to x^0.
  std::string GetFingerprint() const;

 private:
  // The bytes so far are a polynomial in descending powers, which is divided by P(x^64). This is a
  // ring of the last 32 x 64 coefficients of the quotient, followed by a copy of its first 7 x 64.
  std::array<char, size_t{32 + 7} * 64> quotient_{};
  uint64_t length_ = 0;
  uint32_t crc32c_ = 0;
};

std::string ComputeFingerprint(std::string_view bytes);

// Returns DataLoss naming the first parity row that is not the encoding of the ten data
// fingerprints. `fingerprints` has one entry per piece index; other sizes are InvalidArgument.
absl::Status VerifyStripeFingerprints(std::span<const std::string_view> fingerprints);

}  // namespace stripeline
