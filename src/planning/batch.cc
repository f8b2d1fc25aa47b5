#include "planning/batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/random.h"
#include "planning/plan_flows.h"
#include "planning/plan_validator.h"
#include "planning/planner.h"
#include "planning/slow_rack_fill.h"
#include "planning/stripe_layout.h"
#include "planning/stripe_sample.h"
#include "pricing/price_solver.h"
#include "striping/refinement.h"

namespace stripeline {
namespace {

// The solver plans each stripe of a small batch this often, and a sample of a large one.
constexpr size_t kMaxPassCount = 16;
constexpr size_t kMinSampleSize = 8192;
constexpr size_t kSampleSizePerNode = 3;
// The first steps are planned at poor prices and are left out of the expected loads.
constexpr size_t kWarmUpDivisor = 4;
// One second of a stripe's peak costs as much as this many links with slack that are busy for that
// second. It decides between hops and feeds where node links are not scarce.
constexpr double kPeakWeightInFloorLinks = 8;
// Stripes whose durations are within a factor of 2^(1 / this) are ordered at random.
constexpr double kDurationClassesPerOctave = 2;

// Two core racks cost two crossings per stripe and one costs three. Above this mean, a batch is
// also grouped with one core rack, unless it is too large to be grouped twice.
constexpr double kMaxTwoCoreCrossings = 2.5;
constexpr size_t kMaxRegroupedBlockCount = 1'000'000;
// The local search delays the start, so it is skipped if the makespan is this near to its minimum.
constexpr double kMinRefinedMakespanRatio = 1.03;
// Solved makespans that differ by less than this do not predict which grouping ends first.
constexpr double kMaxOneCoreMakespanRatio = 0.9;

// A batch keeps a margin after the loss of a rack if that costs no more than the solver's error.
constexpr double kMaxMarginMakespanRatio = 1.03;
constexpr double kMaxMarginCrossingRatio = 1.03;
constexpr double kMaxMarginSlowedBlockCount = 0.04;
// Stripes that were not grouped for a margin get one by keeping their least read blocks in slow
// racks. With more of those in a stripe, slow uplinks limit its rebuild.
constexpr double kMaxAddedMarginSlowedBlockCount = 0.4;

StripingOptions ApplyStrategy(const BatchOptions& options) {
  StripingOptions striping = options.striping;
  if (options.keeps_rack_margin.value_or(false)) {
    striping.max_pieces_per_rack = std::min(striping.max_pieces_per_rack, kPreferredPiecesPerRack);
  }
  if (striping.policy != StripePolicy::kLocality || options.strategy == Strategy::kAuto) {
    return striping;
  }
  if (options.strategy == Strategy::kEar || options.strategy == Strategy::kCentralPriced) {
    striping.max_core_racks = 1;
    striping.recombines = false;
    striping.link_aware = UsesPrices(options.strategy);
  } else {
    striping.policy = StripePolicy::kSequential;
  }
  return striping;
}

// Estimates, from rack rates alone, which uplink a stripe needs longest and for how long.
class SourceEstimator {
 public:
  SourceEstimator(const Topology& topology, std::span<const double> link_rates,
                  std::span<const Block> blocks)
      : topology_(topology), link_rates_(link_rates), blocks_(blocks) {}

  // Sets the source rack if the stripe has none, and returns the duration.
  double AssignSource(StripeGroup& stripe) const {
    const StripeBlocks members = GatherBlocks(stripe, blocks_);
    const double max_length = std::ranges::max(members, {}, &Block::length).length;
    if (stripe.alternate_rack != kNoRack) {
      return 2 * max_length / std::max(GetRate(stripe.source_rack), GetRate(stripe.alternate_rack));
    }
    if (stripe.source_rack != kNoRack) return 3 * max_length / GetRate(stripe.source_rack);

    stripe.source_rack = ChooseSourceRack(members);
    double duration_s = 3 * max_length / GetRate(stripe.source_rack);
    for (const Block& block : members) {
      const RackId rack = FindFastestRack(block);
      if (rack != kNoRack && block.length / GetRate(rack) > duration_s) {
        duration_s = block.length / GetRate(rack);
        stripe.source_rack = rack;
      }
    }
    return duration_s;
  }

 private:
  double GetRate(RackId rack) const { return GetPricedRate(link_rates_, GetUplinkOut(rack)); }

