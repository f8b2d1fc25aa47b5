#include "scheduling/attempt_table.h"

#include <algorithm>

namespace stripeline {
namespace {

// A successor is dispatched this long before an attempt's expected end: the time to send its tasks
// and fill its chains.
constexpr Duration kHandoverLead = 100ms;
// An attempt is overdue this part of its transfer time after its expected end.
constexpr double kOverdueFraction = 0.25;
// Bounds the expected times at very low speeds.
constexpr double kMaxDurationSeconds = 3600;

constexpr double kDurationSmoothing = 0.05;

Duration GetTransferTime(double fraction, double speed) {
  return FromSeconds(fraction < kMaxDurationSeconds * speed ? fraction / speed
                                                            : kMaxDurationSeconds);
}

}  // namespace

Attempt& AttemptTable::Add(std::unique_ptr<Candidate> candidate, TimePoint now) {
  context_.nodes->ReserveSpace(candidate->plan);
  typical_duration_s_ += kDurationSmoothing * ((1 / candidate->target_speed) - typical_duration_s_);
  const AttemptId id = next_id_++;
  Attempt& attempt = *(attempts_[id] = std::make_unique<Attempt>());
  attempt.id = id;
  attempt.unreleased_count = candidate->grant.flows.size();
  attempt.candidate = std::move(candidate);
  attempt.admission_time = now;
  attempt.progress_time = now;
  if (attempt.is_transferring()) ++transferring_count_;
  AddReservations(attempt, 1);
  MarkChanged(attempt);
  return attempt;
}

void AttemptTable::ReleaseFlow(AttemptId id, size_t flow_index) {
  Attempt* attempt = Find(id);
  if (attempt == nullptr) return;
  ReleaseFlow(*attempt, flow_index);
  // The disks are busy until the last flow has ended.
  const size_t disk_count = attempt->grant().flows.size() - attempt->candidate->flows.size();
  if (attempt->unreleased_count == disk_count) ReleaseFlows(id);
}

void AttemptTable::ReleaseFlows(AttemptId id) {
  Attempt* attempt = Find(id);
  if (attempt == nullptr) return;
  for (size_t index = 0; attempt->is_transferring(); ++index) ReleaseFlow(*attempt, index);
  SetBacklogFraction(*attempt, 0);
}

void AttemptTable::ConfirmDecrease(AttemptId id) {
  Attempt* attempt = Find(id);
  if (attempt == nullptr) return;
  --attempt->unconfirmed_decrease_count;
  if (!attempt->has_pending_decrease()) context_.ledger->ConfirmDecrease(attempt->grant());
}

std::unique_ptr<Candidate> AttemptTable::Finish(AttemptId id) {
  ReleaseFlows(id);
  auto entry = attempts_.extract(id);
  if (entry.empty()) return nullptr;
  context_.nodes->ReleaseSpace(entry.mapped()->candidate->plan);
  return std::move(entry.mapped()->candidate);
}

void AttemptTable::AdvancePhases(TimePoint now) {
  while (!phase_ends_.empty()) {
    const auto [time, id] = phase_ends_.top();
    Attempt* attempt = Find(id);
    const bool is_stale =
        attempt == nullptr || attempt->phase_end != time || !attempt->is_transferring();
    if (!is_stale && time > now) return;
    phase_ends_.pop();
    if (is_stale) continue;
    if (attempt->phase == Attempt::Phase::kRunning) {
      AddReservations(*attempt, -1);
      SetPhase(*attempt, Attempt::Phase::kEnding,
               now + kHandoverLead + GetTransferTime(kOverdueFraction, attempt->grant().speed));
    } else {
      AddReservations(*attempt, 1);
      SetPhase(*attempt, Attempt::Phase::kOverdue, TimePoint::max());
    }
  }
}

TimePoint AttemptTable::GetNextPhaseEnd() const {
  return phase_ends_.empty() ? TimePoint::max() : phase_ends_.top().first;
}

void AttemptTable::UpdateBacklog(TimePoint now) {
  for (Attempt& attempt : attempts()) {
    if (!attempt.is_transferring()) continue;
    attempt.UpdateProgress(now);
    SetBacklogFraction(attempt, std::max(0.0, attempt.remaining_fraction));
  }
}

void AttemptTable::MarkChanged(Attempt& attempt) {
  if (!std::exchange(attempt.is_changed, true)) changed_attempts_.push_back(attempt.id);
}

Decisions AttemptTable::TakeDecisions() {
  Decisions decisions;
  for (const AttemptId id : changed_attempts_) {
    Attempt& attempt = *attempts_.at(id);
    attempt.is_changed = false;
    if (attempt.phase == Attempt::Phase::kRunning) ScheduleHandover(attempt);
    if (!std::exchange(attempt.is_announced, true)) {
      decisions.admissions.push_back(MakeAdmission(attempt));
      continue;
    }
    RateChange change = {.attempt = id, .is_decrease = std::exchange(attempt.is_decreased, false)};
    if (change.is_decrease) ++attempt.unconfirmed_decrease_count;
    for (uint32_t index = 0; index < attempt.announced_rates.size(); ++index) {
      const FlowGrant& flow = attempt.grant().flows[index];
      if (flow.is_released || flow.rate == attempt.announced_rates[index]) continue;
      attempt.announced_rates[index] = flow.rate;
      change.rates.push_back({.flow_index = index, .rate = flow.rate});
    }
    if (!change.rates.empty()) {
      decisions.rate_changes.push_back(std::move(change));
    } else if (change.is_decrease) {
      ConfirmDecrease(id);
    }
  }
  changed_attempts_.clear();
  return decisions;
}

Attempt* AttemptTable::Find(AttemptId id) {
  const auto entry = attempts_.find(id);
  return entry == attempts_.end() ? nullptr : entry->second.get();
}

std::span<const LinkDemand> AttemptTable::GetContendedDemand(Attempt& attempt) const {
  if (attempt.unreleased_count == attempt.grant().flows.size())
    return attempt.candidate->GetContendedDemand();
  if (attempt.open_demand.empty()) {
    attempt.open_demand = context_.ledger->ComputeDemand(attempt.grant());
    attempt.open_demand.resize(context_.pricer->MoveContendedFirst(attempt.open_demand));
  }
  return attempt.open_demand;
}

void AttemptTable::ReleaseFlow(Attempt& attempt, size_t flow_index) {
  const FlowGrant& flow = attempt.grant().flows.at(flow_index);
  if (flow.is_released) return;
  if (attempt.phase != Attempt::Phase::kEnding) {
    context_.reservations->AddFlow(flow, attempt.candidate->target_speed, -1);
    ++reservation_revision_;
  }
  context_.ledger->ReleaseFlow(attempt.grant(), flow_index);
  attempt.open_demand.clear();
  if (--attempt.unreleased_count == 0) --transferring_count_;
}

void AttemptTable::AddReservations(const Attempt& attempt, double weight) {
  for (const FlowGrant& flow : attempt.grant().flows) {
    if (!flow.is_released)
      context_.reservations->AddFlow(flow, attempt.candidate->target_speed, weight);
  }
  ++reservation_revision_;
}

void AttemptTable::SetPhase(Attempt& attempt, Attempt::Phase phase, TimePoint end) {
  attempt.phase = phase;
  attempt.phase_end = end;
  if (end != TimePoint::max()) phase_ends_.emplace(end, attempt.id);
}

void AttemptTable::ScheduleHandover(Attempt& attempt) {
  const double speed = attempt.grant().speed;
  const bool has_end = attempt.remaining_fraction < kMaxDurationSeconds * speed && speed > 0;
  SetPhase(attempt, Attempt::Phase::kRunning,
           has_end ? attempt.progress_time + GetTransferTime(attempt.remaining_fraction, speed) -
                         kHandoverLead
                   : TimePoint::max());
}

void AttemptTable::SetBacklogFraction(Attempt& attempt, double fraction) const {
  if (fraction == attempt.backlog_fraction) return;
  context_.pricer->AddBacklog(attempt.candidate->demand, fraction - attempt.backlog_fraction);
  attempt.backlog_fraction = fraction;
}

Admission AttemptTable::MakeAdmission(Attempt& attempt) const {
  const Candidate& candidate = *attempt.candidate;
  Admission admission = {.attempt = attempt.id,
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
