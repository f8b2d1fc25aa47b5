#include "striping/crossing_estimator.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <span>
#include <utility>

namespace stripeline {
namespace {

// Per byte of the longest member. A second core rack is then worth a third more parity space.
constexpr double kParitySpacePrice = 1;
// Per byte that is kept on a slower rack than its fastest holder.
constexpr double kSlowReadPrice = 0.1;
// A rack that holds nearly all members is credited with up to this part of a second core's saving,
// so that single exchanges can lead to one.
constexpr double kPartialCoreCredit = 0.6;

}  // namespace

RackBlock MakeRackBlock(const LocalityInput& input, BlockIndex index) {
  RackBlock block{.length = static_cast<double>(input.block(index).length),
                  .index = index,
                  .racks = input.GetRacks(index)};
  const std::span racks = std::span(block.racks.racks).first(block.racks.count);
  std::ranges::sort(racks, std::greater(), [&](RackId rack) { return input.read_rate(rack); });
  block.fast_count = static_cast<uint8_t>(std::ranges::count_if(
      racks, [&](RackId rack) { return !IsSlowerForReads(input, rack, racks.front()); }));
  return block;
}

CrossingEstimator::CrossingEstimator(const LocalityInput& input, const UplinkPrices& prices)
    : input_(&input), prices_(&prices), racks_(input.topology().rack_count()) {
  for (RackId rack = 0; rack < racks_.size(); ++rack) {
    racks_[rack].slot_count = input.CountSlots(rack);
  }
}

StripeEstimate CrossingEstimator::EstimateStripe(const RackStripe& members) {
  members_ = &members;
  StripeEstimate estimate = PlanCrossings(true);
  if (estimate.cores.partner == kNoRack || estimate.crossings.size() <= 2) return estimate;
  // The partner's parity may have taken a slot that a member needs.
  StripeEstimate one_core = PlanCrossings(false);
  return std::move(GetCost(one_core) < GetCost(estimate) ? one_core : estimate);
}

double CrossingEstimator::GetCost(const StripeEstimate& estimate) const {
  double cost = estimate.extra_cost;
  for (const auto& [source, destination, bytes] : estimate.crossings) {
    cost += bytes * (prices_->out[source] + prices_->in[destination]);
  }
  return cost;
}

StripeEstimate CrossingEstimator::PlanCrossings(bool allows_partner) {
  IndexMembers();
  estimate_ = {.extra_cost = kParitySpacePrice * max_length_};
  ChooseCores(allows_partner);
  KeepReplicas();
  const double max_parity_price = PlaceRemoteParities();
  MoveUnkeptMembers();
  if (allows_partner) CreditPartialCore(max_parity_price);
  return std::move(estimate_);
}

void CrossingEstimator::IndexMembers() {
  for (const RackId rack : used_racks_) racks_[rack] = {.slot_count = racks_[rack].slot_count};
  used_racks_.clear();
  max_length_ = total_bytes_ = 0;
  double total_exit_cost = 0;
  for (size_t member = 0; member < kStripeBlockCount; ++member) {
    const RackBlock& block = (*members_)[member];
    exit_racks_[member] =
        std::ranges::min(block.racks, {}, [&](RackId rack) { return prices_->out[rack]; });
    const double exit_cost = block.length * prices_->out[exit_racks_[member]];
    max_length_ = std::max(max_length_, block.length);
    total_bytes_ += block.length;
    total_exit_cost += exit_cost;
    for (const RackId rack : block.racks) {
      RackState& state = racks_[rack];
      if (state.held_members == 0) used_racks_.push_back(rack);
      state.held_members |= 1U << member;
      state.held_bytes += block.length;
      state.import_cost -= exit_cost;
    }
  }
  for (const RackId rack : used_racks_) {
    RackState& state = racks_[rack];
    state.import_cost += total_exit_cost + ((total_bytes_ - state.held_bytes) * prices_->in[rack]);
  }
}

void CrossingEstimator::ChooseCores(bool allows_partner) {
  CoreRacks& cores = estimate_.cores;
  cores.source = *std::ranges::min_element(used_racks_, {}, [&](RackId rack) {
    return racks_[rack].import_cost + ((kStripeParityCount - 1) * max_length_ * prices_->out[rack]);
  });
  double max_saving = 0;
  for (const RackId rack : used_racks_) {
    if (!allows_partner || rack == cores.source || !input_->AllowsTwoCores(cores.source)) continue;
    const double parity_price =
        prices_->out[cores.source] + std::min(prices_->in[rack], prices_->marginal_in);
    const double saving = (max_length_ * parity_price) - racks_[rack].import_cost;
    if (saving <= max_saving + 1) continue;
    max_saving = saving;
    cores.partner = rack;
  }
  estimate_.second_rack = cores.partner;
  for (const RackId rack : {cores.source, cores.partner}) {
    if (rack == kNoRack) continue;
    AddNewPiece(rack, true);
    for (size_t member = 0; member < kStripeBlockCount; ++member) {
      if (((racks_[rack].held_members >> member) & 1U) != 0) continue;
      estimate_.costly_members |= 1U << member;
      AddCrossing(exit_racks_[member], rack, (*members_)[member].length);
    }
  }
}

void CrossingEstimator::KeepReplicas() {
  unkept_members_ = 0;
  for (size_t member = 0; member < kStripeBlockCount; ++member) {
    if (!KeepReplica(member, false)) unkept_members_ |= 1U << member;
  }
  estimate_.costly_members |= unkept_members_;
  for (uint32_t mask = unkept_members_; mask != 0; mask &= mask - 1) {
    const size_t member = std::countr_zero(mask);
    estimate_.extra_cost += kSlowReadPrice * (*members_)[member].length;
    if (KeepReplica(member, true)) unkept_members_ &= ~(1U << member);
  }
}

double CrossingEstimator::PlaceRemoteParities() {
  size_t remaining_count = kStripeParityCount - (estimate_.cores.partner == kNoRack ? 1 : 2);
  double max_price = 0;
  for (const bool may_evict : {false, true}) {
    for (const RackId rack : prices_->racks_by_in_price) {
      if (remaining_count == 0) return max_price;
      if (racks_[rack].has_parity) continue;
      if (uint32_t visited_members = 0; !FreeSlot(rack, true, visited_members)) {
        if (!may_evict || racks_[rack].kept_members == 0) continue;
        const size_t member = std::countr_zero(racks_[rack].kept_members);
        SetKept(rack, member, false);
        unkept_members_ |= 1U << member;
      }
      AddNewPiece(rack, true);
      AddCrossing(estimate_.cores.source, rack, max_length_);
      max_price = std::max(max_price, prices_->in[rack]);
      --remaining_count;
    }
  }
  return max_price;
}

void CrossingEstimator::MoveUnkeptMembers() {
  for (const RackId rack : prices_->racks_by_in_price) {
    if (unkept_members_ == 0) return;
    for (uint32_t visited_members = 0;
         unkept_members_ != 0 && FreeSlot(rack, true, visited_members); visited_members = 0) {
      const size_t member = std::countr_zero(unkept_members_);
      unkept_members_ &= unkept_members_ - 1;
      AddNewPiece(rack, false);
      AddCrossing(exit_racks_[member], rack, (*members_)[member].length);
    }
  }
}

void CrossingEstimator::CreditPartialCore(double max_parity_price) {
  const CoreRacks& cores = estimate_.cores;
  if (cores.partner != kNoRack || !input_->AllowsTwoCores(cores.source)) return;
  double max_credit = 0;
  for (const RackId rack : used_racks_) {
    const double fraction = racks_[rack].held_bytes / total_bytes_;
    const double credit =
        fraction * fraction * fraction *
        (prices_->out[cores.source] + std::min(prices_->in[rack], max_parity_price));
    if (rack != cores.source && credit > max_credit) {
      max_credit = credit;
      estimate_.second_rack = rack;
    }
  }
  estimate_.extra_cost -= kPartialCoreCredit * max_credit * max_length_;
}

bool CrossingEstimator::KeepReplica(size_t member, bool allows_slow) {
  const RackBlock& block = (*members_)[member];
  const std::span racks(block.racks.begin(), allows_slow ? block.racks.count : block.fast_count);
  auto rack = std::ranges::find_if(
      racks, [&](RackId id) { return racks_[id].piece_count < racks_[id].slot_count; });
  if (uint32_t visited_members = 0; rack == racks.end()) {
    rack = std::ranges::find_if(
        racks, [&](RackId id) { return FreeSlot(id, allows_slow, visited_members); });
  }
  if (rack != racks.end()) SetKept(*rack, member, true);
  return rack != racks.end();
}

// NOLINTNEXTLINE(misc-no-recursion): each level visits another of the ten members.
bool CrossingEstimator::FreeSlot(RackId rack, bool allows_slow, uint32_t& visited_members) {
  if (racks_[rack].piece_count < racks_[rack].slot_count) return true;
  uint32_t mask = racks_[rack].kept_members & ~visited_members;
  for (visited_members |= mask; mask != 0; mask &= mask - 1) {
    const size_t member = std::countr_zero(mask);
    const RackBlock& block = (*members_)[member];
    for (const RackId other :
         std::span(block.racks.begin(), allows_slow ? block.racks.count : block.fast_count)) {
      if (other == rack || !FreeSlot(other, allows_slow, visited_members)) continue;
      SetKept(rack, member, false);
      SetKept(other, member, true);
      return true;
    }
  }
  return false;
}

void CrossingEstimator::SetKept(RackId rack, size_t member, bool is_kept) {
  racks_[rack].kept_members ^= 1U << member;
  racks_[rack].piece_count += is_kept ? 1 : -1;
}

void CrossingEstimator::AddNewPiece(RackId rack, bool is_parity) {
  RackState& state = racks_[rack];
  if (state.held_members == 0 && state.piece_count == 0) used_racks_.push_back(rack);
  ++state.piece_count;
  state.has_parity |= is_parity;
}

void CrossingEstimator::AddCrossing(RackId source, RackId destination, double bytes) {
  estimate_.crossings.push_back({.source = source, .destination = destination, .bytes = bytes});
}

}  // namespace stripeline
