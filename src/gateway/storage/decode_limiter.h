#pragma once

#include <atomic>

namespace stripeline::gateway {

// A decode reads ten disks. If every read of a busy disk decoded, overload would spread tenfold, so
// only one read in ten may decode by choice. Thread-safe.
class DecodeLimiter {
 public:
  static constexpr int kReadsPerDecode = 10;
  static constexpr int kMaxBurstDecodeCount = 100;

  void RecordRead() {
    if (credit_ < kMaxCredit) ++credit_;
  }
  bool CanDecode() const { return credit_ >= kReadsPerDecode; }
  void RecordDecode() { credit_ -= kReadsPerDecode; }

 private:
  static constexpr int kMaxCredit = kMaxBurstDecodeCount * kReadsPerDecode;

  std::atomic<int> credit_ = kMaxCredit;
};

}  // namespace stripeline::gateway
