#include "scheduling/transfer_scheduler.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "planning/flow_pace.h"

namespace stripeline {
namespace {

// journal/scheduler-design.md has the measurements behind these constants.

// A plan needs the disks of at least 14 nodes at once, which only small parts allow.
constexpr double kTransfersPerDisk = 8;
// A late transfer waits for one of its disks, so it keeps only this part of its rate on each. The
// disks' own queues enforce the share.
constexpr float kLateDiskFraction = 0.25;
// It takes more if its flows' allowances would otherwise exceed this part of its rates.
constexpr double kMaxAllowanceFraction = 0.04;
constexpr double kStarvingAllowanceFraction = 0.75;
// A shorter transfer would lose too large a part of its grant to its start and end.
constexpr Duration kMinTargetDuration = 1300ms;
constexpr double kMinTargetDurationInLatencies = 50;
// The bounds and the step of the estimate of the control latency.
constexpr Duration kMinControlLatency = 10ms;
constexpr Duration kMaxControlLatency = 50ms;
constexpr double kLatencyStepFactor = 1.005;
// Overload raises the latency seconds before any transfer has ended late. Longer transfers would
// add to it, so their duration follows by at most this factor a second.
constexpr double kMaxLatencyGrowthFactor = 1.2;
constexpr double kMaxOversubscription = 0.15;
constexpr double kMinUnreservedFraction = 0.04;
// Bounds the solved speed, and the rate of a flow on idle links, relative to the target.
constexpr double kMaxSpeedFactor = 8;
// A flow takes at most this part of the unreserved rate of its path beyond what it needs.
constexpr double kSurplusFraction = 0.1;

// A round takes time in proportion to the transfers, so few of them get up to twice as many rounds.
constexpr double kRoundsPerTransfer = 30;
constexpr double kManyTransferCount = 128;
constexpr Duration kMinRoundInterval = 25ms;
constexpr Duration kMaxRoundInterval = 1s;
// From the admission of a transfer until its nodes are ready to send.
constexpr Duration kDispatchTime = 30ms;
// A node also reads the first run of each source before it sends: for up to this many access times.
constexpr double kStartupAccessCount = 32;
// A transfer that is late by this part of its time is no longer expected to end.
constexpr double kOverdueFraction = 0.25;
// A change costs messages, so it must move the transfer's end by this many control latencies for
// each flow that has no surplus.
constexpr double kSavedLatenciesPerFlow = 2;
// And by this part of its target duration: long transfers run on slow links, whose control reserve
// holds few messages.
constexpr double kMinSavedFraction = 0.015;
constexpr double kMinSurplusFraction = 0.05;
constexpr double kMaxIgnoredChange = 0.3;
// A held transfer starts once this part of its solved speed is free.
constexpr double kMinStartFraction = 0.4;
// The weight of a transfer in the solver, relative to one of the next rank.
constexpr double kRankWeight = 16;

}  // namespace

TransferProgress TransferScheduler::Entry::GetProgress() const {
  return {.remaining_fraction = remaining_fraction,
          .plans_per_s = is_stalled ? 0 : plans_per_s(),
          .time = progress_time};
}

void TransferScheduler::Entry::UpdateProgress(TimePoint now) {
  remaining_fraction = GetProgress().GetRemainingFraction(now);
  progress_time = now;
}

bool TransferScheduler::Entry::HasUnconfirmedDecrease() const {
  return is_decreased || std::ranges::any_of(transfer.grant.flows, [](const FlowGrant& flow) {
           return flow.unconfirmed_count > 0;
         });
}

TransferScheduler::TransferScheduler(const Topology& topology, const LedgerOptions& options,
                                     int concurrency_factor, double transfers_per_link)
    : topology_(&topology),
      ledger_(topology, options),
      concurrency_factor_(concurrency_factor),
      transfers_per_link_(transfers_per_link),
      control_latency_s_(ToSeconds(kMinControlLatency)),
      settled_latency_s_(control_latency_s_) {
  RefreshBudgets();
}

void TransferScheduler::RefreshBudgets() {
  ledger_.RefreshBudgets();
  unreserved_rates_.resize(topology_->link_id_limit());
  paced_rates_.resize(topology_->link_id_limit());
  remaining_bytes_.resize(topology_->link_id_limit());
  next_round_time_ = now_;
  ++budget_revision_;
}

void TransferScheduler::SetCustomerLoad(LinkId link, double rate) {
  ledger_.SetCustomerLoad(link, rate);
  ++budget_revision_;
}

void TransferScheduler::SetBudgetFraction(LinkId link, double fraction) {
  ledger_.SetBudgetFraction(link, fraction);
  ++budget_revision_;
}

void TransferScheduler::SetClusterSlowdown(double slowdown) {
  if (std::exchange(cluster_slowdown_, slowdown) != slowdown) ++budget_revision_;
}

Transfer TransferScheduler::CreateTransfer(const Plan& plan) {
  Transfer transfer{.flows = ListFlows(plan)};
  transfer.grant = ledger_.CreateGrant(transfer.flows);
  for (size_t index = 0; index < transfer.flows.size(); ++index) {
    transfer.grant.flows[index].paced_bytes /= GetFlowTimeFraction(plan, transfer.flows[index]);
  }
  transfer.demand = ledger_.ComputeDemand(transfer.grant);
  if (topology_->total_cap(LinkKind::kDisk) == 0) return transfer;
  for (const auto& [link, bytes] : ComputeLinkBytes(plan, *topology_)) {
    if (GetLinkKind(link) != LinkKind::kDisk || std::isinf(ledger_.GetBudget(link))) continue;
    const auto disk_bytes = static_cast<float>(bytes);
    transfer.demand.push_back({.link = link, .wire_bytes = disk_bytes, .paced_bytes = disk_bytes});
    ++transfer.disk_count;
    const double startup_bytes = std::min<double>(
        disk_bytes, kStartupAccessCount * topology_->node(GetLinkOwner(link)).disks.access_bytes);
    transfer.disk_startup_s =
        std::max(transfer.disk_startup_s, startup_bytes / ledger_.GetBudget(link));
  }
  return transfer;
}

double TransferScheduler::GetTargetSpeed(const Transfer& transfer) const {
  // Busy machines also confirm late. But their links have slack, so idle grants then cost little.
  const double latency_s = settled_latency_s_ / (cluster_slowdown_ * cluster_slowdown_);
  double plans_per_s = cluster_slowdown_ / std::max(ToSeconds(kMinTargetDuration),
                                                    kMinTargetDurationInLatencies * latency_s);
  for (const LinkDemand& entry : transfer.demand) {
    const double budget = ledger_.GetBudget(entry.link);
    if (GetLinkKind(entry.link) == LinkKind::kDisk) {
      plans_per_s = std::min(plans_per_s, budget / kTransfersPerDisk / entry.wire_bytes);
      continue;
    }
    const double charge = std::clamp<double>(entry.allowance_bytes / kMaxAllowanceFraction,
                                             budget / transfers_per_link_, budget);
    plans_per_s = std::min(plans_per_s, (charge - entry.allowance_bytes) / entry.paced_bytes);
  }
  return std::max(plans_per_s, 0.0) / concurrency_factor_;
}

bool TransferScheduler::HasOversizedFrames(const Transfer& transfer) const {
  return !std::ranges::equal(transfer.grant.flows, ledger_.CreateGrant(transfer.flows).flows,
                             [](const FlowGrant& planned, const FlowGrant& current) {
                               return planned.is_released ||
                                      planned.cost.frame_segments <= current.cost.frame_segments;
                             });
}

bool TransferScheduler::IsStarved(const Transfer& transfer) const {
  return std::ranges::any_of(transfer.demand, [&](const LinkDemand& entry) {
    return entry.allowance_bytes > kStarvingAllowanceFraction * ledger_.GetBudget(entry.link) &&
           (entry.allowance_bytes >= ledger_.GetCapBudget(entry.link) ||
            HasOversizedFrames(transfer));
  });
}

void TransferScheduler::BeginRound(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(round_time_, now), kMaxRoundInterval);
  settled_latency_s_ =
      std::min(control_latency_s_,
               settled_latency_s_ * std::pow(kMaxLatencyGrowthFactor, ToSeconds(elapsed)));
  now_ = now;
  ledger_.AdvanceTime(now);
  const bool have_budgets_changed =
      std::exchange(round_budget_revision_, budget_revision_) != budget_revision_;
  stalled_nodes_.clear();
  for (NodeId node = 0; node < topology_->node_count(); ++node) {
    if (topology_->node_state(node).is_stalled) stalled_nodes_.push_back(node);
  }
  double total_plans_per_s = 0;
  for (const auto& [id, entry] : entries_) {
    entry->UpdateProgress(now);
    entry->is_stalled = IsBlockedByStall(*entry);
    if (entry->is_stalled)
      entry->stalled_demand = ledger_.ComputeStalledDemand(entry->transfer.grant);
    if (RefreshDemand(*entry) || have_budgets_changed)
      entry->target_plans_per_s = GetTargetSpeed(entry->transfer);
    total_plans_per_s += std::max(entry->plans_per_s(), entry->target_plans_per_s);
  }
  const double mean_duration_s =
      total_plans_per_s > 0 ? static_cast<double>(size()) / total_plans_per_s : 0;
  const double round_count =
      kRoundsPerTransfer *
      std::clamp(kManyTransferCount / static_cast<double>(size() + 1), 1.0, 2.0);
  const double interval_s = std::min(mean_duration_s / round_count, ToSeconds(kMaxRoundInterval));
  const Duration interval = std::max(kMinRoundInterval, FromSeconds(interval_s));
  next_round_time_ = now + std::max(interval, min_round_interval_);