  RackId FindFastestRack(const Block& block) const {
    RackId fastest = kNoRack;
    for (const NodeId holder : block.holders) {
      if (!IsLiveHolder(topology_, holder)) continue;
      const RackId rack = topology_.rack_of(holder);
      if (fastest == kNoRack || GetRate(rack) > GetRate(fastest)) fastest = rack;
    }
    return fastest;
  }

  // Returns the rack with the largest product of replica count and uplink rate.
  RackId ChooseSourceRack(const StripeBlocks& members) const {
    absl::InlinedVector<RackId, kStripeBlockCount * kReplicaCount> racks;
    RackId best_rack = 0;
    double max_score = 0;
    for (const Block& block : members) {
      for (const NodeId holder : block.holders) {
        if (!IsLiveHolder(topology_, holder)) continue;
        const RackId rack = racks.emplace_back(topology_.rack_of(holder));
        const double score = static_cast<double>(std::ranges::count(racks, rack)) * GetRate(rack);
        if (score > max_score) {
          max_score = score;
          best_rack = rack;
        }
      }
    }
    return best_rack;
  }

  const Topology& topology_;
  std::span<const double> link_rates_;
  std::span<const Block> blocks_;
};

// Gives every stripe a source rack, and puts the longest stripes first: those that only a slow
// uplink can send, then large ones. The batch then ends with stripes that fit anywhere.
void OrderStripes(const SourceEstimator& estimator, uint64_t seed,
                  std::vector<StripeGroup>& stripes) {
  SeededRandom random(seed);
  std::vector<std::pair<double, size_t>> keys(stripes.size());
  for (size_t index = 0; index < stripes.size(); ++index) {
    const double duration_s = estimator.AssignSource(stripes[index]);
    const double duration_class = std::floor(kDurationClassesPerOctave * std::log2(duration_s));
    keys[index] = {random.DrawFraction() - duration_class, index};
  }
  std::ranges::sort(keys);
  std::vector<StripeGroup> ordered;
  ordered.reserve(stripes.size());
  for (const auto& [key, index] : keys) ordered.push_back(stripes[index]);
  stripes = std::move(ordered);
}

int CountAvoidableSlowedBlocks(const Plan& plan, const StripeBlocks& members,
                               const Topology& topology) {
  int count = 0;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (IsSlowedBlock(plan, input, topology) &&
        !PrefersSpaceToSpeed(members[input], plan.kept[input].node, topology)) {
      ++count;
    }
  }
  return count;
}

double SumCrossRackBytes(const Topology& topology, const Batch& batch) {
  double bytes = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    bytes += batch.solution.link_bytes[GetUplinkOut(rack)];
  }
  return bytes;
}

// Returns whether `batch` has stripes with two core racks, but its plans mostly miss their saving.
bool HasIneffectiveSecondCores(const Topology& topology, std::span<const Block> blocks,
                               const Batch& batch) {
  const auto has_two_cores = [](const StripeGroup& stripe) {
    return stripe.alternate_rack != kNoRack;
  };
  if (std::ranges::none_of(batch.stripes, has_two_cores)) return false;
  double parity_length_sum = 0;
  for (const StripeGroup& stripe : batch.stripes) {
    parity_length_sum += std::ranges::max(GatherBlocks(stripe, blocks), {}, &Block::length).length;
  }
  return SumCrossRackBytes(topology, batch) > kMaxTwoCoreCrossings * parity_length_sum;
}

// Returns the time of two crossings for each stripe if all uplinks are busy.
double ComputeMinMakespan(const Topology& topology, std::span<const double> link_rates,
                          std::span<const Block> blocks) {
  double total_bytes = 0;
  for (const Block& block : blocks) total_bytes += block.length;
  double total_rate = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    total_rate += link_rates[GetUplinkOut(rack)];
  }
  return 2 * total_bytes / kStripeBlockCount / total_rate;
}

// Returns the mean of the links' times, weighted by their prices. BatchSolution::makespan_s, their
// maximum over a sample, is too noisy to compare two similar solutions.
double ComputeMeanMakespan(const Topology& topology, std::span<const double> link_rates,
                           const Batch& batch) {
  double bytes = 0;
  double rate = 0;
  for (const LinkId link : topology.links()) {
    if (const double price = batch.solution.prices[link]; price > 0) {
      bytes += price * batch.solution.link_bytes[link];
      rate += price * GetPricedRate(link_rates, link);
    }
  }
  return bytes / rate;
}

