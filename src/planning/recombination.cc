#include "planning/recombination.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "planning/chain_builder.h"
#include "striping/recombination_grouping.h"

namespace stripeline {
namespace {

// The source rack stores row 0 and sends rows 1 and 2. The relay derives row 3.
constexpr RowMask kSourceRows = 0b0111;
constexpr RowMask kRelayRows = 0b1110;
constexpr size_t kSentRowCount = 2;
constexpr size_t kRelayRowCount = 3;
// Bound the search: the racks that hold most blocks, and random racks for the relay.
constexpr size_t kMaxPartnerCandidateCount = 5;
constexpr size_t kRelaySampleCount = 16;
// A prime, so that the sample visits every rack before it repeats one.
constexpr size_t kRelaySampleStride = 1'000'003;

// The inputs with which each row's parity rack corrects it. The masks are disjoint and leave out
// exactly two inputs.
using SharedInputs = std::array<InputMask, kStripeParityCount>;

struct RecombinedCoefficients {
  InputMatrix source{};
  RowMatrix relay = kIdentityMatrix;
  InputMatrix corrections{};
};

// Finds weights for which the sum of parity rows 1 to 3 is zero on the two unshared inputs. On each
// other input, the row whose rack holds it is altered so that the sum is zero there too. The
// altered rows are then linearly dependent. No weight is zero, because each is a minor of a Cauchy
// matrix.
RecombinedCoefficients SolveCoefficients(const InputMatrix& parities, const SharedInputs& shared) {
  const uint32_t unshared = kAllInputs & ~(shared[1] | shared[2] | shared[3]);
  const size_t left = std::countr_zero(unshared);
  const size_t right = std::bit_width(unshared) - 1;
  const auto get_minor = [&](size_t top, size_t bottom) -> uint8_t {
    return MultiplyCoefficients(parities[top][left], parities[bottom][right]) ^
           MultiplyCoefficients(parities[top][right], parities[bottom][left]);
  };
  const std::array<uint8_t, kStripeParityCount> weights = {0, get_minor(2, 3), get_minor(1, 3),
                                                           get_minor(1, 2)};
  CoefficientRow sum{};
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    AddScaledRow(weights[row], parities[row], sum);
  }
  RecombinedCoefficients result{.source = parities};
  result.relay[3] = {0, DivideCoefficients(weights[1], weights[3]),
                     DivideCoefficients(weights[2], weights[3]), 0};
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    for (uint32_t mask = shared[row]; mask != 0; mask &= mask - 1) {
      const size_t input = std::countr_zero(mask);
      result.corrections[row][input] = DivideCoefficients(sum[input], weights[row]);
      result.source[row][input] ^= result.corrections[row][input];
    }
  }
  return result;
}

using Partners = absl::InlinedVector<const EncoderCandidate*, kMaxHolderCount>;

// The racks that correct rows 1 and up. The relay delivers the remaining rows itself.
struct RackChoice {
  Partners partners;
  RackId relay_rack = kNoRack;
  double price = 0;  // Of the crossings, for each byte of a row.
};

double GetInPrice(const StripeProblem& problem, RackId rack) {
  return problem.costs().GetPriceWithPeak(GetUplinkIn(rack));
}

double GetOutPrice(const StripeProblem& problem, RackId rack) {
  return problem.costs().GetPriceWithPeak(GetUplinkOut(rack));
}

RackId SampleRelayRack(StripeProblem& problem, RackId source) {
  const size_t rack_count = problem.topology().rack_count();
  RackId best_rack = kNoRack;
  double best_price = kUnlimitedRate;
  const size_t offset = problem.random().DrawIndex(rack_count);
  size_t sample_count = 0;
  for (size_t index = 0; index < rack_count && sample_count < kRelaySampleCount; ++index) {
    const auto rack = static_cast<RackId>((offset + (index * kRelaySampleStride)) % rack_count);
    if (rack == source || !problem.CanStoreParity(rack)) continue;
    ++sample_count;
    const double price = GetInPrice(problem, rack) + GetOutPrice(problem, rack);
    if (price < best_price) {
      best_price = price;
      best_rack = rack;
    }
  }
  return best_rack;
}

double ComputeCrossingPrice(const StripeProblem& problem, RackId source, const RackChoice& choice) {
  const double relay_price = GetOutPrice(problem, choice.relay_rack);
  double price =
      kSentRowCount * (GetOutPrice(problem, source) + GetInPrice(problem, choice.relay_rack));
  bool is_relay_rack_free = true;
  for (const EncoderCandidate* partner : choice.partners) {
    if (partner->encoder->rack == choice.relay_rack) {
      is_relay_rack_free = false;
    } else {
      price += relay_price + GetInPrice(problem, partner->encoder->rack);
    }
  }
  for (size_t row = choice.partners.size() + (is_relay_rack_free ? 1 : 0); row < kRelayRowCount;
       ++row) {
    price += relay_price + problem.destinations().GetTypicalPrice();
  }
  return price;
}

