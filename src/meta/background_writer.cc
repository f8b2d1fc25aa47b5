#include "meta/background_writer.h"

#include <memory>
#include <utility>

#include "meta/node_health.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 100ms;
// A node that is alive after this time has exchanged marks with the root during it.
constexpr Duration kWitnessDuration = kNodeSilenceTimeout + 1s;

}  // namespace

Task<void> BackgroundWriter::WaitUntilDue(std::function<bool(const metadata::Reader&)> is_due) {
  while (!gate_.is_partitioned() || !gate_.IsWriter() || !IsClusterTimeSynchronized() ||
         !gate_.CheckReady().ok() || !is_due(metadata::Reader(*store_.GetLocalSnapshot()))) {
    co_await Sleep(kPollInterval);
  }
}

Task<absl::Status> BackgroundWriter::RunStep(Step step, bool is_bulk) {
  const auto run = [step = std::make_shared<Step>(std::move(step)), group = environment_.group_id,
                    id = RawId::Generate().ToBytes()](KeyValueTransaction& store) {
    const metadata::Environment environment{.now_unix_ms = GetUnixMilliseconds(),
                                            .group_id = group};
    metadata::Transaction state(store, environment, id);
    RETURN_IF_ERROR((*step)(state));
    state.Finish();
    return absl::OkStatus();
  };
  co_return co_await store_.Execute(run, {.dry_run = run, .is_bulk = is_bulk});
}

Task<absl::Status> BackgroundWriter::FindGroup(GroupId group) {
  if (group >= groups_.group_count())
    CO_RETURN_IF_ERROR(co_await groups_.LoadNewGroups(kCallTimeout));
  if (group < groups_.group_count()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      absl::StrCat("the configuration has no [[metas]] with group = ", group));
}

Task<absl::Status> BackgroundWriter::CheckHistoryAtRoot() {
  CO_RETURN_IF_ERROR(co_await gate_.CatchUpWithRoot());
  CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
  co_return metadata::Reader(*snapshot).AreDeletesFrozen()
      ? absl::UnavailableError("deletes are frozen")
      : absl::OkStatus();
}

Task<absl::StatusOr<TimePoint>> BackgroundWriter::BeginWitnessRound() {
  CO_RETURN_IF_ERROR(co_await CheckHistoryAtRoot());
  co_return Clock::now() + kWitnessDuration;
}

Task<absl::Status> BackgroundWriter::EndWitnessRound() {
  CO_RETURN_IF_ERROR(co_await CheckHistoryAtRoot());
  const ReadSnapshot snapshot = store_.GetLocalSnapshot();
  const metadata::Reader state(*snapshot);
  const NodeId node_count =
      state.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey).node_count();
  NodeId alive_count = 0;
  NodeId silent_count = 0;
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    if (environment_.is_node_alive(node_id)) {
      ++alive_count;
    } else if (const auto node = state.GetNode(node_id);
               node.ok() && node->mode() != proto::NODE_DRAINED) {
      ++silent_count;
    }
  }
  if (alive_count > silent_count || silent_count == 0) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      absl::StrFormat("a majority of the nodes must be alive: alive_count=%d silent_count=%d",
                      alive_count, silent_count));
}

}  // namespace stripeline
