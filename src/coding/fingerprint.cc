#include "coding/fingerprint.h"

#include <algorithm>

#include "base/ids.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace stripeline {
namespace {

// The modulus P is x^32 plus these powers of x.
constexpr size_t kDegree = kFingerprintBytes;
constexpr std::array<size_t, 4> kLowExponents = {7, 6, 2, 0};
constexpr uint32_t kLowTerms = 0b1100'0101;
// x^-1 modulo P, which is (P - 1) / x.
constexpr uint32_t kInverseOfX = (1U << (kDegree - 1)) | (kLowTerms >> 1);

// For a power of two s, P(x^s) = P^s is a multiple of P whose terms are far apart, so a division by
// it is a few XORs of long runs of bytes.
constexpr size_t kStride = 64;
constexpr size_t kRingBytes = kDegree * kStride;
constexpr size_t kRepeatedBytes = kLowExponents.front() * kStride;

// Replaces `size` coefficients of the quotient with those that are kRingBytes later.
#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
void AdvanceQuotient(const char* __restrict dividend, size_t size, char* __restrict quotient) {
  for (size_t index = 0; index < size; ++index) {
    char sum = dividend[index];
#pragma unroll
    for (const size_t exponent : kLowExponents) {
      sum = static_cast<char>(sum ^ quotient[index + (exponent * kStride)]);
    }
    quotient[index] = sum;
  }
}

// Reduces `polynomial` (descending powers) modulo P(x^stride) in place and returns the remainder.
std::span<char> ReduceWithStride(std::span<char> polynomial, size_t stride) {
  const size_t degree = kDegree * stride;
  const size_t max_run_bytes = (kDegree - kLowExponents.front()) * stride;
  while (polynomial.size() > degree) {
    const std::string_view run(polynomial.data(),
                               std::min(max_run_bytes, polynomial.size() - degree));
    for (const size_t exponent : kLowExponents) {
      XorBytes(run, &polynomial[degree - exponent * stride]);
    }
    polynomial = polynomial.subspan(run.size());
  }
  return polynomial;
}

// `polynomial` has at least kDegree coefficients. Returns the kDegree of its remainder modulo P.
std::span<char> Reduce(std::span<char> polynomial) {
  for (const size_t stride : {8, 1}) polynomial = ReduceWithStride(polynomial, stride);
  return polynomial;
}

// Multiplies two binary polynomials modulo P.
uint32_t MultiplyBinary(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; right != 0; right >>= 1) {
    product ^= left * (right & 1);
    left = (left << 1) ^ (kLowTerms * (left >> (kDegree - 1)));
  }
  return product;
}

// Returns x^-exponent modulo P.
uint32_t RaiseInverseOfX(uint64_t exponent) {
  uint32_t power = 1;
  for (uint32_t square = kInverseOfX; exponent != 0; exponent >>= 1) {
    if ((exponent & 1) != 0) power = MultiplyBinary(power, square);
    square = MultiplyBinary(square, square);
  }
  return power;
}

}  // namespace

void PieceDigester::Update(std::string_view bytes) {
  static_assert(sizeof(quotient_) == kRingBytes + kRepeatedBytes);
  while (!bytes.empty()) {
    // Small enough for the L1 cache.
    std::string_view segment = bytes.substr(0, 8 * kRingBytes);
    bytes.remove_prefix(segment.size());
    crc32c_ = ExtendCrc32c(crc32c_, segment);
    while (!segment.empty()) {
      const size_t index = length_ % kRingBytes;
      const bool is_repeated = index < kRepeatedBytes;
      const size_t size =
          std::min(segment.size(), (is_repeated ? kRepeatedBytes : kRingBytes) - index);
      AdvanceQuotient(&segment.front(), size, &quotient_[index]);
      if (is_repeated) std::copy_n(&quotient_[index], size, &quotient_[kRingBytes + index]);
      segment.remove_prefix(size);
      length_ += size;
    }
  }
}

std::string PieceDigester::GetFingerprint() const {
  // One more round, over zeros and with no further quotient, leaves the remainder of the bytes
  // times x^kRingBytes.
  static constexpr std::array<char, kRingBytes> kZeros{};
  decltype(quotient_) ring{};
  std::rotate_copy(quotient_.data(), &quotient_[length_ % kRingBytes], &quotient_[kRingBytes],
                   ring.data());
  AdvanceQuotient(kZeros.data(), kRingBytes, ring.data());
  const std::span<char> remainder = Reduce(std::span(ring).first(kRingBytes));
  // Dividing by x^length makes a byte's weight depend on its offset and not on the length.
  const uint32_t factor = RaiseInverseOfX(length_ + kRingBytes);
  std::array<char, 2 * kDegree> product{};
  for (size_t exponent = 0; exponent < kDegree; ++exponent) {
    if (((factor >> exponent) & 1) != 0) {
      XorBytes({remainder.data(), kDegree}, &product[kDegree - exponent]);
    }
  }
  const std::span<char> fingerprint = Reduce(product);
  return {fingerprint.begin(), fingerprint.end()};
}

std::string ComputeFingerprint(std::string_view bytes) {
  PieceDigester digester;
  digester.Update(bytes);
  return digester.GetFingerprint();
}

absl::Status VerifyStripeFingerprints(std::span<const std::string_view> fingerprints) {
  if (fingerprints.size() != kStripePieceCount ||
      !std::ranges::all_of(fingerprints, [](auto entry) { return entry.size() == kDegree; })) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "VerifyStripeFingerprints: expected 14 fingerprints of 32 bytes: fingerprint_count=%d",
        fingerprints.size()));
  }
  for (int row = 0; row < kParityPieceCount; ++row) {
    const std::string expected =
        CombinePieces(GetParityCoefficients(row), fingerprints.first(kDataPieceCount), kDegree);
    const std::string_view actual = fingerprints[kDataPieceCount + row];
    if (actual != expected) {
      return absl::DataLossError(
          absl::StrFormat("parity fingerprint mismatch: row=%d expected=%s actual=%s", row,
                          EncodeHex(expected), EncodeHex(actual)));
    }
  }
  return absl::OkStatus();
}

}  // namespace stripeline