  std::ranges::fill(remaining_bytes_, 0);
  std::ranges::fill(paced_rates_, 0);
  for (const auto& [id, entry] : entries_) {
    const double lead_s = ToSeconds(interval + kDispatchTime) + entry->transfer.disk_startup_s;
    const double fraction = entry->remaining_fraction;
    for (LinkDemand& disk : std::span(entry->transfer.demand).last(entry->transfer.disk_count)) {
      if (fraction < 0) disk.paced_bytes = kLateDiskFraction * disk.wire_bytes;
    }
    entry->is_ending = fraction < entry->plans_per_s() * lead_s && fraction > -kOverdueFraction &&
                       entry->plans_per_s() > 0 && !entry->is_stalled && !HasOverloadedLink(*entry);
    for (const LinkDemand& demand : entry->transfer.demand) {
      if (fraction > 0) paced_rates_[demand.link] += entry->plans_per_s() * demand.paced_bytes;
      remaining_bytes_[demand.link] += std::max(fraction, 0.0) * demand.wire_bytes;
    }
  }
  ComputeReservations(std::numeric_limits<int>::max());
}

void TransferScheduler::ComputeReservations(int max_rank) {
  for (const LinkId link : topology_->links()) unreserved_rates_[link] = ledger_.GetBudget(link);
  for (const auto& [id, entry] : entries_) {
    if (!entry->is_ending && entry->rank <= max_rank) Reserve(*entry);
  }
  for (const NodeId node : stalled_nodes_) {
    // A plan through a dead node must still fit, so that its owner notices and replaces it.
    if (!topology_->node_state(node).alive) continue;
    for (const LinkId link : {GetNodeInLink(node), GetNodeOutLink(node)}) {
      unreserved_rates_[link] = -ledger_.GetBudget(link);
    }
  }
}

