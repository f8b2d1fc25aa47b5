#include "sim/scenario.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <ratio>

#include "base/ids.h"
#include "base/units.h"
#include "config/toml_reader.h"

namespace stripeline {
namespace {

constexpr int64_t kMaxCount = 100'000;
constexpr double kMinMegabits = 1e-3;
constexpr double kMaxNumber = 1e9;
constexpr double kMaxZipfExponent = 10;
constexpr double kMinFactor = 1e-6;
constexpr uint64_t kMaxBlockBytes = kGiB;
constexpr uint64_t kMaxObjectBytes = 8 * kGiB;
constexpr uint64_t kMaxDiskBytes = kMiB * kGiB;
constexpr int64_t kMaxDayCount = 3650;
constexpr int64_t kMinSampleStripeCount = 1000;
constexpr int64_t kMaxSampleStripeCount = 1'000'000;
constexpr double kMaxYearlyGrowth = 10;
constexpr double kBytesPerMegabyte = 1e6;

// In the order of FaultKind and FaultTargetType.
constexpr std::array<std::string_view, 12> kFaultKindNames = {
    "kill",      "pause",     "partition", "wipe",      "rollback",  "corrupt",
    "disk-full", "slow-link", "throttle",  "disk-fail", "disk-hang", "disk-slow"};
constexpr std::array<std::string_view, 5> kTargetTypeNames = {"node", "rack", "meta", "archiver",
                                                              "disk"};

double ReadNumber(const TomlTable& table, std::string_view key, double maximum, double fallback) {
  const std::optional<TomlValue> value = table.Find(key);
  return value ? value->AsNumber(0, maximum) : fallback;
}

uint32_t ReadCount(const TomlValue& value, int64_t maximum = kMaxCount) {
  return static_cast<uint32_t>(value.AsInteger(1, maximum));
}

Duration ReadSeconds(const TomlValue& value) { return FromSeconds(value.AsNumber(0, kMaxNumber)); }

double ReadLinkRate(const TomlValue& value) {
  return value.AsNumber(kMinMegabits, kMaxNumber) * kBytesPerMegabit;
}

// Reads ["4MiB", weight] or ["1KiB..4MiB", weight].
SizeRange ReadSizeRange(const TomlValue& value, uint64_t limit_bytes) {
  const std::vector<TomlValue> pair = value.AsArray();
  if (pair.size() != 2) {
    value.Fail("expected [size, weight]");
    return {};
  }
  const std::string text = pair[0].AsString();
  const size_t separator = text.find("..");
  const auto min_bytes = ParseByteSize(text.substr(0, separator));
  const auto max_bytes =
      separator == std::string::npos ? min_bytes : ParseByteSize(text.substr(separator + 2));
  if (!min_bytes.ok() || !max_bytes.ok() || *min_bytes == 0 || *min_bytes > *max_bytes ||
      *max_bytes > limit_bytes) {
    value.Fail(absl::StrCat("expected a size or an ascending range from 1B to ", limit_bytes / kGiB,
                            "GiB, such as \"1KiB..4MiB\": actual=\"", text, "\""));
    return {};
  }
  return {.min_bytes = *min_bytes,
          .max_bytes = *max_bytes,
          .weight = pair[1].AsNumber(kMinFactor, kMaxNumber)};
}

std::vector<SizeRange> ReadSizeRanges(const TomlValue& value,
                                      uint64_t limit_bytes = kMaxBlockBytes) {
  std::vector<SizeRange> ranges;
  for (const TomlValue& element : value.AsArray())
    ranges.push_back(ReadSizeRange(element, limit_bytes));
  if (ranges.empty()) value.Fail("expected at least one [size, weight]");
  return ranges;
}

RackKind ReadRackKind(const TomlTable& table) {
  RackKind kind;
  kind.count = ReadCount(table.Get("count"));
  kind.nodes_per_rack = ReadCount(table.Get("nodes_per_rack"));
  kind.node_rate = ReadLinkRate(table.Get("node_mbit_s"));
  kind.uplink_rate = ReadLinkRate(table.Get("uplink_mbit_s"));
  if (auto value = table.Find("link_share")) kind.link_share = value->AsShare();
  kind.disk_used_fraction = ReadNumber(table, "disk_used_fraction", 1, kind.disk_used_fraction);
  if (auto value = table.Find("disks_per_node"))
    kind.disks_per_node = ReadCount(*value, kMaxDisksPerNode);
  if (table.Find("disk_access_ms") || table.Find("disk_mbyte_s")) {
    kind.disk_access_s = table.Get("disk_access_ms").AsNumber(0, kMaxNumber) / std::milli::den;
    kind.disk_rate =
        table.Get("disk_mbyte_s").AsNumber(kMinMegabits, kMaxNumber) * kBytesPerMegabyte;
  }
  return kind;
}

// Reads the keys of [[racks]] that only a timeline has.
void ReadRackCapacity(const TomlTable& table, uint32_t min_first_day, RackKind& kind) {
  const TomlValue size = table.Get("disk_size");
  kind.disk_bytes = size.AsByteSize();
  if (kind.disk_bytes == 0 || kind.disk_bytes > kMaxDiskBytes) {
    size.Fail("expected a size from 1B to 1PiB");
  }
  if (auto value = table.Find("first_day")) kind.first_day = ReadCount(*value, kMaxDayCount);
  if (kind.first_day < min_first_day) table.Fail("expected [[racks]] in the order of first_day");
}

ScenarioTimeline ReadTimeline(const TomlTable& table) {
  ScenarioTimeline timeline;
  timeline.day_count = ReadCount(table.Get("days"), kMaxDayCount);
  if (auto value = table.Find("archived_size")) timeline.archived_bytes = value->AsByteSize();
  timeline.yearly_upload_growth = ReadNumber(table, "yearly_upload_growth", kMaxYearlyGrowth, 0);
  if (auto value = table.Find("deleted_fraction")) {
    const double fraction = value->AsShare();
    if (fraction == 1) value->Fail("expected a fraction below 1");
    const Duration period = table.Get("deleted_within").AsPositiveDuration();
    timeline.daily_delete_rate = -std::log1p(-fraction) * ToSeconds(24h) / ToSeconds(period);
  }
  timeline.yearly_disk_failure_rate = ReadNumber(table, "yearly_disk_failure_rate", 1, 0);
  if (auto days = table.Find("rack_loss_days")) {
    for (const TomlValue& day : days->AsArray()) {
      timeline.rack_loss_days.push_back(ReadCount(day, kMaxDayCount));
    }
  }
  if (auto value = table.Find("repair_share")) timeline.repair_share = value->AsShare();
  if (auto value = table.Find("compaction_threshold")) {
    timeline.compaction.threshold = value->AsShare();
  }
  if (auto value = table.Find("max_deleted_age")) {
    timeline.compaction.max_deleted_age = value->AsPositiveDuration();
  }
  if (auto value = table.Find("sample_stripes")) {
    timeline.sample_stripe_count =
        static_cast<uint32_t>(value->AsInteger(kMinSampleStripeCount, kMaxSampleStripeCount));
  }
  return timeline;
}

ScenarioData ReadData(const TomlTable& table) {
  ScenarioData data;
  data.cold_bytes = table.Get("cold_size").AsByteSize();
  if (auto value = table.Find("hot_size")) data.hot_bytes = value->AsByteSize();
  if (auto sizes = table.Find("object_sizes")) {
    data.object_sizes = ReadSizeRanges(*sizes, kMaxObjectBytes);
    if (auto value = table.Find("max_block_size")) {
      data.max_block_bytes = value->AsByteSize();
      if (data.max_block_bytes == 0 || data.max_block_bytes > kMaxBlockBytes)
        value->Fail("expected a size from 1B to 1GiB");
    }
    if (auto value = table.Find("block_sizes")) value->Fail("excludes object_sizes");
  } else {
    data.block_sizes = ReadSizeRanges(table.Get("block_sizes"));
  }
  if (auto value = table.Find("link_aware")) data.is_link_aware = value->AsBool();
  data.placement =
      table.Get("placement").AsChoice({"two-rack", "three-rack", "copyset", "any-node"});
  if (auto value = table.Find("copysets_per_node")) data.copysets_per_node = ReadCount(*value);
  data.node_skew = ReadNumber(table, "node_skew", kMaxZipfExponent, 0);
  data.rack_skew = ReadNumber(table, "rack_skew", kMaxZipfExponent, 0);
  if (auto value = table.Find("rack_skew_order")) {
    data.rack_skew_order = value->AsChoice({"random", "slow-first", "fast-first"});
  }
  return data;
}

ScenarioArchive ReadArchive(const TomlTable& table) {
  ScenarioArchive archive;
  if (auto value = table.Find("link_share")) archive.link_share = value->AsShare();
  if (auto value = table.Find("disk_share")) archive.disk_share = value->AsShare();
  if (auto value = table.Find("stripe_policy")) {
    archive.stripe_policy = value->AsChoice({"locality", "sequential", "random"});
  }
  if (auto value = table.Find("max_pieces_per_rack")) {
    archive.max_pieces_per_rack = ReadCount(*value, archive.max_pieces_per_rack);
  }
  if (auto value = table.Find("window")) archive.window = value->AsDuration();
  return archive;
}

ScenarioReads ReadReads(const TomlTable& table) {
  ScenarioReads reads;
  reads.rate = ReadNumber(table, "mbit_s", kMaxNumber, 0) * kBytesPerMegabit;
  if (auto value = table.Find("sizes")) reads.sizes = ReadSizeRanges(*value);
  reads.zipf = ReadNumber(table, "zipf", kMaxZipfExponent, 0);
  reads.cold_fraction = ReadNumber(table, "cold_fraction", 1, 0);
  for (const TomlTable& burst : table.GetTables("bursts")) {
    reads.bursts.push_back({.start = ReadSeconds(burst.Get("at_s")),
                            .duration = ReadSeconds(burst.Get("duration_s")),
                            .factor = burst.Get("factor").AsNumber(kMinFactor, kMaxNumber)});
  }
  return reads;
}

ScenarioWrites ReadWrites(const TomlTable& table) {
  return {.rate = ReadNumber(table, "mbit_s", kMaxNumber, 0) * kBytesPerMegabit,
          .deletes_per_second = ReadNumber(table, "deletes_per_s", kMaxNumber, 0),
          .overwrites_per_second = ReadNumber(table, "overwrites_per_s", kMaxNumber, 0)};
}

void ReadFaultTarget(const TomlValue& value, ScenarioFault& fault) {
  const std::string target = value.AsString();
  const size_t separator = target.find(':');
  const auto* type = std::ranges::find(kTargetTypeNames, target.substr(0, separator));
  if (separator == std::string::npos || type == kTargetTypeNames.end()) {
    value.Fail(absl::StrCat(
        "expected node:, rack:, disk:, meta: or archiver: and a name: actual=\"", target, "\""));
    return;
  }
  fault.target_type = static_cast<FaultTargetType>(type - kTargetTypeNames.begin());
  fault.target_name = target.substr(separator + 1);
  const bool is_on_core = fault.target_type == FaultTargetType::kMeta ||
                          fault.target_type == FaultTargetType::kArchiver;
  if (is_on_core && fault.target_name != "leader" && fault.target_name != "any") {
    value.Fail(absl::StrCat("expected leader or any: actual=\"", fault.target_name, "\""));
  }
  if ((fault.target_type == FaultTargetType::kDisk) != (fault.kind >= FaultKind::kDiskFail)) {
    value.Fail(
        "disk-fail, disk-hang and disk-slow need a disk: target, and no other kind takes one");
  }
}

ScenarioFault ReadFault(const TomlTable& table) {
  ScenarioFault fault;
  fault.start = ReadSeconds(table.Get("at_s"));
  const std::string kind =
      table.Get("kind").AsChoice({kFaultKindNames.begin(), kFaultKindNames.end()});
  if (const auto* name = std::ranges::find(kFaultKindNames, kind); name != kFaultKindNames.end()) {
    fault.kind = static_cast<FaultKind>(name - kFaultKindNames.begin());
  }
  ReadFaultTarget(table.Get("target"), fault);
  if (auto value = table.Find("count")) fault.count = ReadCount(*value);
  if (auto value = table.Find("duration_s")) fault.duration = ReadSeconds(*value);
  if (fault.kind == FaultKind::kSlowLink || fault.kind == FaultKind::kDiskSlow ||
      fault.kind == FaultKind::kThrottle) {
    fault.factor = table.Get("factor").AsNumber(kMinFactor, 1);
  }
  if (fault.kind == FaultKind::kPartition) {
    if (auto value = table.Find("one_way")) fault.is_one_way = value->AsBool();
  }
  return fault;
}

absl::StatusOr<Scenario> ReadScenario(const TomlTable& root) {
  Scenario scenario;
  scenario.name = root.Get("name").AsString();
  if (auto value = root.Find("seed")) {
    scenario.seed = static_cast<uint64_t>(value->AsInteger(0, std::numeric_limits<int64_t>::max()));
  }
  if (auto value = root.Find("timeline")) scenario.timeline = ReadTimeline(value->AsTable());
  for (const TomlTable& table : root.GetTables("racks")) {
    const uint32_t previous_day = scenario.racks.empty() ? 0 : scenario.racks.back().first_day;
    scenario.racks.push_back(ReadRackKind(table));
    if (scenario.timeline) ReadRackCapacity(table, previous_day, scenario.racks.back());
  }
  if (scenario.racks.empty()) root.Fail("expected at least one [[racks]] table");
  scenario.data = ReadData(root.GetTable("data"));
  scenario.archive = ReadArchive(root.GetTable("archive"));
  scenario.reads = ReadReads(root.GetTable("reads"));
  scenario.writes = ReadWrites(root.GetTable("writes"));
  for (const TomlTable& table : root.GetTables("faults")) {
    scenario.faults.push_back(ReadFault(table));
    if (scenario.timeline) table.Fail("excludes [timeline], which has its own failures");
  }
  if (scenario.timeline && !scenario.racks.empty() && scenario.racks.front().first_day > 0) {
    root.Fail("expected a first [[racks]] table without first_day");
  }
  if (scenario.timeline && scenario.data.cold_bytes == 0) root.Fail("expected a cold_size above 0");
  RETURN_IF_ERROR(root.Finish());
  return scenario;
}

}  // namespace

absl::StatusOr<Scenario> LoadScenario(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const TomlTable root, TomlTable::Load(path));
  return ReadScenario(root);
}

absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view source_name) {
  ASSIGN_OR_RETURN(const TomlTable root, TomlTable::Parse(text, source_name));
  return ReadScenario(root);
}

std::string_view GetFaultKindName(FaultKind kind) {
  return kFaultKindNames.at(static_cast<size_t>(kind));
}

}  // namespace stripeline
