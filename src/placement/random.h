#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <utility>

namespace stripeline {

// Returns a well-mixed hash of `value`: the SplitMix64 output function.
constexpr uint64_t MixBits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// A generator that costs nothing to seed, for one draw sequence per block or stripe. Unlike the
// standard distributions, it gives the same values with every standard library. Not for secrets.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : counter_(MixBits(seed)) {}

  uint64_t DrawBits() { return MixBits(counter_++); }

  // Returns a value in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }

  // Returns a value in [0, count). `count` must be above zero.
  size_t DrawIndex(size_t count) { return DrawBits() % count; }

  template <typename Range>
  void Shuffle(Range& range) {
    for (size_t count = std::size(range); count > 1; --count) {
      std::swap(range[count - 1], range[DrawIndex(count)]);
    }
  }

 private:
  uint64_t counter_;
};

}  // namespace stripeline
