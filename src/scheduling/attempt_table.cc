#include "scheduling/attempt_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace stripeline {
namespace {

// A smaller change of speed, or one this close to the attempt's end, is not worth its messages.
constexpr double kMinIncreaseFactor = 1.08;
constexpr double kMaxDecreaseFactor = 0.93;
constexpr Duration kEndingTime = 100ms;

// The range of a solved speed, relative to the target speed.
constexpr double kMinSpeedFraction = 0.2;
constexpr double kMaxSpeedFactor = 24;
// An attempt without rates starts once this part of its solved speed is free.
constexpr double kMinStartFraction = 0.3;
constexpr double kUrgencyFactor = 1.3;
constexpr double kMaxUrgency = 100;

constexpr double kUncontendedBacklogFraction = 0.4;
constexpr double kUncontendedRateFactor = 6;
constexpr double kUncontendedFreeFraction = 0.1;

constexpr double kDurationSmoothing = 0.05;

}  // namespace

void AttemptTable::Start(std::unique_ptr<Candidate> candidate, double speed, TimePoint now) {
  context_.ledger->RaiseSpeed(candidate->grant, speed);
  RaiseUncontendedFlows(candidate->grant);
  context_.nodes->ReserveSpace(candidate->plan);
  typical_duration_s_ += kDurationSmoothing * ((1 / candidate->target_speed) - typical_duration_s_);
  const AttemptId id = next_id_++;
  Attempt& attempt = attempts_[id];
  attempt.unreleased_count = candidate->grant.flows.size();
  attempt.candidate = std::move(candidate);
  attempt.progress_time = now;
  if (attempt.unreleased_count > 0) ++transferring_count_;
  if (speed > 0) {
    MarkChanged(id, attempt);
  } else {
    unstarted_attempts_.push_back(id);
  }
}

void AttemptTable::ReleaseFlow(AttemptId id, size_t flow_index) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  ReleaseFlow(attempt, flow_index);
  // The disks are busy until the last flow has ended.
  const Candidate& candidate = *attempt.candidate;
  const size_t disk_count = candidate.grant.flows.size() - candidate.flows.size();
  if (attempt.unreleased_count == disk_count) ReleaseFlows(id);
}

void AttemptTable::ReleaseFlows(AttemptId id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  for (size_t index = 0; attempt.unreleased_count > 0; ++index) ReleaseFlow(attempt, index);
  SetBacklogFraction(attempt, 0);
}

void AttemptTable::ConfirmDecrease(AttemptId id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  entry->second.is_decrease_pending = false;
  context_.ledger->ConfirmDecrease(entry->second.candidate->grant);
}

std::unique_ptr<Candidate> AttemptTable::Finish(AttemptId id) {
  ReleaseFlows(id);
  auto entry = attempts_.extract(id);
  if (entry.empty()) return nullptr;
  context_.nodes->ReleaseSpace(entry.mapped().candidate->plan);
  return std::move(entry.mapped().candidate);
}

void AttemptTable::WithdrawUnstarted(bool withdraw_all) {
  std::erase_if(unstarted_attempts_, [&](AttemptId id) {
    const auto entry = attempts_.find(id);
    if (entry == attempts_.end() || entry->second.is_announced) return true;
    if (!withdraw_all && context_.nodes->CanStillRunPlan(entry->second.candidate->plan))
      return false;
    context_.queue->Requeue(Finish(id)->stripe);
    return true;
  });
}

void AttemptTable::DecreaseRates(TimePoint now) {
  const LinkLedger& ledger = *context_.ledger;
  // Sums the rates on the overloaded links as they will be once all decreases are confirmed.
  absl::flat_hash_map<LinkId, double> link_rates;
  for (const auto& [id, attempt] : attempts_) {
    for (const FlowGrant& flow : attempt.candidate->grant.flows) {
      ledger.VisitCharges(flow, [&](LinkId link, double ratio, double /*allowance*/) {
        if (flow.rate > 0 && ledger.IsOverloaded(link)) link_rates[link] += ratio * flow.rate;
      });
    }
  }
  for (auto& [id, attempt] : attempts_) {
    if (attempt.is_decrease_pending) continue;
    UpdateProgress(attempt, now);
    Grant& grant = attempt.candidate->grant;
    for (FlowGrant& flow : grant.flows) {
      double factor = 1;
      ledger.VisitCharges(flow, [&](LinkId link, double /*ratio*/, double /*allowance*/) {
        const auto entry = link_rates.find(link);
        if (entry == link_rates.end()) return;
        factor =
            std::min(factor, (ledger.GetBudget(link) - ledger.GetAllowance(link)) / entry->second);
      });
      if (flow.rate == 0 || factor >= 1) continue;
      flow.rate *= std::max(factor, 0.0);
      grant.speed = std::min(grant.speed, flow.rate / flow.paced_bytes);
      attempt.is_decrease_pending = true;
    }
    if (!attempt.is_decrease_pending) continue;
    // The other flows cannot run ahead, so they return what they would not use.
    for (FlowGrant& flow : grant.flows) {
      flow.rate = std::min(flow.rate, grant.speed * flow.paced_bytes);
    }
    MarkChanged(id, attempt);
  }
}

