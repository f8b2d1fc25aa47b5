// Runs the phases of maintenance/fsck_node.h on all nodes.

#include <deque>
#include <utility>

#include "maintenance/fsck.h"
#include "maintenance/fsck_node.h"
#include "metadata/recovery.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

// For the phases that keep a node's file IDs in memory.
constexpr size_t kConcurrentNodeCount = 256;
// Customers' listings share the threads of the metadata replicas.
constexpr uint64_t kListingsPerGroup = 12;
constexpr Duration kNodeRetryDelay = 10s;

using NodeChecks = std::deque<NodeCheck>;

Task<void> RunPhase(NodeChecks& checks, Task<absl::Status> (NodeCheck::*phase)()) {
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<void> {
    while (next_index < checks.size()) {
      NodeCheck& check = checks[next_index++];
      if (!check.has_failed()) check.RecordResult(co_await (check.*phase)());
    }
  };
  std::vector<Task<void>> workers(kConcurrentNodeCount);
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
}

// This takes hours, in which some nodes restart. They are retried for as long as others are
// reading.
Task<void> VerifyAllNodes(FsckContext& context, NodeChecks& checks) {
  size_t first_attempt_count = 0;
  Event have_first_attempts_ended;
  const auto verify = [&](NodeCheck& check) -> Task<void> {
    absl::Status status = co_await check.VerifyAllCopies();
    if (--first_attempt_count == 0) have_first_attempts_ended.Set();
    while (IsRetryable(status) && !context.cluster.is_invalidated() &&
           !co_await have_first_attempts_ended.WaitFor(kNodeRetryDelay)) {
      status = co_await check.VerifyAllCopies();
    }
    check.RecordResult(status);
  };
  std::vector<Task<void>> tasks;
  for (NodeCheck& check : checks) {
    if (!check.has_failed()) tasks.push_back(verify(check));
  }
  first_attempt_count = tasks.size();
  co_await WhenAll(std::move(tasks));
}

// The unindexed files tell which copies to read. A bad one among those can make more files needed.
Task<absl::Status> VerifyChanges(FsckContext& context, NodeChecks& checks) {
  CO_ASSIGN_OR_RETURN(const auto block_ids, co_await ListChangedBlocks(context));
  CO_ASSIGN_OR_RETURN(const bool has_bad_copy, co_await VerifyChangedBlocks(context, block_ids));
  if (!has_bad_copy) co_return absl::OkStatus();
  context.forgotten_stripes = {};
  context.possible_parity_block_ids.clear();
  context.proposed_files.clear();
  co_await RunPhase(checks, &NodeCheck::OfferUnindexedFiles);
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> CheckDisks(FsckContext& context) {
  Semaphore listing_slots(kListingsPerGroup * context.meta.group_count());
  NodeChecks checks;
  for (NodeId node = 0; node < context.cluster.topology().node_count(); ++node) {
    const proto::NodeMode mode = context.cluster.node(node).mode();
    const proto::NodeStatus& status = context.cluster.status(node);
    const proto::ClusterRecord& cluster = context.cluster.view().cluster();
    // The entries that a recovery has lost may have put a drained node back in service. One that
    // was declared lost may return with shortened files after the freeze.
    const bool may_hold_blocks = cluster.deletes_frozen() || (GetRecoveryNumber(cluster) != 0 &&
                                                              status.load().copy_count() > 0);
    if (mode != proto::NODE_DRAINED || (status.alive() && may_hold_blocks)) {
      checks.emplace_back(context, node, listing_slots);
    }
  }
  const FsckScope scope = context.options.scope;
  co_await RunPhase(checks, &NodeCheck::CompareFiles);
  if (scope == FsckScope::kFull) co_await VerifyAllNodes(context, checks);
  co_await RunPhase(checks, &NodeCheck::OfferUnindexedFiles);
  if (scope == FsckScope::kChanges) CO_RETURN_IF_ERROR(co_await VerifyChanges(context, checks));
  co_await RunPhase(checks, &NodeCheck::ReportOrphans);
  co_return absl::OkStatus();
}

}  // namespace stripeline
