#include "sim/archival_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "sim/forecast.h"

namespace stripeline {
namespace {

constexpr int kUploadSampleSize = 2000;
// A night of this many blocks is cheap, and has too few stripes to stand for many others.
constexpr size_t kMaxSmallNightBlockCount = 500;
constexpr int kMaxSmallNightAgeDays = 5;
constexpr int kMaxSampleAgeDays = 120;
// A night runs again once a rack has gained this much fill, or lost half of its free space.
constexpr double kMaxFillChange = 0.15;
constexpr double kMinFillChange = 0.02;
constexpr size_t kLoadedSampleBlockCount = 10'000;
constexpr double kLoadedFillPerStep = 0.01;

}  // namespace

ArchivalModel::ArchivalModel(const Scenario& scenario, PlacementOptions placement,
                             EngineOptions engine, std::vector<BlockContents> contents,
                             SampledCluster& cluster)
    : scenario_(scenario),
      placement_(std::move(placement)),
      engine_(std::move(engine)),
      contents_(std::move(contents)),
      cluster_(cluster),
      random_(MixBits(scenario.seed)) {}

bool ArchivalModel::Upload(double bytes) {
  const Topology& topology = cluster_.topology();
  const ReplicaPlacer placer(topology, placement_);
  for (int index = 0; index < kUploadSampleSize; ++index) {
    const auto holders = placer.ChooseReplicas(random_.DrawBits(), 1);
    if (!holders.ok()) return false;
    for (const NodeId node : *holders) {
      const RackId rack = topology.rack_of(node);
      cluster_.AddReplicatedBytes(rack, bytes / kUploadSampleSize);
      if (cluster_.racks()[rack].GetFreeBytes() <= 0) cluster_.UpdateNodeStates();
    }
  }
  cluster_.UpdateNodeStates();
  return true;
}

bool ArchivalModel::IsSampleStale() const {
  const std::vector<RackSpace>& racks = cluster_.racks();
  if (admissions_.empty() || racks.size() != sampled_racks_.size() ||
      cluster_.day() - sampled_day_ >=
          (is_small_night_ ? kMaxSmallNightAgeDays : kMaxSampleAgeDays)) {
    return true;
  }
  for (RackId rack = 0; rack < racks.size(); ++rack) {
    const double fill = sampled_racks_[rack].GetFill();
    const double change = racks[rack].GetFill() - fill;
    if (change > std::clamp((1 - fill) / 2, kMinFillChange, kMaxFillChange) ||
        change < -kMaxFillChange) {
      return true;
    }
  }
  return false;
}

absl::Status ArchivalModel::SampleNight(double due_bytes) {
  if (is_small_night_)
    std::ranges::rotate(
        contents_, contents_.begin() + static_cast<ptrdiff_t>(random_.DrawIndex(contents_.size())));
  admissions_.clear();
  added_stripe_count_ = 0;
  sampled_racks_ = cluster_.racks();
  sampled_day_ = cluster_.day();
  ++modelled_night_count_;

  // The due blocks were placed while their racks had room for them.
  Workload workload{.topology = cluster_.topology()};
  for (NodeId node = 0; node < workload.topology.node_count(); ++node) {
    const RackSpace& rack = sampled_racks_[workload.topology.rack_of(node)];
    NodeState state = workload.topology.node_state(node);
    state.free_bytes =
        static_cast<uint64_t>(static_cast<double>(state.capacity_bytes) *
                              std::max(0.0, 1 - (rack.archived_bytes / rack.capacity_bytes)));
    workload.topology.SetNodeState(node, state);
  }
  const ReplicaPlacer placer(workload.topology, placement_);
  double sample_bytes = 0;
  for (const BlockContents& block : contents_) {
    if (sample_bytes >= due_bytes && workload.cold_blocks.size() >= kStripeBlockCount) break;
    const auto holders = placer.ChooseReplicas(random_.DrawBits(), block.length);
    if (!holders.ok()) return absl::OkStatus();
    workload.cold_blocks.push_back(
        {.length = block.length, .holders = *holders, .is_packed = block.is_packed});
    sample_bytes += block.length;
  }
  is_small_night_ = workload.cold_blocks.size() <= kMaxSmallNightBlockCount;
  EstimateCustomerLoad(scenario_, workload);
  customer_rates_ = workload.SumCustomerRates();

  due_bytes = std::max(due_bytes, sample_bytes);
  engine_.batch.striping.seed = random_.DrawBits();
  ASSIGN_OR_RETURN(const Forecast forecast,
                   ComputeForecast({.topology = cluster_.ScaleTopology(sample_bytes / due_bytes),
                                    .blocks = std::move(workload.cold_blocks),
                                    .batch_bytes = static_cast<uint64_t>(due_bytes),
                                    .engine = engine_,
                                    .customer_rates = customer_rates_,
                                    .window = scenario_.archive.window,
                                    .refines_shares = false,
                                    .commit_observer = [this](const Admission& admission) {
                                      admissions_.push_back(
                                          {.stripe = admission.stripe, .plan = admission.plan});
                                    }}));
  // The slowest stripes run first.
  random_.Shuffle(admissions_);
  const auto archived_bytes = static_cast<double>(forecast.archived_bytes);
  seconds_per_byte_ = ToSeconds(forecast.elapsed) / std::max(1.0, archived_bytes);
  archivable_fraction_ = archived_bytes / static_cast<double>(forecast.selected_bytes);
  return absl::OkStatus();
}

void ArchivalModel::AddStripes(double bytes, UplinkBudget* budget) {
  for (owed_bytes_ += bytes; owed_bytes_ > 0; ++added_stripe_count_) {
    const size_t index = added_stripe_count_ % admissions_.size();
    if (index == 0) object_seed_ = random_.DrawBits();
    const Admission& admission = admissions_[index];
    std::array<LiveObjects, kStripeBlockCount> objects;
    for (size_t input = 0; input < objects.size(); ++input) {
      const BlockContents& block = contents_[admission.stripe.blocks[input]];
      objects[input] = cluster_.CreateObjects(block.length, block.object_count,
                                              object_seed_ + block.object_index);
      objects[input].is_packed = block.is_packed;
      owed_bytes_ -= cluster_.scale() * block.length;
    }
    cluster_.AddStripe(admission.plan, objects);
    if (budget != nullptr)
      budget->Charge(cluster_.topology(), admission.plan, TrafficClass::kArchival);
  }
}

absl::StatusOr<ArchivalModel::Night> ArchivalModel::RunNight(double due_bytes,
                                                             UplinkBudget& budget) {
  if (IsSampleStale()) RETURN_IF_ERROR(SampleNight(due_bytes));
  if (admissions_.empty()) return Night{.is_window_met = false};
  Night night{.archived_bytes = archivable_fraction_ * due_bytes};
  night.required_s = seconds_per_byte_ * night.archived_bytes;
  const double window_s = ToSeconds(GetWindow(scenario_));
  night.is_window_met = night.required_s <= window_s;
  if (!night.is_window_met) night.archived_bytes *= window_s / night.required_s;
  cluster_.RemoveReplicatedBytes(kReplicaCount * night.archived_bytes);
  AddStripes(night.archived_bytes, &budget);
  cluster_.UpdateNodeStates();
  return night;
}

absl::StatusOr<bool> ArchivalModel::LoadArchivedBytes(double bytes) {
  const double step_bytes = kLoadedFillPerStep * cluster_.SumSpace().capacity_bytes;
  const auto night_bytes = static_cast<double>(scenario_.data.cold_bytes);
  const double max_sample_bytes = static_cast<double>(kLoadedSampleBlockCount) *
                                  std::ranges::max(contents_, {}, &BlockContents::length).length;
  for (; bytes > 0; bytes -= step_bytes) {
    if (IsSampleStale())
      RETURN_IF_ERROR(SampleNight(std::max(night_bytes, std::min(bytes, max_sample_bytes))));
    if (admissions_.empty() || cluster_.SumSpace().GetFreeBytes() <= 0) return false;
    AddStripes(std::min(bytes, step_bytes), nullptr);
    cluster_.UpdateNodeStates();
  }
  // The sample was then larger than a night, and its speed does not apply.
  if (night_bytes < max_sample_bytes) admissions_.clear();
  return true;
}

}  // namespace stripeline