Batch SolveStriping(const Topology& topology, std::span<const double> link_rates,
                    std::span<const Block> blocks, const BatchOptions& options, Striping striping) {
  Batch batch{.stripes = std::move(striping.stripes),
              .skipped = std::move(striping.skipped),
              .keeps_rack_margin = options.keeps_rack_margin.value_or(false)};
  OrderStripes(SourceEstimator(topology, link_rates, blocks), options.striping.seed, batch.stripes);
  batch.solution = SolveBatch(topology, link_rates, blocks, batch.stripes, options);
  return batch;
}

absl::StatusOr<Batch> GroupAndSolve(const Topology& topology, std::span<const double> link_rates,
                                    std::span<const Block> blocks, const BatchOptions& options) {
  ASSIGN_OR_RETURN(Striping striping,
                   BuildStripes(topology, link_rates, blocks, ApplyStrategy(options)));
  return SolveStriping(topology, link_rates, blocks, options, std::move(striping));
}

bool IsMarginAffordable(const Topology& topology, std::span<const double> link_rates,
                        const Batch& safer, const Batch& denser, double max_slowed_block_count) {
  return ComputeMeanMakespan(topology, link_rates, safer) <=
             kMaxMarginMakespanRatio * ComputeMeanMakespan(topology, link_rates, denser) &&
         SumCrossRackBytes(topology, safer) <=
             kMaxMarginCrossingRatio * SumCrossRackBytes(topology, denser) &&
         safer.solution.slowed_block_count <=
             denser.solution.slowed_block_count + max_slowed_block_count;
}

struct MarginChoice {
  Batch batch;
  bool may_add_margin = false;  // `batch` has none, but AddRackMargin() can succeed.
};

// Returns the batch with a margin after the loss of a rack, unless the one without is better.
absl::StatusOr<MarginChoice> ChooseRackMargin(const Topology& topology,
                                              std::span<const double> link_rates,
                                              std::span<const Block> blocks, BatchOptions options) {
  const bool has_choice = !options.keeps_rack_margin && options.strategy == Strategy::kAuto &&
                          options.striping.max_pieces_per_rack > kPreferredPiecesPerRack &&
                          CheckClusterFitsStripe(topology, kPreferredPiecesPerRack).ok();
  if (has_choice) options.keeps_rack_margin = true;
  ASSIGN_OR_RETURN(Batch safer, GroupAndSolve(topology, link_rates, blocks, options));
  if (!has_choice ||
      (ComputeMeanMakespan(topology, link_rates, safer) <=
           kMaxMarginMakespanRatio * ComputeMinMakespan(topology, link_rates, blocks) &&
       safer.solution.slowed_block_count <= kMaxMarginSlowedBlockCount)) {
    return MarginChoice{.batch = std::move(safer)};
  }
  options.keeps_rack_margin = false;
  ASSIGN_OR_RETURN(Batch denser, GroupAndSolve(topology, link_rates, blocks, options));
  if (IsMarginAffordable(topology, link_rates, safer, denser, kMaxMarginSlowedBlockCount)) {
    return MarginChoice{.batch = std::move(safer)};
  }
  // The stripes of `denser` would slow no fewer blocks for a margin than those of `safer` do.
  const bool may_add_margin = safer.solution.slowed_block_count <=
                              denser.solution.slowed_block_count + kMaxAddedMarginSlowedBlockCount;
  return MarginChoice{.batch = std::move(denser), .may_add_margin = may_add_margin};
}

// Plans the same stripes with a margin, if that is affordable. A sparse batch cannot be grouped
// for one without losing second core racks. See journal/repair-layouts.md.
void AddRackMargin(const Topology& topology, std::span<const double> link_rates,
                   std::span<const Block> blocks, BatchOptions options, Batch& batch) {
  options.keeps_rack_margin = true;
  Batch safer{.solution = SolveBatch(topology, link_rates, blocks, batch.stripes, options)};
  if (!IsMarginAffordable(topology, link_rates, safer, batch, kMaxAddedMarginSlowedBlockCount)) {
    return;
  }
  batch.solution = std::move(safer.solution);
  batch.keeps_rack_margin = true;
}

}  // namespace