double TransferScheduler::GetMaxExcessRate(LinkId link) const {
  return kMaxOversubscription * ledger_.GetBudget(link);
}

bool TransferScheduler::HasUnreservedRate(LinkId link) const {
  return unreserved_rates_[link] > kMinUnreservedFraction * ledger_.GetBudget(link);
}

bool TransferScheduler::CanAdmit(const Transfer& transfer) const {
  const double plans_per_s = GetTargetSpeed(transfer);
  return plans_per_s > 0 && std::ranges::all_of(transfer.demand, [&](const LinkDemand& entry) {
           return (plans_per_s * entry.paced_bytes) - unreserved_rates_[entry.link] <=
                  GetMaxExcessRate(entry.link);
         });
}

TransferId TransferScheduler::Add(Transfer transfer, int rank) {
  const TransferId id = next_id_++;
  Entry& entry = *(entries_[id] = std::make_unique<Entry>());
  entry.id = id;
  entry.rank = rank;
  entry.target_plans_per_s = GetTargetSpeed(transfer);
  entry.transfer = std::move(transfer);
  entry.progress_time = now_;
  Reserve(entry);
  MarkChanged(entry);
  return id;
}

void TransferScheduler::EndRound() {
  std::vector<Entry*> entries;
  for (const auto& [id, entry] : entries_) {
    if (!entry->is_ending && !entry->transfer.demand.empty()) entries.push_back(entry.get());
  }
  SolveSpeeds(entries, {});
  // Transfers near their solved speed keep their rates, and the others share what is left.
  std::vector<Entry*> changed_entries;
  std::vector<Entry*> unchanged_entries;
  for (Entry* entry : entries) {
    const bool is_unchanged =
        std::abs(entry->solved_plans_per_s - entry->plans_per_s()) < GetMinSpeedChange(*entry) &&
        !entry->is_stalled && !HasOverloadedLink(*entry);
    if (is_unchanged) entry->solved_plans_per_s = entry->plans_per_s();
    (is_unchanged ? unchanged_entries : changed_entries).push_back(entry);
  }
  SolveSpeeds(changed_entries, unchanged_entries);
  LowerRates(entries);
  pending_increases_.clear();
  for (Entry* entry : entries) {
    if (NeedsIncrease(*entry)) pending_increases_.push_back({entry->id});
    if (entry->announced_rates.empty()) RaiseFlowsOnIdleLinks(*entry);
  }
}