void AttemptTable::SolveSpeeds(TimePoint now) {
  std::vector<SpeedRequest> requests;
  std::vector<Attempt*> solved_attempts;
  const double batch_s = context_.pricer->reference_backlog_s();
  for (auto& [id, attempt] : attempts_) {
    attempt.solved_speed = 0;
    if (attempt.unreleased_count == 0 || attempt.is_decrease_pending) continue;
    UpdateProgress(attempt, now);
    const Candidate& candidate = *attempt.candidate;
    const double speed = candidate.grant.speed;
    if (candidate.target_speed <= 0) continue;
    if (std::abs(attempt.remaining_fraction) < ToSeconds(kEndingTime) * speed) continue;
    const double remaining_s = std::abs(attempt.remaining_fraction) /
                               std::max(speed, kMinAdmissionSpeedFraction * candidate.target_speed);
    // An attempt that would end after the rest of the batch outweighs the others.
    const double urgency = std::clamp(kUrgencyFactor * remaining_s / batch_s, 1.0, kMaxUrgency);
    requests.push_back({.demand = GetContendedDemand(attempt),
                        .weight = candidate.cost * urgency,
                        .current_speed = speed,
                        .target_speed = candidate.target_speed,
                        .max_speed = kMaxSpeedFactor * std::max(speed, candidate.target_speed)});
    solved_attempts.push_back(&attempt);
  }
  const std::vector<double> speeds = context_.solver->Solve(requests);
  for (size_t index = 0; index < speeds.size(); ++index)
    solved_attempts[index]->solved_speed = std::max(
        speeds[index], kMinSpeedFraction * solved_attempts[index]->candidate->target_speed);
}

void AttemptTable::DecreaseToSolvedSpeeds() {
  pending_increases_.clear();
  for (auto& [id, attempt] : attempts_) {
    Grant& grant = attempt.candidate->grant;
    if (attempt.solved_speed > grant.speed) pending_increases_.push_back({.id = id});
    if (attempt.solved_speed == 0 || attempt.solved_speed > kMaxDecreaseFactor * grant.speed)
      continue;
    grant.speed = attempt.solved_speed;
    for (FlowGrant& flow : grant.flows) {
      bool is_saturated = false;
      context_.ledger->VisitCharges(flow, [&](LinkId link, double ratio, double /*allowance*/) {
        is_saturated |= ratio >= 1 && context_.solver->IsSaturated(link);
      });
      if (is_saturated) flow.rate = std::min(flow.rate, grant.speed * flow.paced_bytes);
    }
    // Rates that nobody has heard of yet are free at once.
    attempt.is_decrease_pending = attempt.is_announced;
    if (!attempt.is_announced) context_.ledger->ConfirmDecrease(grant);
    MarkChanged(id, attempt);
  }
}

void AttemptTable::IncreaseToSolvedSpeeds(TimePoint now) {
  const LinkLedger& ledger = *context_.ledger;
  std::erase_if(pending_increases_, [&](PendingIncrease& pending) {
    if (pending.blocking_link != kNoLink &&
        ledger.GetFreeRate(pending.blocking_link) < pending.needed_rate) {
      return false;
    }
    const auto entry = attempts_.find(pending.id);
    if (entry == attempts_.end()) return true;
    Attempt& attempt = entry->second;
    const double speed = attempt.candidate->grant.speed;
    if (attempt.unreleased_count == 0 || attempt.is_decrease_pending ||
        attempt.solved_speed < kMinIncreaseFactor * speed) {
      return true;
    }
    const double min_step = speed > 0 ? (kMinIncreaseFactor - 1) * speed
                                      : (kMinIncreaseFactor - 1) * attempt.solved_speed;
    for (const LinkDemand& demand : GetContendedDemand(attempt)) {
      const double needed_rate = min_step * demand.paced_bytes;
      if (ledger.GetFreeRate(demand.link) >= needed_rate) continue;
      pending.blocking_link = demand.link;
      pending.needed_rate = needed_rate;
      return false;
    }
    if (IncreaseSpeed(attempt, attempt.solved_speed, now)) MarkChanged(pending.id, attempt);
    return false;
  });
}

void AttemptTable::UpdateBacklog(TimePoint now) {
  for (auto& [id, attempt] : attempts_) {
    if (attempt.unreleased_count == 0) continue;
    UpdateProgress(attempt, now);
    SetBacklogFraction(attempt, std::max(0.0, attempt.remaining_fraction));
  }
}

