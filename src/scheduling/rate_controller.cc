#include "scheduling/rate_controller.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <utility>

namespace stripeline {
namespace {

// journal/scheduling.md has the measurements behind these constants.
constexpr Duration kMinRedistributionInterval = 100ms;
constexpr double kMaxSolvedAttemptsPerSecond = 300;
constexpr double kMinRedistributionsPerAttempt = 4;
constexpr double kMinRedistributionsPerBacklog = 8;

// An increase costs a message for about every second link, and must shorten the attempt by this
// much for each. The resulting fraction of the speed is kept within a range.
constexpr Duration kMinSavedTimePerLink = 8ms;
constexpr double kMinIncreaseFraction = 0.005;
constexpr double kAlwaysUsefulIncreaseFraction = 0.3;
constexpr double kMaxDecreaseFactor = 0.99;
// Rates that were already lowered to the budget differ from it only by rounding.
constexpr double kMaxReliefFactor = 1 - 1e-9;

// Speeds relative to the target speed: of a new attempt, and the range of a solved speed.
constexpr double kStartSpeedFactor = 1.03;
constexpr double kMinSpeedFraction = 0.3;
constexpr double kMaxSpeedFactor = 12;
// A held attempt starts once this part of its solved speed is free.
constexpr double kMinStartFraction = 0.3;

// The remaining time of a held or slow attempt is estimated at this part of its target speed.
constexpr double kMinEstimatedSpeedFraction = 0.5;
constexpr double kUrgencyFactor = 1.3;
constexpr double kMaxUrgency = 100;

constexpr double kMaxSurplusFactor = 1.5;
constexpr double kUncontendedBacklogFraction = 0.4;
constexpr double kUncontendedRateFactor = 6;
constexpr double kUncontendedFreeFraction = 0.1;

// Inputs start ahead of their deliveries if a TLS record is at least this part of a parity, and
// if this part of their solved rate is free.
constexpr double kMinRecordFraction = 1.0 / 128;
constexpr double kMinInputRateFraction = 0.85;
constexpr Duration kEarlyInputTimeout = 1s;
// An attempt that is still held this long after its admission returns its uncontended flows' rates.
constexpr Duration kHoldTimeout = 10s;

// A hop folds whole TLS records, so a delivery runs behind its inputs by this part of the plan.
double GetRecordFraction(const Attempt& attempt) {
  const uint64_t length = std::max<uint64_t>(attempt.candidate->plan.outputs.front().length, 1);
  return static_cast<double>(ChooseRecordBytes(length)) / static_cast<double>(length);
}

bool CanStartInputsEarly(const Attempt& attempt) {
  return attempt.grant().speed == 0 && attempt.may_start_inputs_early &&
         GetRecordFraction(attempt) >= kMinRecordFraction;
}

bool HasEarlyInputs(const Attempt& attempt) {
  return attempt.grant().speed == 0 && attempt.input_speed < kUnlimitedRate;
}

// Returns whether `attempt` is held and has had rates on some of its flows for too long.
bool HasExpiredRates(const Attempt& attempt, TimePoint now) {
  if (HasEarlyInputs(attempt)) return now >= attempt.input_start_time + kEarlyInputTimeout;
  return attempt.grant().speed == 0 && now >= attempt.admission_time + kHoldTimeout &&
         std::ranges::any_of(attempt.grant().flows,
                             [](const FlowGrant& flow) { return flow.rate > 0; });
}

// Returns the speed above which an increase is worth its messages.
double GetMinUsefulSpeed(const Attempt& attempt) {
  const double speed = attempt.grant().speed;
  if (speed == 0) return 0;
  const double saved_s =
      ToSeconds(kMinSavedTimePerLink) * static_cast<double>(attempt.candidate->contended_count);
  return speed * (1 + std::clamp(saved_s * speed / std::abs(attempt.remaining_fraction),
                                 kMinIncreaseFraction, kAlwaysUsefulIncreaseFraction));
}

// The weight is the cost per second at the target speed, so that on evenly reserved links each
// attempt gets that speed. An attempt that would end after the batch outweighs the others.
double GetSolverWeight(const Attempt& attempt, double batch_s) {
  const Candidate& candidate = *attempt.candidate;
  const double remaining_s =
      std::abs(attempt.remaining_fraction) /
      std::max(attempt.grant().speed, kMinEstimatedSpeedFraction * candidate.target_speed);
  return candidate.cost * candidate.target_speed *
         std::clamp(kUrgencyFactor * remaining_s / batch_s, 1.0, kMaxUrgency);
}

bool IsEnding(const Attempt& attempt) {
  return attempt.phase == Attempt::Phase::kEnding && attempt.is_transferring();
}

}  // namespace

void RateController::StartAttempt(Attempt& attempt, TimePoint now) {
  attempt.solved_speed = kStartSpeedFactor * attempt.candidate->target_speed;
  IncreaseSpeed(attempt, now);
  RaiseUncontendedFlows(attempt);
  pending_increases_.push_back({.id = attempt.id});
}

void RateController::RelieveOverloadedLinks(TimePoint now) {
  const LinkLedger& ledger = *context_.ledger;
  // Sums the rates on the overloaded links as they will be once all decreases are confirmed.
  absl::flat_hash_map<LinkId, double> link_rates;
  for (const Attempt& attempt : table_->attempts()) {
    for (const FlowGrant& flow : attempt.grant().flows) {
      ledger.VisitCharges(flow, [&](LinkId link, double ratio, double /*allowance*/) {
        if (flow.rate > 0 && ledger.IsOverloaded(link)) link_rates[link] += ratio * flow.rate;
      });
    }
  }
  for (Attempt& attempt : table_->attempts()) {
    attempt.UpdateProgress(now);
    Grant& grant = attempt.grant();
    for (FlowGrant& flow : grant.flows) {
      double factor = 1;
      ledger.VisitCharges(flow, [&](LinkId link, double /*ratio*/, double /*allowance*/) {
        const auto entry = link_rates.find(link);
        if (entry == link_rates.end()) return;
        factor =
            std::min(factor, (ledger.GetBudget(link) - ledger.GetAllowance(link)) / entry->second);
      });
      if (flow.rate == 0 || factor >= kMaxReliefFactor) continue;
      flow.rate *= std::max(factor, 0.0);
      grant.speed = std::min(grant.speed, flow.rate / flow.paced_bytes);
      attempt.is_decreased = true;
    }
    if (!attempt.is_decreased) continue;
    // The other flows cannot run ahead, so they return what they would not use.
    for (FlowGrant& flow : grant.flows) {
      flow.rate = std::min(flow.rate, grant.speed * flow.paced_bytes);
    }
    table_->MarkChanged(attempt);
  }
}

void RateController::IncreaseSpeeds(TimePoint now) {
  std::erase_if(pending_increases_, [&](PendingIncrease& pending) {
    if (pending.blocking_link != kNoLink &&
        context_.ledger->GetFreeRate(pending.blocking_link) < pending.needed_rate) {
      return false;
    }
    Attempt* attempt = table_->Find(pending.id);
    if (attempt == nullptr || !attempt->is_transferring() || attempt->has_pending_decrease() ||
        attempt->solved_speed <= GetMinUsefulSpeed(*attempt)) {
      return true;
    }
    if (CanStartInputsEarly(*attempt)) {
      IncreaseSpeed(*attempt, now);
      if (attempt->grant().speed == 0) StartFreeInputs(*attempt, now);
    } else if (!FindBlockingLink(*attempt, pending)) {
      IncreaseSpeed(*attempt, now);
    }
    return false;
  });
}

void RateController::Redistribute(TimePoint now) {
  last_redistribution_time_ = now;
  solved_revision_ = table_->reservation_revision();
  RevokeExpiredRates(now);
  SolveSpeeds(now);
  ListIncreases();
  DecreaseSpeeds();
  ReclaimSurplusRates();
  IncreaseSpeeds(now);
}

TimePoint RateController::GetNextRedistributionTime() const {
  double interval_s =
      std::min(table_->typical_duration_s() / kMinRedistributionsPerAttempt,
               context_.pricer->reference_backlog_s() / kMinRedistributionsPerBacklog);
  if (table_->reservation_revision() != solved_revision_) {
    interval_s = std::min(interval_s, static_cast<double>(table_->transferring_count()) /
                                          kMaxSolvedAttemptsPerSecond);
  }
  return last_redistribution_time_ +
         std::max({kMinRedistributionInterval, min_interval_, FromSeconds(interval_s)});
}

// Solves for the state after the ending attempts have ended, so their successors lower nobody.
void RateController::SolveSpeeds(TimePoint now) {
  std::vector<SpeedRequest> requests;
  std::vector<SpeedRequest> ending;
  std::deque<std::vector<LinkDemand>> charges;
  std::vector<Attempt*> solved_attempts;
  for (Attempt& attempt : table_->attempts()) {
    attempt.solved_speed = 0;
    if (!attempt.is_transferring() || attempt.has_pending_decrease()) continue;
    attempt.UpdateProgress(now);
    const double speed = attempt.grant().speed;
    const SpeedRequest request = {
        .demand = table_->GetContendedDemand(attempt),
        .weight = GetSolverWeight(attempt, context_.pricer->reference_backlog_s()),
        .current_speed = speed,
        .max_speed = kMaxSpeedFactor * std::max(speed, attempt.candidate->target_speed)};
    if (HasEarlyInputs(attempt)) {
      ending.push_back(
          {.demand = charges.emplace_back(context_.ledger->ComputeCharges(attempt.grant())),
           .current_speed = 1});
    }
    (IsEnding(attempt) ? ending : requests).push_back(request);
    if (!IsEnding(attempt)) solved_attempts.push_back(&attempt);
  }
  const std::vector<double> speeds = solver_.Solve(requests, ending);
  for (size_t index = 0; index < speeds.size(); ++index) {
    Attempt& attempt = *solved_attempts[index];
    attempt.solved_speed =
        std::max(speeds[index], kMinSpeedFraction * attempt.candidate->target_speed);
  }
}

void RateController::ListIncreases() {
  pending_increases_.clear();
  needed_rates_.assign(context_.ledger->link_id_limit(), 0);
  for (Attempt& attempt : table_->attempts()) {
    const bool is_increased = attempt.solved_speed > GetMinUsefulSpeed(attempt);
    if (!is_increased && !IsEnding(attempt)) continue;
    if (is_increased) pending_increases_.push_back({.id = attempt.id});
    const double speed = attempt.grant().speed;
    for (const LinkDemand& entry : table_->GetContendedDemand(attempt)) {
      needed_rates_[entry.link] += ((attempt.solved_speed - speed) * entry.paced_bytes) +
                                   (speed > 0 ? 0 : entry.allowance_bytes);
    }
    if (!HasEarlyInputs(attempt)) continue;
    for (const LinkDemand& entry : context_.ledger->ComputeCharges(attempt.grant())) {
      needed_rates_[entry.link] -= entry.paced_bytes + entry.allowance_bytes;
    }
  }
}

// Takes the largest decreases first, and only those that free a link for a pending increase.
void RateController::DecreaseSpeeds() {
  std::vector<std::pair<double, Attempt*>> decreases;
  for (Attempt& attempt : table_->attempts()) {
    if (attempt.solved_speed > 0 && attempt.solved_speed < attempt.grant().speed)
      decreases.emplace_back(attempt.solved_speed / attempt.grant().speed, &attempt);
  }
  std::ranges::sort(decreases, {},
                    [](const auto& entry) { return std::pair(entry.first, entry.second->id); });
  for (const auto& [factor, attempt] : decreases) {
    const bool is_needed =
        std::ranges::any_of(table_->GetContendedDemand(*attempt), [this](const LinkDemand& entry) {
          return needed_rates_[entry.link] >
                 std::max(0.0, context_.ledger->GetFreeRate(entry.link));
        });
    if (is_needed)
      DecreaseSpeed(*attempt, std::min(factor, kMaxDecreaseFactor) * attempt->grant().speed);
  }
}

// A flow keeps a rate above its attempt's speed while its links have slack. The solver counts that
// surplus as taken, so on a link that has become scarce it would starve every other attempt.
void RateController::ReclaimSurplusRates() {
  for (Attempt& attempt : table_->attempts()) {
    const Grant& grant = attempt.grant();
    if (grant.speed == 0 || attempt.solved_speed == 0 || attempt.is_decreased) continue;
    const bool has_scarce_surplus = std::ranges::any_of(grant.flows, [&](const FlowGrant& flow) {
      return flow.rate > kMaxSurplusFactor * grant.speed * flow.paced_bytes && IsSaturated(flow);
    });
    if (has_scarce_surplus) DecreaseSpeed(attempt, grant.speed);
  }
}

bool RateController::IsSaturated(const FlowGrant& flow) const {
  bool is_saturated = false;
  context_.ledger->VisitCharges(flow, [&](LinkId link, double ratio, double /*allowance*/) {
    is_saturated |= ratio >= 1 && solver_.IsSaturated(link);
  });
  return is_saturated;
}

void RateController::DecreaseSpeed(Attempt& attempt, double speed) {
  Grant& grant = attempt.grant();
  for (const LinkDemand& entry : table_->GetContendedDemand(attempt)) {
    needed_rates_[entry.link] -= (grant.speed - speed) * entry.paced_bytes;
  }
  grant.speed = speed;
  for (FlowGrant& flow : grant.flows) {
    if (IsSaturated(flow)) flow.rate = std::min(flow.rate, speed * flow.paced_bytes);
  }
  // Rates that no node has been sent yet are free at once.
  attempt.is_decreased = attempt.is_announced;
  if (!attempt.is_announced) context_.ledger->ConfirmDecrease(grant);
  table_->MarkChanged(attempt);
}

double RateController::GetMinStartSpeed(const Attempt& attempt) const {
  return kMinStartFraction * std::min({attempt.solved_speed, attempt.input_speed,
                                       context_.ledger->GetIdleSpeed(attempt.candidate->demand)});
}

// Returns whether a contended link lacks the rate for a useful increase, and records it if so.
bool RateController::FindBlockingLink(Attempt& attempt, PendingIncrease& pending) const {
  const double speed = attempt.grant().speed;
  const double min_step =
      speed > 0 ? GetMinUsefulSpeed(attempt) - speed : GetMinStartSpeed(attempt);
  for (const LinkDemand& entry : table_->GetContendedDemand(attempt)) {
    pending.blocking_link = entry.link;
    pending.needed_rate = min_step * entry.paced_bytes;
    if (context_.ledger->GetFreeRate(entry.link) < pending.needed_rate) return true;
  }
  pending.blocking_link = kNoLink;
  return false;
}

void RateController::IncreaseSpeed(Attempt& attempt, TimePoint now) {
  LinkLedger& ledger = *context_.ledger;
  Grant& grant = attempt.grant();
  // A further increase in the same poll needs no further message.
  double min_speed = attempt.is_changed ? grant.speed : GetMinUsefulSpeed(attempt);
  if (grant.speed == 0) min_speed = GetMinStartSpeed(attempt);
  const double max_speed = std::min(attempt.solved_speed, attempt.input_speed);
  const double speed = ledger.GetReachableSpeed(grant, max_speed);
  if (speed <= min_speed) return;
  attempt.UpdateProgress(now);
  if (HasEarlyInputs(attempt)) {
    attempt.remaining_fraction -=
        std::min(speed * ToSeconds(now - attempt.input_start_time), GetRecordFraction(attempt));
  }
  attempt.input_speed = kUnlimitedRate;
  ledger.RaiseSpeed(grant, speed);
  table_->MarkChanged(attempt);
}

// The feeds of an ending attempt finish a record's time before its deliveries. Its successor's
// feeds take over their links at once, and have sent a record when its own deliveries can start.
void RateController::StartFreeInputs(Attempt& attempt, TimePoint now) {
  const std::vector<Flow>& flows = attempt.candidate->flows;
  for (size_t index = 0; index < flows.size(); ++index) {
    FlowGrant& flow = attempt.grant().flows[index];
    if (flow.rate > 0 || flow.is_released || flows[index].kind != FlowKind::kFeed) continue;
    const double speed =
        std::min(attempt.solved_speed, context_.ledger->GetFreePathRate(flow) / flow.paced_bytes);
    if (speed < kMinInputRateFraction * attempt.solved_speed) continue;
    context_.ledger->RaiseFlowRate(flow, speed * flow.paced_bytes);
    attempt.input_speed = std::min(attempt.input_speed, speed);
    attempt.input_start_time = now;
    table_->MarkChanged(attempt);
  }
}

// Held attempts would deadlock if the early inputs or uncontended flows of each kept the capacity
// that another one needs to start.
void RateController::RevokeExpiredRates(TimePoint now) {
  for (Attempt& attempt : table_->attempts()) {
    if (!HasExpiredRates(attempt, now)) continue;
    for (FlowGrant& flow : attempt.grant().flows) flow.rate = 0;
    attempt.input_speed = kUnlimitedRate;
    attempt.may_start_inputs_early = false;
    attempt.is_decreased = true;
    table_->MarkChanged(attempt);
  }
}

// A flow on links with little backlog gets several times the rate that it needs. That fills the
// chain sooner, and later increases need messages only for the contended flows.
void RateController::RaiseUncontendedFlows(Attempt& attempt) const {
  const double max_backlog_s = kUncontendedBacklogFraction * context_.pricer->longest_backlog_s();
  const double max_speed = kUncontendedRateFactor * attempt.candidate->target_speed;
  for (FlowGrant& flow : attempt.grant().flows) {
    bool is_uncontended = flow.source != flow.destination;
    context_.topology->VisitPath(flow.source, flow.destination, [&](LinkId link) {
      is_uncontended &= context_.pricer->GetBacklogSeconds(link) < max_backlog_s;
    });
    if (!is_uncontended) continue;
    const double free_rate = kUncontendedFreeFraction * context_.ledger->GetFreePathRate(flow);
    context_.ledger->RaiseFlowRate(flow,
                                   std::min(max_speed * flow.paced_bytes, flow.rate + free_rate));
  }
}

}  // namespace stripeline
