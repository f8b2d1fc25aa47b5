#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "repair/compaction_policy.h"
#include "topology/topology.h"

namespace stripeline {

// One kind of rack. Rates are in bytes per second, for each direction.
struct RackKind {
  uint32_t count = 0;
  uint32_t nodes_per_rack = 0;
  double node_rate = 0;
  double uplink_rate = 0;
  std::optional<double> link_share;
  double disk_used_fraction = 0.5;
  uint32_t disks_per_node = 1;
  double disk_access_s = 0;
  double disk_rate = kUnlimitedRate;  // Of one disk.
  // These two are only for a timeline.
  uint64_t disk_bytes = 0;
  uint32_t first_day = 0;
};

// Sizes drawn log-uniformly from [min_bytes, max_bytes], chosen with `weight` by count.
struct SizeRange {
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
  double weight = 0;
};

struct ScenarioData {
  uint64_t cold_bytes = 0;
  uint64_t hot_bytes = 0;
  // One of the two lists is empty. Objects are packed into blocks of up to `max_block_bytes`.
  std::vector<SizeRange> block_sizes;
  std::vector<SizeRange> object_sizes;
  uint64_t max_block_bytes = 64 * kMiB;
  std::string placement;
  bool is_link_aware = false;
  uint32_t copysets_per_node = 4;
  double node_skew = 0;
  double rack_skew = 0;
  std::string rack_skew_order = "random";
};

struct ScenarioArchive {
  double link_share = kDefaultLinkShare;
  double disk_share = kDefaultDiskShare;
  std::string stripe_policy = "locality";
  uint32_t max_pieces_per_rack = 4;
  std::optional<Duration> window;
};

struct ReadBurst {
  Duration start{};
  Duration duration{};
  double factor = 1;
};

struct ScenarioReads {
  double rate = 0;  // Bytes per second over the whole cluster.
  std::vector<SizeRange> sizes;
  double zipf = 0;
  double cold_fraction = 0;
  std::vector<ReadBurst> bursts;
};

struct ScenarioWrites {
  double rate = 0;  // Bytes per second over the whole cluster.
  double deletes_per_second = 0;
  double overwrites_per_second = 0;
};

enum class FaultKind : uint8_t {
  kKill,
  kPause,
  kPartition,
  kWipe,
  kRollback,
  kCorrupt,
  kDiskFull,
  kSlowLink,
  kThrottle,
  kDiskFail,
  kDiskHang,
  kDiskSlow,
};

enum class FaultTargetType : uint8_t { kNode, kRack, kMeta, kArchiver, kDisk };

struct ScenarioFault {
  Duration start{};
  FaultKind kind = FaultKind::kKill;
  FaultTargetType target_type = FaultTargetType::kNode;
  std::string target_name;  // "any", "busiest", "leader", or the name of a node or rack.
  uint32_t count = 1;
  std::optional<Duration> duration;  // Absent for a permanent fault.
  double factor = 1;
  bool is_one_way = false;
};

// Many days, on each of which ScenarioData::cold_bytes are uploaded. See docs/sizing.md.
struct ScenarioTimeline {
  uint32_t day_count = 0;
  uint64_t archived_bytes = 0;  // At the start, without holes.
  double yearly_upload_growth = 0;
  // Each archived object is deleted after an exponentially distributed time with this rate.
  double daily_delete_rate = 0;
  double yearly_disk_failure_rate = 0;
  // On each of these days a rack is replaced with an empty one.
  std::vector<uint32_t> rack_loss_days;
  std::optional<double> repair_share;
  CompactionPolicy compaction;
  // About this many stripes stand for all that are archived.
  uint32_t sample_stripe_count = 40'000;
};

// A cluster with its data, customers and faults. The file format is in docs/lab.md.
struct Scenario {
  std::string name;
  uint64_t seed = 1;
  std::vector<RackKind> racks;
  std::optional<Topology> topology;  // In place of `racks`: an operator's cluster.
  ScenarioData data;
  ScenarioArchive archive;
  ScenarioReads reads;
  ScenarioWrites writes;
  std::vector<ScenarioFault> faults;
  std::optional<ScenarioTimeline> timeline;
};

// Both return InvalidArgument with the file, line and cause for an unknown key or a bad value.
absl::StatusOr<Scenario> LoadScenario(const std::filesystem::path& path);
absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view source_name);

// Returns the scenario of archiving `batch_bytes` of full blocks on the cluster of a topology file,
// with its placement and shares. Disks count only if the file declares their speed.
absl::StatusOr<Scenario> LoadTopologyScenario(const std::filesystem::path& path,
                                              uint64_t batch_bytes);

std::string_view GetFaultKindName(FaultKind kind);

}  // namespace stripeline