absl::StatusOr<Batch> PrepareBatch(const Topology& topology, std::span<const double> link_rates,
                                   std::span<const Block> blocks, BatchOptions options) {
  RETURN_IF_ERROR(CheckClusterFitsStripe(topology, options.striping.max_pieces_per_rack));
  options.striping.slow_piece_count = ComputeSlowPieceTarget(topology);
  ASSIGN_OR_RETURN(MarginChoice choice, ChooseRackMargin(topology, link_rates, blocks, options));
  Batch best = std::move(choice.batch);
  options.keeps_rack_margin = best.keeps_rack_margin;
  StripingOptions striping_options = ApplyStrategy(options);
  const auto try_striping = [&](Striping striping, double max_makespan_ratio) {
    Batch batch = SolveStriping(topology, link_rates, blocks, options, std::move(striping));
    if (batch.solution.makespan_s < max_makespan_ratio * best.solution.makespan_s)
      best = std::move(batch);
  };
  if (options.strategy == Strategy::kAuto && striping_options.policy == StripePolicy::kLocality &&
      best.solution.makespan_s >
          kMinRefinedMakespanRatio * ComputeMinMakespan(topology, link_rates, blocks)) {
    const LocalityInput input(topology, link_rates, blocks, striping_options);
    // The search knows neither node links, disks nor recombination, so the solver decides.
    if (auto stripes = RefineStripes(input, best.stripes)) {
      try_striping({.stripes = *std::move(stripes), .skipped = best.skipped}, 1);
    }
  }
  if (blocks.size() <= kMaxRegroupedBlockCount &&
      HasIneffectiveSecondCores(topology, blocks, best)) {
    striping_options.max_core_racks = 1;
    ASSIGN_OR_RETURN(Striping one_core,
                     BuildStripes(topology, link_rates, blocks, striping_options));
    try_striping(std::move(one_core), kMaxOneCoreMakespanRatio);
  }
  if (choice.may_add_margin) AddRackMargin(topology, link_rates, blocks, options, best);
  return best;
}

BatchSolution SolveBatch(const Topology& topology, std::span<const double> link_rates,
                         std::span<const Block> blocks, std::span<const StripeGroup> stripes,
                         const BatchOptions& options) {
  SeededRandom random(options.striping.seed);
  const std::vector<SampledStripe> steps =
      SampleStripes(stripes, link_rates,
                    std::min(kMaxPassCount * stripes.size(),
                             std::max(kMinSampleSize, kSampleSizePerNode * topology.node_count())));
  PriceSolver solver(topology, link_rates, steps.size());
  // A stripe's own duration is the batch's if it is alone, and matters less the more run beside it.
  BatchSolution solution{
      .peak_weight = std::max(1.0 / static_cast<double>(std::max<size_t>(stripes.size(), 1)),
                              kPeakWeightInFloorLinks * solver.GetFloorWeight()),
      .link_bytes = std::vector<double>(topology.link_id_limit())};
  PlanningContext context{.topology = &topology,
                          .prices = solver.prices(),
                          .peak_weight = solution.peak_weight,
                          .max_pieces_per_rack = options.striping.max_pieces_per_rack,
                          .keeps_rack_margin = options.keeps_rack_margin.value_or(false)};
  const size_t warm_up_count = steps.size() / kWarmUpDivisor;
  const double warm_up_factor =
      static_cast<double>(steps.size()) /
      static_cast<double>(std::max<size_t>(steps.size() - warm_up_count, 1));
  for (size_t step = 0; step < steps.size(); ++step) {
    context.makespan_s = solver.GetMakespanBound();
    const StripeBlocks members = GatherBlocks(stripes[steps[step].index], blocks);
    const absl::StatusOr<Plan> plan =
        PlanStripe(options.strategy, members, context, random.DrawBits());
    // A stripe that cannot be planned now adds no load. The scheduler reports it.
    const std::vector<LinkBytes> loads =
        plan.ok() ? ComputeLinkBytes(*plan, topology) : std::vector<LinkBytes>();
    solver.AddLoad(loads, steps[step].weight);
    if (step < warm_up_count || !plan.ok()) continue;
    solution.slowed_block_count += warm_up_factor * steps[step].weight *
                                   CountAvoidableSlowedBlocks(*plan, members, topology) /
                                   static_cast<double>(stripes.size());
    for (const LinkBytes& load : loads) {
      solution.link_bytes[load.link] +=
          warm_up_factor * steps[step].weight * static_cast<double>(load.bytes);
    }
  }
  solution.prices = solver.GetAveragePrices();
  for (const LinkId link : topology.links()) {
    solution.makespan_s =
        std::max(solution.makespan_s, solution.link_bytes[link] / GetPricedRate(link_rates, link));
  }
  return solution;
}

}  // namespace stripeline
