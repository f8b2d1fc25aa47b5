#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace stripeline {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr double kBytesPerMegabit = 1e6 / 8;

// The parsers allow spaces around the number and the unit. They return InvalidArgument with the
// text and an example of the expected form.

// Parses "4096", "64MiB" or "1.2 PB" into bytes.
absl::StatusOr<uint64_t> ParseByteSize(std::string_view text);

// Parses "10Gbit/s", "10 Gb/s", "50Mbps" or "125MB/s" into bytes per second, above zero.
absl::StatusOr<double> ParseRate(std::string_view text);

// Parses "0.3" or "30%" into a fraction in (0, 1].
absl::StatusOr<double> ParseShare(std::string_view text);

// Parses "0s", "250ms", "6h", "30d" or "1h30m".
absl::StatusOr<Duration> ParseDuration(std::string_view text);

std::string FormatByteSize(double bytes);         // "1.5 GiB"
std::string FormatRate(double bytes_per_second);  // "15.0 Mbit/s"
std::string FormatDuration(Duration duration);    // "2.5s", "3m07s", "4h05m"

std::string FormatByteSize(std::integral auto bytes) {
  return FormatByteSize(static_cast<double>(bytes));
}

}  // namespace stripeline
