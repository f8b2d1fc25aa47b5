#include "cli/policy_replication.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <optional>

#include "cli/meta_connection.h"
#include "metadata/policy.h"

namespace stripeline {
namespace {

constexpr Duration kReplicationTimeout = 4s;
constexpr Duration kPollInterval = 100ms;

struct ReplicationStatus {
  int write_quorum = 0;
  int running_count = 0;
  int stored_count = 0;
};

ReplicationStatus GetReplicationStatus(const proto::ClusterView& view, int64_t policy_unix_ms) {
  ReplicationStatus replication;
  int holder_count = 0;
  for (int index = 0; index < std::min(view.nodes_size(), view.statuses_size()); ++index) {
    if (!metadata::IsPolicyHolder(view.nodes(index))) continue;
    ++holder_count;
    const proto::NodeStatus& status = view.statuses(index);
    if (!status.alive()) continue;
    ++replication.running_count;
    if (status.load().stored_policy_unix_ms() >= policy_unix_ms) ++replication.stored_count;
  }
  replication.write_quorum = metadata::GetPolicyWriteQuorum(holder_count);
  return replication;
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
    const ReplicationStatus replication = GetReplicationStatus(view, *policy_unix_ms);
    if (replication.stored_count >= replication.write_quorum) co_return;
    if (replication.stored_count >= std::max(replication.running_count, 1)) break;
  }
  absl::FPrintF(stderr,
                "warning: the change is in force, but too few nodes have stored it yet; until they "
                "do, a restore can undo it\n");
}

Task<absl::Status> ExplainPolicyFailure(const ClientContext& context, absl::Status status) {
  if (!absl::IsUnavailable(status)) co_return status;
  MetaConnection connection(context);
  if (!(co_await connection.cluster.Refresh(kReplicationTimeout)).ok()) co_return status;
  const std::string& cause = connection.cluster.view().cluster().policy_error();
  if (cause.empty()) co_return status;
  co_return absl::UnavailableError(
      absl::StrCat(cause, ". The change may then take effect; repeat the command to be sure"));
}

}  // namespace stripeline