std::vector<RateChange> TransferScheduler::Poll(TimePoint now) {
  now_ = now;
  UpdateControlLatency();
  std::erase_if(pending_increases_, [&](PendingIncrease& pending) {
    if (pending.link != kNoLink && ledger_.GetFreeRate(pending.link) < pending.rate) return false;
    Entry* entry = FindEntry(pending.id);
    return entry == nullptr || (!entry->HasUnconfirmedDecrease() && RaiseSpeed(*entry, pending));
  });

  std::vector<RateChange> changes;
  for (const TransferId id : std::exchange(changed_ids_, {})) {
    Entry* entry = FindEntry(id);
    if (entry == nullptr) continue;
    entry->is_changed = false;
    std::vector<FlowGrant>& flows = entry->transfer.grant.flows;
    const bool is_new = entry->announced_rates.empty();
    entry->announced_rates.resize(flows.size());
    RateChange change{.transfer = id, .is_decrease = std::exchange(entry->is_decreased, false)};
    entry->limiting_flow_count = 0;
    for (uint32_t index = 0; index < flows.size(); ++index) {
      const double rate = flows[index].rate;
      const double surplus = rate - (entry->plans_per_s() * flows[index].paced_bytes);
      if (rate > 0 && surplus < kMinSurplusFraction * rate) ++entry->limiting_flow_count;
      if (std::exchange(entry->announced_rates[index], rate) == rate) continue;
      if (flows[index].is_released) continue;
      change.rates.push_back({.flow_index = index, .rate = rate});
      if (change.is_decrease) ++flows[index].unconfirmed_count;
    }
    if (is_new || change.rates.empty()) continue;
    if (change.is_decrease) entry->decrease_time = now;
    changes.push_back(std::move(change));
  }
  return changes;
}

void TransferScheduler::ReleaseFlow(TransferId id, size_t flow_index) {
  Entry* entry = FindEntry(id);
  if (entry == nullptr) return;
  ledger_.ReleaseFlow(entry->transfer.grant, flow_index);
  entry->has_stale_demand = true;
}

void TransferScheduler::Remove(TransferId id) {
  if (const auto entry = entries_.extract(id)) ledger_.Release(entry.mapped()->transfer.grant);
}

void TransferScheduler::ConfirmDecrease(TransferId id, size_t flow_index) {
  Entry* entry = FindEntry(id);
  if (entry == nullptr) return;
  FlowGrant& flow = entry->transfer.grant.flows.at(flow_index);
  if (flow.is_released) return;
  if (--flow.unconfirmed_count == 0 && flow.rate == entry->announced_rates[flow_index]) {
    ledger_.ConfirmDecrease(flow);
    confirmed_decrease_times_.push_back(entry->decrease_time);
  }
}

const Transfer* TransferScheduler::Find(TransferId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second->transfer;
}

TransferScheduler::Entry* TransferScheduler::FindEntry(TransferId id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.get();
}

double TransferScheduler::GetMinSpeedChange(const Entry& entry) const {
  const double plans_per_s = entry.plans_per_s();
  if (plans_per_s == 0) return kMinStartFraction * entry.solved_plans_per_s;
  const double saved_s =
      std::max(kSavedLatenciesPerFlow * control_latency_s_ * entry.limiting_flow_count,
               kMinSavedFraction / entry.target_plans_per_s);
  return plans_per_s *
         std::min(kMaxIgnoredChange, saved_s * plans_per_s / std::abs(entry.remaining_fraction));
}

