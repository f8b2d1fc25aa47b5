#include "metalog/rejoin_throttle.h"

#include <algorithm>

namespace stripeline::metalog {
namespace {

// An operator's restarts, as for an upgrade and then a setting, need no delay.
constexpr int kUndelayedRestartCount = 2;
constexpr int kMaxDoublingCount = 4;
constexpr Duration kMinRequiredUptime = 2s;
// A voter's restarts are forgotten this long after its last new process joined. It exceeds the
// longest required uptime.
constexpr Duration kHistoryDuration = 90s;

}  // namespace

void RejoinThrottle::NoteGeneration(const pb::Generation& generation, TimePoint now) {
  for (const pb::Generation::Member& member : generation.members()) {
    const int restart_count = CountRestarts(member.name(), now);
    JoinedProcess& process = processes_[member.name()];
    if (process.incarnation == member.incarnation()) continue;
    process = {
        .incarnation = member.incarnation(), .join_time = now, .restart_count = restart_count};
  }
}

Duration RejoinThrottle::GetRequiredUptime(const pb::MemberStatus& voter, TimePoint now) const {
  const int delayed_count = CountRestarts(voter.name(), now) - kUndelayedRestartCount;
  if (delayed_count <= 0 || processes_.at(voter.name()).incarnation == voter.incarnation()) {
    return 0s;
  }
  return kMinRequiredUptime * (1 << std::min(delayed_count - 1, kMaxDoublingCount));
}

int RejoinThrottle::CountRestarts(const std::string& name, TimePoint now) const {
  const auto process = processes_.find(name);
  if (process == processes_.end() || now - process->second.join_time > kHistoryDuration) return 0;
  return process->second.restart_count + 1;
}

}  // namespace stripeline::metalog
