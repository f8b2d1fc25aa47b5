#include "archiver/nightly_window.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <array>
#include <regex>
#include <string>

namespace stripeline {
namespace {

constexpr uint64_t kNightlyJobIdPrefix = 0x6e696768746c7900;  // "nightly"

absl::Time ResolveLocalTime(const absl::TimeZone& time_zone, absl::CivilDay day, int second) {
  const absl::TimeZone::TimeInfo resolved = time_zone.At(absl::CivilSecond(day) + second);
  return resolved.kind == absl::TimeZone::TimeInfo::SKIPPED ? resolved.trans : resolved.pre;
}

int ReadTimeOfDay(const TomlValue& value) {
  const std::string text = value.AsString();
  std::smatch match;
  if (!std::regex_match(text, match,
                        std::regex("([01]?[0-9]|2[0-3]):([0-5][0-9])(:([0-5][0-9]))?"))) {
    value.Fail("expected a time of day such as \"22:30\", found \"" + text + "\"");
    return 0;
  }
  const auto time = std::chrono::hours(std::stoi(match[1])) +
                    std::chrono::minutes(std::stoi(match[2])) +
                    std::chrono::seconds(match[4].matched ? std::stoi(match[4]) : 0);
  return static_cast<int>(time.count());
}

proto::ArchiveSelection ReadColdRule(const TomlTable& table) {
  proto::ArchiveSelection selection;
  if (const auto value = table.Find("lifecycle_only"); value && value->AsBool()) {
    for (const char* key : {"older_than", "unread_for", "bucket", "prefix"}) {
      if (const auto other = table.Find(key)) other->Fail("has no effect with lifecycle_only");
    }
    return MakeLifecycleSelection();
  }
  selection.set_lifecycle_use(proto::ArchiveSelection::LIFECYCLE_ADDED);
  selection.set_older_than_ms(ToMilliseconds(table.Get("older_than").AsDuration()));
  if (const auto value = table.Find("unread_for")) {
    selection.set_unread_for_ms(ToMilliseconds(value->AsDuration()));
  }
  if (const auto value = table.Find("bucket")) selection.set_bucket(value->AsString());
  if (const auto value = table.Find("prefix")) {
    selection.set_prefix(value->AsString());
    if (selection.bucket().empty()) value->Fail("a prefix requires a bucket");
  }
  return selection;
}

}  // namespace

proto::ArchiveSelection MakeLifecycleSelection() {
  constexpr std::chrono::years kUnreachableAge(100);
  proto::ArchiveSelection selection;
  selection.set_lifecycle_use(proto::ArchiveSelection::LIFECYCLE_ONLY);
  // An archiver of version 0.2.1 ignores that field, and would select every block.
  selection.set_older_than_ms(ToMilliseconds(kUnreachableAge));
  return selection;
}

TimeInterval NightlySchedule::FindWindow(absl::Time now) const {
  const int end_day_offset = end_second < start_second ? 1 : 0;
  for (absl::CivilDay day = absl::ToCivilDay(now, time_zone) - 1;; ++day) {
    const TimeInterval window{.start = ResolveLocalTime(time_zone, day, start_second),
                              .end = ResolveLocalTime(time_zone, day + end_day_offset, end_second)};
    if (now < window.end && window.start < window.end) return window;
  }
}

absl::StatusOr<std::optional<NightlySchedule>> ParseNightlySchedule(const ClusterConfig& config) {
  const TomlTable table = config.GetSection("nightly");
  const auto has_key = [&](const char* key) { return table.Find(key).has_value(); };
  if (std::ranges::none_of(std::array{"start", "end", "older_than", "lifecycle_only", "link_share"},
                           has_key)) {
    RETURN_IF_ERROR(table.Finish());
    return std::nullopt;
  }
  NightlySchedule schedule{.start_second = ReadTimeOfDay(table.Get("start")),
                           .end_second = ReadTimeOfDay(table.Get("end")),
                           .selection = ReadColdRule(table)};
  if (schedule.start_second == schedule.end_second) table.Get("end").Fail("must differ from start");
  const TomlValue time_zone = table.Get("time_zone");
  if (const std::string name = time_zone.AsString();
      !absl::LoadTimeZone(name, &schedule.time_zone)) {
    time_zone.Fail("unknown time zone \"" + name + "\"; expected a name such as \"Europe/Oslo\"");
  }
  if (const auto value = table.Find("link_share")) schedule.link_share = value->AsShare();
  const TomlTable rack_shares = table.GetTable("rack_shares");
  for (const RackConfig& rack : config.racks) {
    if (const auto value = rack_shares.Find(rack.name)) {
      schedule.rack_shares[rack.name] = value->AsShare();
    }
  }
  RETURN_IF_ERROR(table.Finish());
  return schedule;
}

JobId GetNightlyJobId(absl::Time window_start) {
  return {kNightlyJobIdPrefix, static_cast<uint64_t>(absl::ToUnixSeconds(window_start))};
}

}  // namespace stripeline
