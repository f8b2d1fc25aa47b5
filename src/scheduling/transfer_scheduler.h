#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.h"
#include "scheduling/link_ledger.h"
#include "scheduling/speed_solver.h"
#include "scheduling/transfer.h"

namespace stripeline {

// Shares the links and disks of one traffic class among the transfers of archival, repair and
// compaction. See docs/scheduling.md. The owner works in rounds:
//
//   if (now >= next_round_time()) { BeginRound(now); Add() the transfers that fit; EndRound(); }
//   Poll(now), and send the rates that it returns.
//
// A transfer that cannot cross racks because of a stalled node (NodeState::is_stalled) yields its
// rates to the others until the node is back, except those of the stalled senders.
//
// Does no I/O and reads no clock. Not thread-safe. Calls for an unknown transfer are ignored.
class TransferScheduler {
 public:
  // At its target speed a transfer takes one in this many parts of its busiest link. A decode needs
  // eight or more uplinks at once, which large parts leave unevenly filled.
  static constexpr double kStripesPerLink = 3;
  static constexpr double kRepairsPerLink = 6;

  // `topology` must outlive the scheduler. `concurrency_factor` divides every target speed.
  TransferScheduler(const Topology& topology, const LedgerOptions& options,
                    int concurrency_factor = 1, double transfers_per_link = kStripesPerLink);
  TransferScheduler(const TransferScheduler&) = delete;
  TransferScheduler& operator=(const TransferScheduler&) = delete;

  // Call after links were added or shares changed.
  void RefreshBudgets();
  void SetCustomerLoad(LinkId link, double rate);
  void SetBudgetFraction(LinkId link, double fraction);
  // Above zero, and raised by the calls above and by SetClusterSlowdown().
  uint64_t budget_revision() const { return budget_revision_; }
  void SetSlowdown(LinkId link, double slowdown) { ledger_.SetSlowdown(link, slowdown); }
  // For a cluster whose transfers take `slowdown` times as long as their rates imply. Each then
  // reserves a larger part of its links, so that only as many run as the machines can serve.
  void SetClusterSlowdown(double slowdown);

  Transfer CreateTransfer(const Plan& plan);
  // Returns the speed at which `transfer` takes a fair part of its busiest link, or zero if a
  // budget is too low for it.
  double GetTargetSpeed(const Transfer& transfer) const;
  // Returns whether a flow of `transfer` has longer frames than the current caps would give it.
  bool HasOversizedFrames(const Transfer& transfer) const;
  // Returns whether the allowances of `transfer` exceed what a cap leaves to flows, or take most of
  // a budget because its frames are oversized. A node cannot resize the frames of a running flow.
  bool IsStarved(const Transfer& transfer) const;

  TimePoint next_round_time() const { return next_round_time_; }
  // Makes rounds, and with them rate changes, less frequent than they would be.
  void SetMinRoundInterval(Duration interval) { min_round_interval_ = interval; }
  // Computes the reservations of all ranks.
  void BeginRound(TimePoint now);
  // Reserves the target rates of the transfers up to `max_rank` that will outlast this round.
  void ComputeReservations(int max_rank);
  // Negative if `link` is oversubscribed.
  double GetUnreservedRate(LinkId link) const { return unreserved_rates_[link]; }
  // Returns how far the reservations may exceed the budget; the solver then slows the transfers.
  double GetMaxExcessRate(LinkId link) const;
  // Returns whether so much of `link` is unreserved that it is worth looking for a transfer.
  bool HasUnreservedRate(LinkId link) const;
  // Returns whether the reservations leave room for `transfer` at its target speed.
  bool CanAdmit(const Transfer& transfer) const;
  // A transfer of a lower `rank` is more urgent, and gets most of each link that they share.
  TransferId Add(Transfer transfer, int rank = 0);
  // Solves for new speeds, and lowers the flows whose capacity others need.
  void EndRound();

  // Raises speeds as far as capacity has become free. Returns the changes since the last call,
  // except for transfers that were added since: Find() has their first rates.
  std::vector<RateChange> Poll(TimePoint now);