Decisions AttemptTable::TakeDecisions() {
  Decisions decisions;
  for (const AttemptId id : changed_attempts_) {
    Attempt& attempt = attempts_.at(id);
    attempt.is_changed = false;
    if (!std::exchange(attempt.is_announced, true)) {
      decisions.admissions.push_back(MakeAdmission(id, attempt));
      continue;
    }
    RateChange change = {.attempt = id, .is_decrease = attempt.is_decrease_pending};
    for (uint32_t index = 0; index < attempt.announced_rates.size(); ++index) {
      const FlowGrant& flow = attempt.candidate->grant.flows[index];
      if (flow.is_released || flow.rate == attempt.announced_rates[index]) continue;
      attempt.announced_rates[index] = flow.rate;
      change.rates.push_back({.flow_index = index, .rate = flow.rate});
    }
    if (change.rates.empty()) {
      ConfirmDecrease(id);
    } else {
      decisions.rate_changes.push_back(std::move(change));
    }
  }
  changed_attempts_.clear();
  return decisions;
}

void AttemptTable::UpdateProgress(Attempt& attempt, TimePoint now) {
  const double sent_fraction =
      attempt.candidate->grant.speed * ToSeconds(now - attempt.progress_time);
  attempt.remaining_fraction -= sent_fraction;
  attempt.progress_time = now;
}

void AttemptTable::SetBacklogFraction(Attempt& attempt, double fraction) const {
  if (fraction == attempt.backlog_fraction) return;
  context_.pricer->AddBacklog(attempt.candidate->demand, fraction - attempt.backlog_fraction);
  attempt.backlog_fraction = fraction;
}

void AttemptTable::ReleaseFlow(Attempt& attempt, size_t flow_index) {
  Grant& grant = attempt.candidate->grant;
  if (grant.flows.at(flow_index).is_released) return;
  context_.ledger->ReleaseFlow(grant, flow_index);
  attempt.open_demand.clear();
  if (--attempt.unreleased_count == 0) --transferring_count_;
}

bool AttemptTable::IncreaseSpeed(Attempt& attempt, double max_speed, TimePoint now) const {
  LinkLedger& ledger = *context_.ledger;
  Grant& grant = attempt.candidate->grant;
  double speed = 0;
  if (grant.speed > 0) {
    speed = ledger.GetReachableSpeed(grant, max_speed);
  } else {
    const std::vector<LinkDemand> demand = ledger.ComputeDemand(grant);
    max_speed = std::min(max_speed, ledger.GetIdleSpeed(demand));
    speed = std::min(max_speed, ledger.GetAvailableSpeed(demand, kMinStartFraction * max_speed));
  }
  // A further increase in the same poll needs no further message.
  if (speed <= grant.speed * (attempt.is_changed ? 1 : kMinIncreaseFactor)) return false;
  UpdateProgress(attempt, now);
  const bool was_held = grant.speed == 0;
  ledger.RaiseSpeed(grant, speed);
  if (was_held) RaiseUncontendedFlows(grant);
  return true;
}

// Leaves out the flows that are released.
std::span<const LinkDemand> AttemptTable::GetContendedDemand(Attempt& attempt) const {
  const Candidate& candidate = *attempt.candidate;
  if (attempt.unreleased_count == candidate.grant.flows.size())
    return candidate.GetContendedDemand();
  if (attempt.open_demand.empty()) {
    attempt.open_demand = context_.ledger->ComputeDemand(candidate.grant);
    attempt.open_demand.resize(context_.pricer->MoveContendedFirst(attempt.open_demand));
  }
  return attempt.open_demand;
}

// A flow on links with little backlog gets several times the rate that it needs. That fills the
// chain sooner, and later increases need messages only for the contended flows.
void AttemptTable::RaiseUncontendedFlows(Grant& grant) const {
  const double max_backlog_s = kUncontendedBacklogFraction * context_.pricer->longest_backlog_s();
  for (FlowGrant& flow : grant.flows) {
    bool is_uncontended = flow.source != flow.destination;
    context_.topology->VisitPath(flow.source, flow.destination, [&](LinkId link) {
      is_uncontended &= context_.pricer->GetBacklogSeconds(link) < max_backlog_s;
    });
    if (is_uncontended)
      context_.ledger->RaiseFlowRate(flow, kUncontendedRateFactor * flow.rate,
                                     kUncontendedFreeFraction);
  }
}

void AttemptTable::MarkChanged(AttemptId id, Attempt& attempt) {
  if (!std::exchange(attempt.is_changed, true)) changed_attempts_.push_back(id);
}

Admission AttemptTable::MakeAdmission(AttemptId id, Attempt& attempt) const {
  const Candidate& candidate = *attempt.candidate;
  Admission admission = {.attempt = id,
                         .stripe = context_.queue->group(candidate.stripe),
                         .plan = candidate.plan,
                         .flows = candidate.flows};
  admission.flow_rates.reserve(candidate.flows.size());
  admission.flow_frame_segments.reserve(candidate.flows.size());
  for (const FlowGrant& flow : std::span(candidate.grant.flows).first(candidate.flows.size())) {
    admission.flow_rates.push_back(flow.rate);
    admission.flow_frame_segments.push_back(flow.cost.frame_segments);
  }
  attempt.announced_rates = admission.flow_rates;
  return admission;
}

}  // namespace stripeline