bool TransferScheduler::NeedsIncrease(const Entry& entry) const {
  return entry.solved_plans_per_s > entry.plans_per_s() + GetMinSpeedChange(entry);
}

void TransferScheduler::UpdateControlLatency() {
  for (const TimePoint decrease_time : confirmed_decrease_times_) {
    const bool is_longer = ToSeconds(now_ - decrease_time) > control_latency_s_;
    control_latency_s_ *= is_longer ? kLatencyStepFactor : 1 / kLatencyStepFactor;
    control_latency_s_ = std::clamp(control_latency_s_, ToSeconds(kMinControlLatency),
                                    ToSeconds(kMaxControlLatency));
  }
  confirmed_decrease_times_.clear();
}

// Returns whether the demand has changed. The disks are busy until the last flow has ended.
bool TransferScheduler::RefreshDemand(Entry& entry) {
  if (!std::exchange(entry.has_stale_demand, false)) return false;
  Transfer& transfer = entry.transfer;
  std::vector<LinkDemand> demand = ledger_.ComputeDemand(transfer.grant);
  if (demand.empty()) transfer.disk_count = 0;
  demand.insert(demand.end(), transfer.disks().begin(), transfer.disks().end());
  transfer.demand = std::move(demand);
  return true;
}

// A chain that stays within its rack, as that of a second core rack does, delays no other flow.
bool TransferScheduler::IsBlockedByStall(const Entry& entry) const {
  if (stalled_nodes_.empty()) return false;
  const std::vector<FlowGrant>& flows = entry.transfer.grant.flows;
  const auto is_blocking = [&](NodeId node) {
    if (!topology_->node_state(node).is_stalled) return false;
    const RackId rack = topology_->rack_of(node);
    return std::ranges::any_of(flows, [&](const FlowGrant& flow) {
      return !flow.is_released && (topology_->rack_of(flow.source) == rack) !=
                                      (topology_->rack_of(flow.destination) == rack);
    });
  };
  return std::ranges::any_of(flows, [&](const FlowGrant& flow) {
    return !flow.is_released && (is_blocking(flow.source) || is_blocking(flow.destination));
  });
}

void TransferScheduler::Reserve(const Entry& entry) {
  const double plans_per_s = entry.is_stalled ? 1 : entry.target_plans_per_s;
  for (const LinkDemand& demand : entry.is_stalled ? entry.stalled_demand : entry.transfer.demand) {
    unreserved_rates_[demand.link] -= (plans_per_s * demand.paced_bytes) + demand.allowance_bytes;
  }
}

bool TransferScheduler::HasOverloadedLink(const Entry& entry) const {
  return std::ranges::any_of(entry.transfer.demand, [this](const LinkDemand& demand) {
    return ledger_.IsOverloaded(demand.link);
  });
}

void TransferScheduler::SolveSpeeds(std::span<Entry* const> entries,
                                    std::span<Entry* const> unchanged_entries) {
  std::vector<int> ranks;
  for (const Entry* entry : entries) {
    if (std::ranges::count(ranks, entry->rank) == 0) ranks.push_back(entry->rank);
  }
  std::vector<SpeedRequest> requests;
  requests.reserve(entries.size());
  for (Entry* entry : entries) {
    if (entry->is_stalled) {
      requests.push_back({.demand = entry->stalled_demand, .max_plans_per_s = 1});
      continue;
    }
    const auto lower_rank_count =
        std::ranges::count_if(ranks, [&](int rank) { return rank > entry->rank; });
    requests.push_back({.demand = entry->transfer.demand,
                        .weight = std::pow(kRankWeight, lower_rank_count),
                        .max_plans_per_s = kMaxSpeedFactor * entry->target_plans_per_s});
  }
  for (const Entry* entry : unchanged_entries) {
    requests.push_back({.demand = entry->transfer.demand, .max_plans_per_s = entry->plans_per_s()});
  }
  const std::vector<double> plans_per_s_by_request = solver_.Solve(ledger_, requests);
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index]->solved_plans_per_s = plans_per_s_by_request[index];
  }
}

