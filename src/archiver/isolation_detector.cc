#include "archiver/isolation_detector.h"

namespace stripeline {
namespace {

constexpr Duration kCheckInterval = 1s;
// Checks are counted, not timed, so that a pause of this process is not taken for isolation.
constexpr int kMaxFailedCheckCount = 15;

}  // namespace

bool IsolationDetector::IsIsolated(const Topology& view_topology, const NodeLeases& leases,
                                   TimePoint now) {
  if (now < next_check_time_) return false;
  next_check_time_ = now + kCheckInterval;
  size_t alive_count = 0;
  size_t leased_count = 0;
  for (NodeId node = 0; node < view_topology.node_count(); ++node) {
    if (!view_topology.node_state(node).alive) continue;
    ++alive_count;
    if (leases.FindSession(node, now) && !leases.IsStalled(node, now)) ++leased_count;
  }
  // While `meta` is unavailable, the view is stale and no leader can issue leases.
  const bool has_failed = leases.GetLeadingSince(now) && 2 * leased_count < alive_count;
  failed_check_count_ = has_failed ? failed_check_count_ + 1 : 0;
  return failed_check_count_ >= kMaxFailedCheckCount;
}

}  // namespace stripeline
