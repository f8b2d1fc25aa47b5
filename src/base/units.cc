#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>
#include <utility>

namespace stripeline {
namespace {

constexpr double kMaxByteSize = 0x1p62;
constexpr double kMaxDurationSeconds = 100 * 365 * 86400.0;

struct Quantity {
  double number = 0;
  absl::string_view unit;
};

absl::Status MakeParseError(const char* kind, std::string_view text, const char* expected) {
  return absl::InvalidArgumentError(
      absl::StrCat("invalid ", kind, " \"", ToAbsl(text), "\": expected ", expected));
}

// Splits `text` into a leading finite, non-negative number and the rest.
std::optional<Quantity> SplitQuantity(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace(ToAbsl(text));
  double number = 0;
  const auto [end, error] = std::from_chars(stripped.begin(), stripped.end(), number);
  if (error != std::errc() || !std::isfinite(number) || number < 0) return std::nullopt;
  return Quantity{.number = number,
                  .unit = absl::StripAsciiWhitespace(stripped.substr(end - stripped.begin()))};
}

// Removes a prefix such as "M" or "Gi" from `unit` and returns its factor.
double ConsumeUnitPrefix(absl::string_view& unit) {
  constexpr std::string_view kPrefixes = "kmgtpe";
  const size_t index = unit.empty() ? kPrefixes.npos : kPrefixes.find(absl::ascii_tolower(unit[0]));
  if (index == kPrefixes.npos) return 1;
  unit.remove_prefix(1);
  const bool is_binary = absl::ConsumePrefix(&unit, "i") || absl::ConsumePrefix(&unit, "I");
  return std::pow(is_binary ? 1024.0 : 1000.0, static_cast<double>(index + 1));
}

std::optional<double> GetSecondsPerUnit(absl::string_view unit) {
  static constexpr auto kUnits = std::to_array<std::pair<const char*, double>>(
      {{"ms", 1e-3}, {"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}, {"w", 604800}});
  for (const auto& [name, seconds] : kUnits) {
    if (unit == name) return seconds;
  }
  return std::nullopt;
}

std::string FormatScaled(double value, double base, std::span<const char* const> units) {
  size_t index = 0;
  for (; std::abs(value) >= base && index + 1 < units.size(); ++index) value /= base;
  return absl::StrFormat("%.*f %s", index == 0 ? 0 : 1, value, units[index]);
}

}  // namespace

absl::StatusOr<uint64_t> ParseByteSize(std::string_view text) {
  if (auto quantity = SplitQuantity(text)) {
    const bool has_unit = !quantity->unit.empty();
    const double bytes = quantity->number * ConsumeUnitPrefix(quantity->unit);
    const bool is_valid_unit = !has_unit || absl::AsciiStrToLower(quantity->unit) == "b";
    if (is_valid_unit && bytes <= kMaxByteSize) return static_cast<uint64_t>(std::llround(bytes));
  }
  return MakeParseError("size", text, R"(a size such as "64MiB" or "1.2PB")");
}

absl::StatusOr<double> ParseRate(std::string_view text) {
  if (auto quantity = SplitQuantity(text); quantity && quantity->number > 0) {
    absl::string_view& unit = quantity->unit;
    const double rate = quantity->number * ConsumeUnitPrefix(unit);
    const bool is_per_second = absl::ConsumeSuffix(&unit, "/s") || absl::ConsumeSuffix(&unit, "ps");
    if (rate <= kMaxByteSize) {
      if (unit == "bit" || unit == "Bit" || (is_per_second && unit == "b")) return rate / 8;
      if (is_per_second && unit == "B") return rate;
    }
  }
  return MakeParseError("rate", text, R"(a rate above zero, such as "10Gbit/s" or "125MB/s")");
}

absl::StatusOr<double> ParseShare(std::string_view text) {
  if (const auto quantity = SplitQuantity(text)) {
    const bool is_percentage = quantity->unit == "%";
    const double share = is_percentage ? quantity->number / 100 : quantity->number;
    if ((is_percentage || quantity->unit.empty()) && share > 0 && share <= 1) return share;
  }
  return MakeParseError("share", text, R"(a value in (0, 1], such as 0.3 or "30%")");
}

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  double seconds = 0;
  std::string_view remainder = text;
  while (const auto quantity = SplitQuantity(remainder)) {
    const absl::string_view tail = quantity->unit;
    const size_t unit_length = std::ranges::find_if_not(tail, absl::ascii_isalpha) - tail.begin();
    const auto seconds_per_unit = GetSecondsPerUnit(tail.substr(0, unit_length));
    if (!seconds_per_unit) break;
    seconds += quantity->number * *seconds_per_unit;
    if (seconds > kMaxDurationSeconds) break;
    remainder = ToStd(tail.substr(unit_length));
    if (remainder.empty()) return FromSeconds(seconds);
  }
  return MakeParseError("duration", text, R"(a duration such as "0s", "90m", "6h" or "30d")");
}

std::string FormatByteSize(double bytes) {
  static constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  return FormatScaled(bytes, 1024, kUnits);
}

std::string FormatRate(double bytes_per_second) {
  static constexpr std::array kUnits = {"bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"};
  return FormatScaled(bytes_per_second * 8, 1000, kUnits);
}

std::string FormatDuration(Duration duration) {
  const int64_t seconds = std::chrono::round<std::chrono::seconds>(duration).count();
  if (seconds < 60) return absl::StrFormat("%.1fs", ToSeconds(duration));
  if (seconds < 3600) return absl::StrFormat("%dm%02ds", seconds / 60, seconds % 60);
  return absl::StrFormat("%dh%02dm", seconds / 3600, seconds / 60 % 60);
}

}  // namespace stripeline