// Lowers a flow to its solved rate only if a link on its path would otherwise exceed its budget
// once the useful increases are made. The largest decreases come first.
void TransferScheduler::LowerRates(std::vector<Entry*> entries) {
  excess_rates_.resize(topology_->link_id_limit());
  for (const LinkId link : topology_->links()) excess_rates_[link] = -ledger_.GetFreeRate(link);
  const auto add_excess = [&](const FlowGrant& flow, double old_rate, double new_rate) {
    if (new_rate == old_rate) return;
    const double count_change = (new_rate > 0 ? 1 : 0) - (old_rate > 0 ? 1 : 0);
    ledger_.VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      excess_rates_[link] += (ratio * (new_rate - old_rate)) + (count_change * allowance);
    });
  };
  for (const auto& [id, entry] : entries_) {
    const bool is_raised = !entry->is_ending && NeedsIncrease(*entry);
    const double plans_per_s = is_raised ? entry->solved_plans_per_s : 0;
    for (const FlowGrant& flow : entry->transfer.grant.flows) {
      const double rate = std::max(flow.rate, plans_per_s * flow.paced_bytes);
      add_excess(flow, flow.charged_rate, entry->is_ending || flow.is_released ? 0 : rate);
    }
  }
  std::ranges::sort(entries, {}, [](const Entry* entry) {
    return std::pair(
        entry->plans_per_s() > 0 ? entry->solved_plans_per_s / entry->plans_per_s() : 0, entry->id);
  });
  for (Entry* entry : entries) {
    Grant& grant = entry->transfer.grant;
    for (FlowGrant& flow : grant.flows) {
      const double rate = entry->solved_plans_per_s * flow.paced_bytes;
      if (flow.rate <= rate) continue;
      // A stalled sender frees nothing. It gets a lower rate only for the sake of a lower cap.
      const bool is_sender_stalled = topology_->node_state(flow.source).is_stalled;
      bool is_needed = false;
      ledger_.VisitCharges(flow, [&](LinkId link, double ratio, double /*allowance*/) {
        // Acknowledgements are too small a part of a link to slow their flow for.
        is_needed |= excess_rates_[link] > 0 &&
                     ((ratio >= 1 && !is_sender_stalled) || ledger_.IsOverloaded(link));
      });
      if (!is_needed) continue;
      add_excess(flow, std::exchange(flow.rate, rate), rate);
      grant.plans_per_s = std::min(grant.plans_per_s, entry->solved_plans_per_s);
      entry->is_decreased = true;
      MarkChanged(*entry);
    }
  }
}

// Returns whether no further increase is useful. Otherwise records the link that blocks it.
bool TransferScheduler::RaiseSpeed(Entry& entry, PendingIncrease& pending) {
  entry.UpdateProgress(now_);
  Grant& grant = entry.transfer.grant;
  if (!NeedsIncrease(entry)) return true;
  const LinkLedger::Reach reach = ledger_.GetReachableSpeed(grant, entry.solved_plans_per_s);
  if (reach.plans_per_s > entry.plans_per_s() + GetMinSpeedChange(entry)) {
    ledger_.RaiseSpeed(grant, reach.plans_per_s);
    MarkChanged(entry);
  }
  if (reach.link == kNoLink) return true;
  pending.link = reach.link;
  pending.rate = std::nextafter(ledger_.GetFreeRate(reach.link), kUnlimitedRate);
  return false;
}

// A flow within a rack starts at once and with a surplus if its links are idle. That fills its
// chain while the other flows are still held, and later increases need no message for it.
void TransferScheduler::RaiseFlowsOnIdleLinks(Entry& entry) {
  if (entry.solved_plans_per_s == 0) return;
  for (FlowGrant& flow : entry.transfer.grant.flows) {
    if (topology_->rack_of(flow.source) != topology_->rack_of(flow.destination)) continue;
    const double target_rate = entry.target_plans_per_s * flow.paced_bytes;
    const double spare_rate = ledger_.GetFreePathRate(flow) - target_rate;
    if (spare_rate <= 0) continue;
    ledger_.RaiseFlowRate(flow, std::min(target_rate + (kSurplusFraction * spare_rate),
                                         kMaxSpeedFactor * target_rate));
  }
}

void TransferScheduler::MarkChanged(Entry& entry) {
  if (!std::exchange(entry.is_changed, true)) changed_ids_.push_back(entry.id);
}

}  // namespace stripeline
