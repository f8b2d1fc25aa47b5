#include "gateway/http/date.h"

namespace stripeline::gateway {
namespace {

std::optional<absl::Time> ParseDate(absl::string_view format, absl::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  if (time == absl::InfiniteFuture() || time == absl::InfinitePast()) return std::nullopt;
  return time;
}

}  // namespace

std::string FormatHttpDate(absl::Time time) {
  return absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", time, absl::UTCTimeZone());
}

std::optional<absl::Time> ParseHttpDate(absl::string_view text) {
  if (const auto time = ParseDate("%a, %d %b %Y %H:%M:%S GMT", text)) return time;
  return ParseDate("%a, %d %b %Y %H:%M:%S %z", text);
}

std::string FormatIsoDate(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%S.000Z", time, absl::UTCTimeZone());
}

std::string FormatCompactDate(absl::Time time) {
  return absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone());
}

std::optional<absl::Time> ParseCompactDate(absl::string_view text) {
  return ParseDate("%E4Y%m%dT%H%M%SZ", text);
}

}  // namespace stripeline::gateway
