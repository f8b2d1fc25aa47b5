#pragma once

#include <map>
#include <string>

#include "base/units.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

// Keeps a voter in a crash loop from pausing writes with a rejoin after each start. The voter
// itself forgets its backoff, so the other members count its restarts. Each restart soon after a
// join doubles the uptime that it needs, until that exceeds the lifetime of its processes.
class RejoinThrottle {
 public:
  // Records the processes that are members of `generation`, which starts at `now`.
  void NoteGeneration(const pb::Generation& generation, TimePoint now);

  // Returns how long the process `voter` must have run before it may request a rejoin.
  Duration GetRequiredUptime(const pb::MemberStatus& voter, TimePoint now) const;

 private:
  struct JoinedProcess {
    std::string incarnation;
    TimePoint join_time;
    int restart_count = 0;  // Consecutive restarts soon after a join, which led to this process.
  };

  // Returns the `restart_count` of a process of the voter `name` that first joins at `now`.
  int CountRestarts(const std::string& name, TimePoint now) const;

  std::map<std::string, JoinedProcess> processes_;  // The last of each voter, by name.
};

}  // namespace stripeline::metalog
