#pragma once

#include <functional>

#include "client/meta_groups.h"
#include "meta/group_gate.h"

namespace stripeline {

// What the writer's background work across metadata groups needs. Used from the store's event loop.
// The constructor's arguments must outlive it.
class BackgroundWriter {
 public:
  BackgroundWriter(ReplicatedStore& store, GroupGate& gate, MetaGroups& groups,
                   const metadata::Environment& environment, BlockingPool& scan_pool)
      : store_(store), gate_(gate), groups_(groups), environment_(environment), pool_(scan_pool) {}

  // Returns once this member is the writer of one of several groups, and `is_due` holds for its
  // latest state.
  Task<void> WaitUntilDue(std::function<bool(const metadata::Reader&)> is_due);

  // Returns the result of `read` on a linearizable snapshot. It runs on another thread.
  template <typename Function>
  auto Read(Function read)
      -> Task<absl::StatusOr<std::invoke_result_t<Function, const metadata::Reader&>>> {
    CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
    co_return co_await pool_.Run([&] { return read(metadata::Reader(*snapshot)); });
  }

  // Runs `step` as a transaction that yields to the customers', after a dry run on another thread.
  // It must own what it uses.
  using Step = std::function<absl::Status(metadata::Transaction&)>;
  Task<absl::Status> RunStep(Step step, bool is_bulk = true);

  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(GroupId group, Request request) {
    CO_RETURN_IF_ERROR(co_await FindGroup(group));
    co_return co_await groups_.group(group).Call(std::move(request), kCallTimeout);
  }

  Task<absl::Status> CatchUpWithRoot() { return gate_.CatchUpWithRoot(); }

  // A *witness round* compares this group's history with what the root and most nodes have seen,
  // and makes them witnesses of every entry that precedes it. BeginWitnessRound returns the time
  // from which EndWitnessRound may be called. Both fail while deletes are frozen.
  Task<absl::StatusOr<TimePoint>> BeginWitnessRound();
  Task<absl::Status> EndWitnessRound();

 private:
  static constexpr Duration kCallTimeout = 5s;

  Task<absl::Status> FindGroup(GroupId group);
  Task<absl::Status> CheckHistoryAtRoot();

  ReplicatedStore& store_;
  GroupGate& gate_;
  MetaGroups& groups_;
  const metadata::Environment& environment_;
  BlockingPool& pool_;
};

}  // namespace stripeline