// Returns a choice without partners if none is cheaper than three parities from `source`.
RackChoice ChooseRacks(StripeProblem& problem, const EncoderCandidates& candidates, RackId source) {
  Partners ranked;
  for (const EncoderCandidate& candidate : candidates) {
    if (candidate.encoder->rack != source && candidate.can_store_parity)
      ranked.push_back(&candidate);
  }
  std::ranges::sort(ranked, std::greater(),
                    [](const EncoderCandidate* rack) { return std::popcount(rack->rack_inputs); });
  ranked.resize(std::min(ranked.size(), kMaxPartnerCandidateCount));

  RackChoice best{.price = kRelayRowCount * (GetOutPrice(problem, source) +
                                             problem.destinations().GetTypicalPrice())};
  std::optional<RackId> sampled_rack;
  for (uint32_t subset = 1; subset < 1U << ranked.size(); ++subset) {
    RackChoice choice;
    InputMask shared = 0;
    for (uint32_t mask = subset; mask != 0; mask &= mask - 1) {
      shared |= choice.partners.emplace_back(ranked[std::countr_zero(mask)])->rack_inputs;
    }
    if (choice.partners.size() > kRelayRowCount ||
        std::cmp_less(std::popcount(shared), kRecombinedSharedCount)) {
      continue;
    }
    const auto try_relay_rack = [&](RackId rack) {
      if (rack == kNoRack) return;
      choice.relay_rack = rack;
      choice.price = ComputeCrossingPrice(problem, source, choice);
      if (choice.price < best.price) best = choice;
    };
    if (!sampled_rack) sampled_rack = SampleRelayRack(problem, source);
    try_relay_rack(*sampled_rack);
    for (const EncoderCandidate* partner : choice.partners) try_relay_rack(partner->encoder->rack);
  }
  return best;
}

// Gives the partners one input in turn, until two inputs are left.
SharedInputs AssignSharedInputs(const Partners& partners) {
  SharedInputs shared{};
  uint32_t assigned = 0;
  for (size_t turn = 0; std::cmp_less(std::popcount(assigned), kRecombinedSharedCount); ++turn) {
    const size_t index = turn % partners.size();
    const uint32_t available = partners[index]->rack_inputs & ~assigned;
    shared[1 + index] |= available & -available;
    assigned |= shared[1 + index];
  }
  return shared;
}

}  // namespace

std::optional<Plan> BuildRecombinedSteps(StripeProblem& problem,
                                         const EncoderCandidates& candidates,
                                         const EncoderCandidate& source) {
  const RackChoice choice = ChooseRacks(problem, candidates, source.encoder->rack);
  if (choice.partners.empty()) return std::nullopt;
  const SharedInputs shared = AssignSharedInputs(choice.partners);

  absl::InlinedVector<Chain, kRelayRowCount> corrections;
  PieceOccupancy receivers(problem.topology());
  RowMask complete_rows = kRelayRows;
  for (size_t row = 1; row < kStripeParityCount; ++row) {
    if (shared[row] == 0) continue;
    ChainRequest request = MakeRackRequest(problem, *choice.partners[row - 1]->encoder, 1U << row);
    request.inputs = shared[row];
    corrections.push_back(BuildChain(problem, request).chain);
    receivers.AddPiece(corrections.back().hops.back().node, false);
    complete_rows &= ~request.rows;
  }
  const auto relays =
      problem.destinations().ListNodes(choice.relay_rack, problem.max_length(), receivers);
  if (relays.empty()) return std::nullopt;

  Plan plan = problem.MakeEmptyPlan();
  const RecombinedCoefficients coefficients =
      SolveCoefficients(ComputeOutputCoefficients(plan), shared);
  const auto get_last_index = [&] { return static_cast<uint8_t>(plan.steps.size() - 1); };
  AppendChain(BuildChain(problem, MakeRackRequest(problem, *source.encoder, kSourceRows)).chain,
              coefficients.source, plan);
  plan.steps.back().delivered_rows &= ~kRelayRows;
  plan.steps.push_back({.node = relays.front().node,
                        .rows = kRelayRows,
                        .delivered_rows = complete_rows,
                        .end = problem.max_length(),
                        .partials = {{.step = get_last_index(), .matrix = coefficients.relay}}});
  const uint8_t relay_index = get_last_index();
  for (const Chain& chain : corrections) {
    AppendChain(chain, coefficients.corrections, plan);
    plan.steps.back().partials.push_back({.step = relay_index});
  }
  return plan;
}

}  // namespace stripeline
