#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <queue>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "scheduling/attempt.h"

namespace stripeline {

// Owns the attempts in flight and what they hold: grants, reservations, disk space and backlog.
// Collects their changes into Decisions. RateController sets their rates.
class AttemptTable {
 public:
  explicit AttemptTable(const BatchContext& context) : context_(context) {}

  // Adds an attempt without rates. The reference is valid until its Finish().
  Attempt& Add(std::unique_ptr<Candidate> candidate, TimePoint now);
  void ReleaseFlow(AttemptId id, size_t flow_index);
  void ReleaseFlows(AttemptId id);
  void ConfirmDecrease(AttemptId id);
  // Releases everything that the attempt holds. Returns null if it has already ended.
  std::unique_ptr<Candidate> Finish(AttemptId id);

  // Moves the attempts whose phase has ended to their next Attempt::Phase.
  void AdvancePhases(TimePoint now);
  TimePoint GetNextPhaseEnd() const;
  // Removes the bytes sent since the last call from the pricer's backlog.
  void UpdateBacklog(TimePoint now);

  // Call after changing the rates of `attempt`.
  void MarkChanged(Attempt& attempt);
  // Returns the attempts added and the rates changed since the last call.
  Decisions TakeDecisions();

  // Returns null if the attempt has ended.
  Attempt* Find(AttemptId id);
  // Leaves out the flows that are released.
  std::span<const LinkDemand> GetContendedDemand(Attempt& attempt) const;

  // In the order of admission.
  auto attempts() {
    return std::views::transform(attempts_, [](auto& entry) -> Attempt& { return *entry.second; });
  }
  size_t size() const { return attempts_.size(); }
  size_t transferring_count() const { return transferring_count_; }
  // Increases whenever reservations are added or released.
  uint64_t reservation_revision() const { return reservation_revision_; }
  // The mean transfer time of recent attempts at their target speed.
  double typical_duration_s() const { return typical_duration_s_; }

 private:
  using PhaseEnd = std::pair<TimePoint, AttemptId>;

  void ReleaseFlow(Attempt& attempt, size_t flow_index);
  void AddReservations(const Attempt& attempt, double weight);
  void SetPhase(Attempt& attempt, Attempt::Phase phase, TimePoint end);
  void ScheduleHandover(Attempt& attempt);
  void SetBacklogFraction(Attempt& attempt, double fraction) const;
  Admission MakeAdmission(Attempt& attempt) const;

  BatchContext context_;
  // Pointers keep the tree shallow.
  absl::btree_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  std::vector<AttemptId> changed_attempts_;
  // An entry is stale unless its time is the attempt's phase_end.
  std::priority_queue<PhaseEnd, std::vector<PhaseEnd>, std::greater<>> phase_ends_;
  AttemptId next_id_ = 1;
  size_t transferring_count_ = 0;
  uint64_t reservation_revision_ = 0;
  double typical_duration_s_ = 1;
};

}  // namespace stripeline
