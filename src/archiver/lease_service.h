#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "dispatch/node_leases.h"
#include "leases/leader_election.h"
#include "net/role.h"

namespace stripeline {

struct LeadershipStatus {
  LeaderElection::State state = LeaderElection::State::kStandby;
  // Of the last exchange with the metadata service.
  absl::Status health = absl::UnavailableError("starting");
  // Set if the service has stopped.
  absl::Status fatal_error;
  std::string leader_name;
  // Set from when this archiver leads.
  std::shared_ptr<NodeLeases> node_leases;
  TimePoint links_idle_at;
};

// Contends for the leadership, renews it and answers the nodes' heartbeats, on threads of its own.
//
// On the main event loop, a backlog would make leases expire, the aborted stripes would add to the
// backlog, and the archiver would not recover; see journal/leases.md. It runs until the process
// ends.
class LeaseService {
 public:
  // Starts the threads. `context` must live until the process ends.
  static std::shared_ptr<LeaseService> Start(const RoleContext& context);

  // Thread-safe. Call it regularly from the main event loop: if the calls stop, so do the renewals,
  // and a standby replaces a leader that hangs.
  LeadershipStatus PollStatus();

 private:
  Task<absl::Status> Run(const RoleContext& context, Executor executor);
  absl::StatusOr<NodeLeases*> GetNodeLeases();
  bool IsMainLoopResponsive(TimePoint now);
  void Publish(const LeaderElection& election, const absl::Status& health);

  std::mutex mutex_;
  LeadershipStatus status_;
  TimePoint last_poll_at_ = Clock::now();
};

}  // namespace stripeline
