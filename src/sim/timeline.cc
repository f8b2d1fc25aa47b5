#include "sim/timeline.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "config/cluster_config.h"
#include "planning/plan_validator.h"
#include "pricing/link_prices.h"
#include "sim/archival_model.h"
#include "sim/compaction_model.h"
#include "sim/repair_model.h"

namespace stripeline {
namespace {

using nlohmann::json;

constexpr double kDaysPerYear = 365;
// With fewer blocks, a night groups worse than a full one. See journal/forecast-sampling.md.
constexpr size_t kMinNightBlockCount = 40'000;
constexpr size_t kNightBlocksPerSquaredRackCount = 12;
constexpr size_t kMaxNightBlockCount = 250'000;
// The summary's recent figures are means over the last days.
constexpr uint32_t kRecentDayDivisor = 6;
constexpr double kFullRackFill = 0.98;
constexpr double kArchivedFootprint = static_cast<double>(kStripePieceCount) / kStripeBlockCount;

double Divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

double GetGrowthFactor(const ScenarioTimeline& timeline, uint32_t day) {
  return std::pow(1 + timeline.yearly_upload_growth, day / kDaysPerYear);
}

std::vector<BlockContents> SampleNightContents(const Scenario& scenario) {
  size_t rack_count = 0;
  for (const RackKind& kind : scenario.racks) rack_count += kind.count;
  const ScenarioData& data = scenario.data;
  const uint64_t stored_bytes =
      scenario.timeline->archived_bytes + data.hot_bytes + data.cold_bytes;
  SeededRandom random(scenario.seed);
  return SampleBlockContents(data,
                             std::clamp(kNightBlocksPerSquaredRackCount * rack_count * rack_count,
                                        kMinNightBlockCount, kMaxNightBlockCount),
                             stored_bytes, stored_bytes, random);
}

// Returns how many real stripes each one of the sample stands for.
double ChooseScale(const Scenario& scenario, std::span<const BlockContents> contents) {
  const ScenarioTimeline& timeline = *scenario.timeline;
  double sample_bytes = 0;
  for (const BlockContents& block : contents) sample_bytes += block.length;
  double capacity_bytes = 0;
  for (const RackKind& kind : scenario.racks) {
    capacity_bytes += static_cast<double>(kind.disk_bytes) * kind.disks_per_node *
                      kind.nodes_per_rack * kind.count;
  }
  auto live_bytes = static_cast<double>(timeline.archived_bytes);
  double total_bytes = live_bytes;
  for (uint32_t day = 1; day <= timeline.day_count; ++day) {
    if (kArchivedFootprint * live_bytes > capacity_bytes) break;
    const double bytes =
        static_cast<double>(scenario.data.cold_bytes) * GetGrowthFactor(timeline, day);
    live_bytes = (live_bytes * std::exp(-timeline.daily_delete_rate)) + bytes;
    total_bytes += bytes;
  }
  const double stripe_bytes =
      kStripeBlockCount * sample_bytes / static_cast<double>(contents.size());
  return std::max(1.0, total_bytes / stripe_bytes / timeline.sample_stripe_count);
}

RepairShares::Options GetMaintenanceShares(const ScenarioTimeline& timeline) {
  const ClusterConfig defaults;
  return {.base_share = timeline.repair_share.value_or(defaults.repair_share),
          .urgent_share = timeline.repair_share.value_or(defaults.urgent_repair_share),
          .headroom_fraction = LedgerOptions().headroom_fraction};
}

class Timeline {
 public:
  Timeline(const Scenario& scenario, PlacementOptions placement, EngineOptions engine,
           std::vector<BlockContents> contents)
      : scenario_(scenario),
        timeline_(*scenario.timeline),
        cluster_(ChooseScale(scenario, contents), timeline_.daily_delete_rate, scenario.seed + 1),
        budget_(GetMaintenanceShares(timeline_), cluster_.scale()),
        archival_(scenario, std::move(placement), std::move(engine), std::move(contents), cluster_),
        repair_(cluster_, budget_, scenario.seed + 2),
        compaction_(timeline_.compaction, cluster_, budget_, scenario.seed + 3) {}

  absl::StatusOr<json> Run() {
    RETURN_IF_ERROR(AddRacks(0));
    RETURN_IF_ERROR(CheckClusterFitsStripe(cluster_.topology(), max_pieces_per_rack()));
    ASSIGN_OR_RETURN(const bool is_loaded, LoadInitialData());
    if (!is_loaded) {
      return absl::InvalidArgumentError(
          absl::StrCat("hot_size and archived_size do not fit on the disks: capacity=",
                       FormatByteSize(cluster_.SumSpace().capacity_bytes)));
    }
    for (uint32_t day = 1; day <= timeline_.day_count && !full_day_; ++day) {
      RETURN_IF_ERROR(RunDay(day));
    }
    return MakeReport();
  }

