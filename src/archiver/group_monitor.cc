#include "archiver/group_monitor.h"

#include <limits>

namespace stripeline {
namespace {

constexpr Duration kProbeInterval = 250ms;
// Longer than a group's usual failover.
constexpr Duration kProbeTimeout = 3s;

}  // namespace

GroupMonitor::GroupMonitor(Executor executor, MetaGroups& groups)
    : executor_(std::move(executor)), groups_(groups), states_(groups.group_count()) {}

void GroupMonitor::Start() {
  for (GroupId group = kRootGroup + 1; group < group_count(); ++group) {
    Spawn(executor_, ProbeGroup(group));
  }
}

bool GroupMonitor::IsDown(GroupId group) const {
  const GroupState& state = states_[group];
  return state.abandoned_count > 0 ||
         (state.probe_time && Clock::now() - *state.probe_time > kProbeTimeout);
}

absl::Status GroupMonitor::MakeDownError(GroupId group) {
  return absl::UnavailableError(absl::StrCat("a metadata group does not answer: group=", group));
}

Task<void> GroupMonitor::ProbeGroup(GroupId group) {
  while (true) {
    states_[group].probe_time = Clock::now();
    // An error is an answer too; the group's other requests report it.
    (co_await FetchLastWriteSequence(groups_.group(group))).IgnoreError();
    states_[group].probe_time.reset();
    co_await Sleep(kProbeInterval);
  }
}

Task<absl::StatusOr<uint64_t>> FetchLastWriteSequence(MetaClient& meta) {
  proto::SelectColdBlocksRequest request;
  request.set_after_write_sequence(std::numeric_limits<uint64_t>::max());
  CO_ASSIGN_OR_RETURN(const auto page, co_await CallUntilAnswered(meta, std::move(request)));
  co_return page.last_write_sequence();
}

}  // namespace stripeline
