#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "archiver/meta_retry.h"
#include "client/meta_groups.h"
#include "net/async.h"

namespace stripeline {

// Tells which metadata groups are down, and ends the leader's waits for them, so that such a group
// delays only its own blocks. The root never counts as down: without it there is no leader.
//
// Used from one event loop. It lives as long as the leadership.
class GroupMonitor {
 public:
  GroupMonitor(Executor executor, MetaGroups& groups);

  void Start();

  MetaGroups& groups() const { return groups_; }
  GroupId group_count() const { return groups_.group_count(); }
  // A group stays down until the requests that Await() has abandoned are answered.
  bool IsDown(GroupId group) const;

  // Returns the result of `request`, or Unavailable once `group` is down. The request then goes on
  // in the background, so it must not refer to its caller.
  template <typename Response>
  Task<absl::StatusOr<Response>> Await(GroupId group, Task<absl::StatusOr<Response>> request) {
    if (group == kRootGroup) return request;
    return AwaitUntilDown(group, std::move(request));
  }

  // CallUntilAnswered() under Await(). Sends nothing to a group that is down.
  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(GroupId group, Request request) {
    if (IsDown(group)) co_return MakeDownError(group);
    co_return co_await Await(group, CallUntilAnswered(groups_.group(group), std::move(request)));
  }

  static absl::Status MakeDownError(GroupId group);

 private:
  static constexpr Duration kCheckInterval = 200ms;

  struct GroupState {
    std::optional<TimePoint> probe_time;  // Of the probe that is unanswered.
    size_t abandoned_count = 0;
  };

  template <typename Response>
  Task<absl::StatusOr<Response>> AwaitUntilDown(GroupId group,
                                                Task<absl::StatusOr<Response>> request) {
    struct Pending {
      Task<absl::StatusOr<Response>> request;
      absl::StatusOr<Response> result;
      Event is_answered;
      bool is_abandoned = false;
    };
    const auto pending = std::make_shared<Pending>(std::move(request));
    Spawn(executor_, [this, group, pending]() -> Task<void> {
      pending->result = co_await std::move(pending->request);
      if (pending->is_abandoned) --states_[group].abandoned_count;
      pending->is_answered.Set();
    });
    while (!pending->is_answered.is_set()) {
      if (IsDown(group)) {
        pending->is_abandoned = true;
        ++states_[group].abandoned_count;
        co_return MakeDownError(group);
      }
      co_await pending->is_answered.WaitFor(kCheckInterval);
    }
    co_return std::move(pending->result);
  }

  Task<void> ProbeGroup(GroupId group);

  Executor executor_;
  MetaGroups& groups_;
  std::vector<GroupState> states_;
};

// Returns the position of the group's newest block in write order, or 0 if it never had one.
Task<absl::StatusOr<uint64_t>> FetchLastWriteSequence(MetaClient& meta);

}  // namespace stripeline