 private:
  int max_pieces_per_rack() const {
    return static_cast<int>(scenario_.archive.max_pieces_per_rack);
  }

  // Returns false if it does not fit.
  absl::StatusOr<bool> LoadInitialData() {
    const auto hot_bytes = static_cast<double>(scenario_.data.hot_bytes);
    const auto archived_bytes = static_cast<double>(timeline_.archived_bytes);
    if ((kReplicaCount * hot_bytes) + (kArchivedFootprint * archived_bytes) >
            cluster_.SumSpace().capacity_bytes ||
        !archival_.Upload(hot_bytes)) {
      return false;
    }
    return archival_.LoadArchivedBytes(archived_bytes);
  }

  absl::Status AddRacks(uint32_t day) {
    if (std::ranges::count(scenario_.racks, day, &RackKind::first_day) == 0)
      return absl::OkStatus();
    Scenario present = scenario_;
    std::erase_if(present.racks, [&](const RackKind& kind) { return kind.first_day > day; });
    std::vector<double> capacities;
    for (const RackKind& kind : present.racks) {
      capacities.insert(
          capacities.end(), kind.count,
          static_cast<double>(kind.disk_bytes) * kind.disks_per_node * kind.nodes_per_rack);
    }
    ASSIGN_OR_RETURN(Topology topology, BuildScenarioTopology(present));
    prices_ = ComputeIdlePrices(topology, topology.GetLinkCaps());
    cluster_.SetTopology(std::move(topology), capacities);
    return absl::OkStatus();
  }

  absl::Status RunDay(uint32_t day) {
    RETURN_IF_ERROR(AddRacks(day));
    const TrafficBytes earlier_traffic = budget_.traffic();
    const double earlier_rewritten_bytes = compaction_.rewritten_bytes();
    json entry = {{"day", day}, {"deleted_bytes", cluster_.AdvanceDay()}};
    cluster_.UpdateNodeStates();
    const double growth = GetGrowthFactor(timeline_, day);
    const double uploaded_bytes = growth * static_cast<double>(scenario_.data.cold_bytes);
    if (!archival_.Upload(uploaded_bytes)) {
      full_day_ = day;
      return absl::OkStatus();
    }
    budget_.AddUploads(kReplicaCount * uploaded_bytes);
    entry["free_bytes_before_night"] = cluster_.SumSpace().GetFreeBytes();

    const double due_bytes = (cluster_.SumSpace().replicated_bytes / kReplicaCount) -
                             (growth * static_cast<double>(scenario_.data.hot_bytes));
    ASSIGN_OR_RETURN(const ArchivalModel::Night night,
                     archival_.RunNight(std::max(0.0, due_bytes), budget_));
    RunMaintenance(day, night.required_s);
    const std::optional<LinkId> bottleneck = budget_.FindBottleneck(cluster_.topology());

    entry.update(
        {{"uploaded_bytes", uploaded_bytes},
         {"night_s", night.required_s},
         {"window_met", night.is_window_met},
         {"rewritten_bytes", compaction_.rewritten_bytes() - earlier_rewritten_bytes},
         {"maintenance_bottleneck",
          bottleneck ? json(cluster_.topology().GetLinkName(*bottleneck)) : json()},
         {"degraded_stripes",
          std::round(cluster_.scale() * static_cast<double>(repair_.degraded_stripe_count()))}});
    for (size_t index = 0; index < kTrafficClassNames.size(); ++index) {
      entry["cross_rack_bytes"][kTrafficClassNames.at(index)] =
          budget_.traffic().at(index) - earlier_traffic.at(index);
    }
    AddSpaceFields(entry);
    days_.push_back(std::move(entry));
    return absl::OkStatus();
  }

  void RunMaintenance(uint32_t day, double night_s) {
    const Topology& topology = cluster_.topology();
    std::vector<double> customer_rates = archival_.customer_rates();
    customer_rates.resize(topology.link_id_limit());
    budget_.StartDay(topology, customer_rates, std::min(night_s, ToSeconds(GetWindow(scenario_))));
    repair_.LoseRandomPieces(timeline_.yearly_disk_failure_rate / kDaysPerYear);
    for (const uint32_t loss_day : timeline_.rack_loss_days) {
      if (loss_day == day) repair_.LoseRandomRack();
    }
    const PlanningContext context{
        .topology = &topology, .prices = prices_, .max_pieces_per_rack = max_pieces_per_rack()};
    repair_.Repair(context);
    compaction_.Compact(context);
    repair_.Rebalance(context);
  }