  // Frees the capacity of one flow. Call only once the sender can no longer transmit: its task has
  // returned, its cancellation is acknowledged, or its lease and sockets have expired.
  void ReleaseFlow(TransferId id, size_t flow_index);
  // The same for all flows. Ends the transfer.
  void Remove(TransferId id);
  // The flow's sender has applied its rate of one RateChange with is_decrease. Call once for each.
  void ConfirmDecrease(TransferId id, size_t flow_index);

  // Returns null if the transfer has ended.
  const Transfer* Find(TransferId id) const;
  // The transfer must not have ended.
  TransferProgress GetProgress(TransferId id) const { return entries_.at(id)->GetProgress(); }
  size_t size() const { return entries_.size(); }
  // The wire bytes that the transfers have yet to put on each link, as of BeginRound().
  std::span<const double> remaining_bytes() const { return remaining_bytes_; }
  // The payload rate of the transfers on `link`, as of BeginRound().
  double GetPacedRate(LinkId link) const { return paced_rates_[link]; }
  const LinkLedger& ledger() const { return ledger_; }

 private:
  struct Entry {
    TransferId id = 0;
    Transfer transfer;
    int rank = 0;
    double target_plans_per_s = 0;
    double solved_plans_per_s = 0;
    // The fraction that is left at `progress_time` if flows reach their rates. Negative once the
    // transfer is late.
    double remaining_fraction = 1;
    TimePoint progress_time;
    // Expected to end before the next round. Its links are planned for its successors.
    bool is_ending = false;
    bool is_stalled = false;
    std::vector<LinkDemand> stalled_demand;  // Only while `is_stalled`.
    bool has_stale_demand = false;
    std::vector<double> announced_rates;  // Empty until the first Poll().
    int limiting_flow_count = 0;          // The flows whose announced rate has no surplus.
    bool is_changed = false;
    bool is_decreased = false;
    TimePoint decrease_time;  // Of the last announcement.

    bool HasUnconfirmedDecrease() const;
    double plans_per_s() const { return transfer.grant.plans_per_s; }
    TransferProgress GetProgress() const;
    void UpdateProgress(TimePoint now);
  };

  // A transfer below its solved speed. It waits until `link` has `rate` free.
  struct PendingIncrease {
    TransferId id = 0;
    LinkId link = kNoLink;
    double rate = 0;
  };

  Entry* FindEntry(TransferId id);
  // Returns the smallest change of speed that is worth its messages.
  double GetMinSpeedChange(const Entry& entry) const;
  bool NeedsIncrease(const Entry& entry) const;
  void UpdateControlLatency();
  bool RefreshDemand(Entry& entry);
  bool IsBlockedByStall(const Entry& entry) const;
  void Reserve(const Entry& entry);
  bool HasOverloadedLink(const Entry& entry) const;
  void SolveSpeeds(std::span<Entry* const> entries, std::span<Entry* const> unchanged_entries);
  void LowerRates(std::vector<Entry*> entries);
  bool RaiseSpeed(Entry& entry, PendingIncrease& pending);
  void RaiseFlowsOnIdleLinks(Entry& entry);
  void MarkChanged(Entry& entry);

  const Topology* topology_;
  LinkLedger ledger_;
  SpeedSolver solver_;
  int concurrency_factor_;
  double transfers_per_link_;
  double cluster_slowdown_ = 1;
  absl::btree_map<TransferId, std::unique_ptr<Entry>> entries_;
  TransferId next_id_ = 1;
  std::vector<PendingIncrease> pending_increases_;
  std::vector<TransferId> changed_ids_;
  std::vector<NodeId> stalled_nodes_;  // As of BeginRound().
  // The median time from a decrease to its confirmation, for which the freed rate is unused.
  double control_latency_s_;
  double settled_latency_s_;                         // Follows it, and rises slowly.
  std::vector<TimePoint> confirmed_decrease_times_;  // Since the last Poll().
  // By LinkId.
  std::vector<double> unreserved_rates_;
  std::vector<double> remaining_bytes_;
  std::vector<double> paced_rates_;
  std::vector<double> excess_rates_;  // Scratch space of LowerRates().
  uint64_t budget_revision_ = 0;
  uint64_t round_budget_revision_ = 0;  // As of BeginRound().
  Duration min_round_interval_{};
  TimePoint now_;
  TimePoint round_time_;
  TimePoint next_round_time_;
};

}  // namespace stripeline
