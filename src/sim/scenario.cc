#include "sim/scenario.h"

#include <algorithm>
#include <array>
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
SizeRange ReadSizeRange(const TomlValue& value) {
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
      *max_bytes > kMaxBlockBytes) {
    value.Fail(absl::StrCat("expected a size or an ascending range from 1B to 1GiB, such as ",
                            "\"1KiB..4MiB\": actual=\"", text, "\""));
    return {};
  }
  return {.min_bytes = *min_bytes,
          .max_bytes = *max_bytes,
          .weight = pair[1].AsNumber(kMinFactor, kMaxNumber)};
}

std::vector<SizeRange> ReadSizeRanges(const TomlValue& value) {
  std::vector<SizeRange> ranges;
  for (const TomlValue& element : value.AsArray()) ranges.push_back(ReadSizeRange(element));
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

ScenarioData ReadData(const TomlTable& table) {
  ScenarioData data;
  data.cold_bytes = table.Get("cold_size").AsByteSize();
  if (auto value = table.Find("hot_size")) data.hot_bytes = value->AsByteSize();
  if (auto sizes = table.Find("object_sizes")) {
    data.object_sizes = ReadSizeRanges(*sizes);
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
  for (const TomlTable& table : root.GetTables("racks")) {
    scenario.racks.push_back(ReadRackKind(table));
  }
  if (scenario.racks.empty()) root.Fail("expected at least one [[racks]] table");
  scenario.data = ReadData(root.GetTable("data"));
  scenario.archive = ReadArchive(root.GetTable("archive"));
  scenario.reads = ReadReads(root.GetTable("reads"));
  scenario.writes = ReadWrites(root.GetTable("writes"));
  for (const TomlTable& table : root.GetTables("faults")) {
    scenario.faults.push_back(ReadFault(table));
  }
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
