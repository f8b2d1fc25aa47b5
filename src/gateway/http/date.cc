#include "gateway/http/date.h"

#include <absl/strings/str_cat.h>

#include <array>

namespace stripeline::gateway {
namespace {

std::optional<absl::Time> ParseDate(absl::string_view format, absl::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  if (time == absl::InfiniteFuture() || time == absl::InfinitePast()) return std::nullopt;
  return time;
}

absl::CivilSecond ToUtc(absl::Time time) { return absl::CivilSecond() + absl::ToUnixSeconds(time); }

absl::Dec Pad(int value) { return absl::Dec(value, absl::kZeroPad2); }

std::string FormatTimeOfDay(absl::CivilSecond time) {
  return absl::StrCat(Pad(time.hour()), ":", Pad(time.minute()), ":", Pad(time.second()));
}

}  // namespace

// The formatters avoid absl::FormatTime, which is slow for something that runs once per listed key.
std::string FormatHttpDate(absl::Time time) {
  static constexpr std::array kWeekdays = {"Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"};
  static constexpr std::array kMonths = {"Jan", "Feb", "Mar", "Apr", "May", "Jun",
                                         "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"};
  const absl::CivilSecond civil = ToUtc(time);
  return absl::StrCat(kWeekdays[static_cast<int>(absl::GetWeekday(civil))], ", ", Pad(civil.day()),
                      " ", kMonths[civil.month() - 1], " ", civil.year(), " ",
                      FormatTimeOfDay(civil), " GMT");
}

std::optional<absl::Time> ParseHttpDate(absl::string_view text) {
  for (const char* format :
       {"%a, %d %b %Y %H:%M:%S GMT", "%a, %d %b %Y %H:%M:%S UTC", "%a, %d %b %Y %H:%M:%S %z",
        "%A, %d-%b-%y %H:%M:%S GMT", "%a %b %e %H:%M:%S %Y"}) {
    if (const auto time = ParseDate(format, text)) return time;
  }
  return std::nullopt;
}

std::string FormatIsoDate(absl::Time time) {
  const absl::CivilSecond civil = ToUtc(time);
  return absl::StrCat(civil.year(), "-", Pad(civil.month()), "-", Pad(civil.day()), "T",
                      FormatTimeOfDay(civil), ".000Z");
}

std::optional<absl::Time> ParseIsoDate(absl::string_view text) {
  return ParseDate("%E4Y-%m-%dT%H:%M:%E*S%Ez", text);
}

std::string FormatCompactDate(absl::Time time) {
  return absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone());
}

std::optional<absl::Time> ParseCompactDate(absl::string_view text) {
  return ParseDate("%E4Y%m%dT%H%M%SZ", text);
}

}  // namespace stripeline::gateway