  void AddSpaceFields(json& entry) const {
    const RackSpace space = cluster_.SumSpace();
    const double archived_bytes = cluster_.SumLiveArchivedBytes();
    const double live_bytes = archived_bytes + (space.replicated_bytes / kReplicaCount);
    const double used_bytes = space.archived_bytes + space.replicated_bytes;
    std::vector<double> fills;
    for (const RackSpace& rack : cluster_.racks())
      fills.push_back(std::round(1e4 * rack.GetFill()) / 1e4);
    entry.update(
        {{"live_bytes", live_bytes},
         {"used_bytes", used_bytes},
         {"fill", space.GetFill()},
         {"rack_fills", fills},
         {"stripes", std::round(cluster_.scale() * static_cast<double>(cluster_.stripes().size()))},
         {"footprint", Divide(used_bytes, live_bytes)},
         {"archived_footprint", Divide(space.archived_bytes, archived_bytes)}});
  }

  // Returns the day on which the recent growth would fill the cluster, or null.
  json ProjectFullDay(size_t recent_count) const {
    if (full_day_ || days_.size() <= recent_count) return nullptr;
    const json& last = days_.back();
    const double growth = (last["used_bytes"].get<double>() -
                           days_[days_.size() - 1 - recent_count]["used_bytes"].get<double>()) /
                          static_cast<double>(recent_count);
    if (growth <= 0) return nullptr;
    return std::llround(last["day"].get<double>() +
                        std::ceil(last["free_bytes_before_night"].get<double>() / growth));
  }

  // Returns the day on which the first rack is full, or would be at its recent growth, or null.
  json FindFirstFullRackDay(size_t recent_count) const {
    const auto get_fills = [](const json& day) {
      return day["rack_fills"].get<std::vector<double>>();
    };
    for (const json& day : days_) {
      if (std::ranges::max(get_fills(day)) >= kFullRackFill) return day["day"];
    }
    if (full_day_) return *full_day_;
    if (days_.size() <= recent_count) return nullptr;
    const std::vector<double> fills = get_fills(days_.back());
    const std::vector<double> earlier_fills = get_fills(days_[days_.size() - 1 - recent_count]);
    double day_count = INFINITY;
    for (size_t rack = 0; rack < earlier_fills.size(); ++rack) {
      const double growth = (fills[rack] - earlier_fills[rack]) / static_cast<double>(recent_count);
      if (growth > 0) day_count = std::min(day_count, (kFullRackFill - fills[rack]) / growth);
    }
    if (std::isinf(day_count)) return nullptr;
    return days_.size() + std::llround(std::ceil(day_count));
  }

  json MakeReport() {
    const size_t recent_count = (days_.size() + kRecentDayDivisor - 1) / kRecentDayDivisor;
    const auto sum = [&](size_t count, const char* path) {
      const json::json_pointer pointer(path);
      double total = 0;
      for (const json& day : std::span(days_).last(count)) total += day[pointer].get<double>();
      return total;
    };
    const auto get_cost = [&](size_t count) {
      return Divide(sum(count, "/cross_rack_bytes/compaction"), sum(count, "/deleted_bytes"));
    };
    json traffic;
    for (size_t index = 0; index < kTrafficClassNames.size(); ++index) {
      traffic[kTrafficClassNames.at(index)] = budget_.traffic().at(index);
    }
    json rack_kinds = json::array();
    for (const RackKind& kind : scenario_.racks) {
      rack_kinds.push_back({{"count", kind.count}, {"uplink_bytes_per_s", kind.uplink_rate}});
    }
    return {
        {"scenario", scenario_.name},
        {"seed", scenario_.seed},
        {"scale", cluster_.scale()},
        {"modelled_nights", archival_.modelled_night_count()},
        {"rack_kinds", rack_kinds},
        {"full_day", full_day_ ? json(*full_day_) : json()},
        {"projected_full_day", ProjectFullDay(recent_count)},
        {"first_full_rack_day", FindFirstFullRackDay(recent_count)},
        {"missed_windows",
         std::ranges::count_if(days_, [](const json& day) { return day["window_met"] == false; })},
        {"cross_rack_bytes", traffic},
        {"crossings_per_deleted_byte", get_cost(days_.size())},
        {"recent_days", recent_count},
        {"recent_crossings_per_deleted_byte", get_cost(recent_count)},
        {"recent_archived_footprint",
         Divide(sum(recent_count, "/archived_footprint"), static_cast<double>(recent_count))},
        {"days", days_}};
  }

  const Scenario& scenario_;
  const ScenarioTimeline& timeline_;
  SampledCluster cluster_;
  UplinkBudget budget_;
  ArchivalModel archival_;
  RepairModel repair_;
  CompactionModel compaction_;
  LinkPrices prices_;
  std::vector<json> days_;
  std::optional<uint32_t> full_day_;
};

}  // namespace

absl::StatusOr<json> SimulateTimeline(const Scenario& scenario, Strategy strategy) {
  ASSIGN_OR_RETURN(PlacementOptions placement, GetPlacementOptions(scenario));
  ASSIGN_OR_RETURN(EngineOptions engine, GetEngineOptions(scenario, strategy));
  return Timeline(scenario, std::move(placement), std::move(engine), SampleNightContents(scenario))
      .Run();
}

}  // namespace stripeline
