#include "sim/scenario_events.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>

#include "placement/random.h"
#include "sim/disk_faults.h"

namespace stripeline {
namespace {

// Returns the NodeIds or RackIds that `fault` hits now.
std::vector<uint32_t> ChooseTargets(const ScenarioFault& fault, const FlowModel& model,
                                    uint64_t seed) {
  const Topology& topology = model.topology();
  const bool is_rack = fault.target_type == FaultTargetType::kRack;
  std::vector<uint32_t> targets;
  if (fault.target_name == "any") {
    targets.resize(is_rack ? topology.rack_count() : topology.node_count());
    std::iota(targets.begin(), targets.end(), 0);
    SeededRandom(seed).Shuffle(targets);
  } else if (fault.target_name == "busiest" && !is_rack) {
    targets = model.ListNodesByLoad();
  } else if (const auto id = is_rack ? topology.FindRack(fault.target_name)
                                     : topology.FindNode(fault.target_name)) {
    targets.push_back(*id);
  }
  targets.resize(std::min<size_t>(targets.size(), fault.count));
  return targets;
}

std::vector<NodeId> ListTargetNodes(const ScenarioFault& fault, uint32_t target,
                                    const FlowModel& model) {
  return fault.target_type == FaultTargetType::kRack ? model.topology().nodes_in_rack(target)
                                                     : std::vector{target};
}

// Applies `fault` to one node or rack, or undoes it.
void SetFaultActive(const ScenarioFault& fault, uint32_t target, bool is_active, FlowModel& model) {
  const bool is_rack = fault.target_type == FaultTargetType::kRack;
  if (fault.kind == FaultKind::kSlowLink) {
    const LinkId link = is_rack ? GetUplinkOut(target) : GetNodeOutLink(target);
    model.SetLinkSlowdown(link, is_active ? fault.factor : 1);
    model.SetLinkSlowdown(GetReverseLink(link), is_active ? fault.factor : 1);
    return;
  }
  // Corruption costs an attempt or two, which the model ignores.
  if (fault.kind == FaultKind::kCorrupt) return;
  for (const NodeId node : ListTargetNodes(fault, target, model)) {
    if (fault.kind == FaultKind::kDiskFull) {
      model.SetDiskFull(node, is_active);
    } else if (fault.kind == FaultKind::kThrottle) {
      model.SetNodeSpeed(node, is_active ? fault.factor : 1);
    } else {
      model.SetNodeReachable(node, !is_active);
    }
  }
}

FiredFault FireFault(const Scenario& scenario, const ScenarioFault& fault, uint64_t seed,
                     FlowModel& model) {
  FiredFault fired = {.time = fault.start, .kind = fault.kind};
  if (fault.target_type == FaultTargetType::kArchiver) {
    model.FailOverArchiver();
    fired.targets = {"archiver:" + fault.target_name};
    return fired;
  }
  if (fault.target_type == FaultTargetType::kMeta) {
    model.FailOverMeta();
    fired.targets = {"meta:" + fault.target_name};
    return fired;
  }
  for (const uint32_t target : ChooseTargets(fault, model, seed)) {
    fired.targets.push_back(fault.target_type == FaultTargetType::kRack
                                ? model.topology().rack(target).name
                                : model.topology().node(target).name);
    if (IsPermanentLoss(fault)) {
      std::ranges::copy(ListTargetNodes(fault, target, model),
                        std::back_inserter(fired.lost_nodes));
    }
    std::function<void()> undo = [&fault, target, &model] {
      SetFaultActive(fault, target, false, model);
    };
    if (fault.target_type == FaultTargetType::kDisk) {
      undo = StartDiskFault(scenario, fault, target, model);
    } else {
      SetFaultActive(fault, target, true, model);
    }
    if (fault.duration) model.Schedule(fault.start + *fault.duration, std::move(undo));
  }
  return fired;
}

std::vector<double> ComputeCustomerRates(const ScenarioReads& reads, Duration time,
                                         const std::vector<double>& read_rates,
                                         std::vector<double> rates) {
  double factor = 1;
  for (const ReadBurst& burst : reads.bursts) {
    if (time >= burst.start && time < burst.start + burst.duration) factor *= burst.factor;
  }
  for (size_t link = 0; link < rates.size(); ++link) rates[link] += factor * read_rates[link];
  return rates;
}

// Returns the mean size of a read, weighted by bytes.
double GetReadBytes(const ScenarioReads& reads) {
  double bytes = 0;
  double squared_bytes = 0;
  for (const SizeRange& range : reads.sizes) {
    const double size =
        std::sqrt(static_cast<double>(range.min_bytes) * static_cast<double>(range.max_bytes));
    bytes += range.weight * size;
    squared_bytes += range.weight * size * size;
  }
  return bytes > 0 ? squared_bytes / bytes : 0;
}

// Deletes random blocks with Poisson arrivals, at most `remaining_count` of them.
void ScheduleNextDelete(double rate, size_t remaining_count, SeededRandom random,
                        FlowModel& model) {
  if (rate <= 0 || remaining_count == 0) return;
  const Duration delay = FromSeconds(-std::log(1 - random.DrawFraction()) / rate);
  model.Schedule(model.now() + delay, [=, &model]() mutable {
    model.DeleteBlock(static_cast<BlockIndex>(random.DrawIndex(model.block_count())));
    ScheduleNextDelete(rate, remaining_count - 1, random, model);
  });
}

}  // namespace

absl::Status ScheduleScenarioEvents(const Scenario& scenario, const std::vector<double>& read_rates,
                                    const std::vector<double>& write_rates, FlowModel& model,
                                    std::vector<FiredFault>& fired_faults) {
  SeededRandom random(scenario.seed);
  for (const ScenarioFault& fault : scenario.faults) {
    const uint64_t seed = random.DrawBits();
    const bool is_in_rack = fault.target_type != FaultTargetType::kMeta &&
                            fault.target_type != FaultTargetType::kArchiver;
    if (is_in_rack && ChooseTargets(fault, model, seed).empty()) {
      return absl::InvalidArgumentError(
          absl::StrCat("a fault names an unknown node or rack: target=", fault.target_name));
    }
    model.Schedule(fault.start, [&scenario, &fault, seed, &model, &fired_faults] {
      fired_faults.push_back(FireFault(scenario, fault, seed, model));
    });
  }
  const auto schedule_load_change = [&](Duration time) {
    model.Schedule(time, [&, time] {
      model.SetCustomerRates(ComputeCustomerRates(scenario.reads, time, read_rates, write_rates),
                             GetReadBytes(scenario.reads));
    });
  };
  schedule_load_change({});
  for (const ReadBurst& burst : scenario.reads.bursts) {
    schedule_load_change(burst.start);
    schedule_load_change(burst.start + burst.duration);
  }
  ScheduleNextDelete(scenario.writes.deletes_per_second + scenario.writes.overwrites_per_second,
                     model.block_count(), random, model);
  return absl::OkStatus();
}

bool IsPermanentLoss(const ScenarioFault& fault) {
  return fault.kind == FaultKind::kKill && !fault.duration &&
         (fault.target_type == FaultTargetType::kNode ||
          fault.target_type == FaultTargetType::kRack);
}

void FireRemainingLosses(const Scenario& scenario, FlowModel& model,
                         std::vector<FiredFault>& fired_faults) {
  SeededRandom random(scenario.seed);
  for (const ScenarioFault& fault : scenario.faults) {
    const uint64_t seed = random.DrawBits();
    if (IsPermanentLoss(fault) && fault.start > model.now()) {
      fired_faults.push_back(FireFault(scenario, fault, seed, model));
    }
  }
}

}  // namespace stripeline
