#include "cli/policy_replication.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <optional>

#include "cli/meta_connection.h"

namespace stripeline {
namespace {

constexpr Duration kReplicationTimeout = 4s;
constexpr Duration kPollInterval = 100ms;
constexpr int kRequiredNodeCount = 3;

bool IsPolicyReplicated(const proto::ClusterView& view, int64_t policy_unix_ms) {
  int running_count = 0;
  int holder_count = 0;
  for (const proto::NodeStatus& status : view.statuses()) {
    if (!status.alive()) continue;
    ++running_count;
    if (status.load().stored_policy_unix_ms() >= policy_unix_ms) ++holder_count;
  }
  return holder_count >= std::clamp(running_count, 1, kRequiredNodeCount);
}

}  // namespace

Task<void> WaitForPolicyReplication(const ClientContext& context) {
  MetaConnection connection(context);
  std::optional<int64_t> policy_unix_ms;
  for (const TimePoint deadline = Clock::now() + kReplicationTimeout; Clock::now() < deadline;
       co_await Sleep(kPollInterval)) {
    if (!(co_await connection.cluster.Refresh(kReplicationTimeout)).ok()) continue;
    const proto::ClusterView& view = connection.cluster.view();
    if (!policy_unix_ms) policy_unix_ms = view.cluster().latest_policy_unix_ms();
    if (IsPolicyReplicated(view, *policy_unix_ms)) co_return;
  }
  absl::FPrintF(stderr,
                "warning: the change is in force, but the nodes have not stored it yet; until they "
                "do, a restore undoes it\n");
}

}  // namespace stripeline
