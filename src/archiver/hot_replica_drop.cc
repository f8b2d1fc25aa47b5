#include "archiver/hot_replica_drop.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/bucket_summary.h"

namespace stripeline {
namespace {

constexpr uint32_t kBlocksPerPage = 500;
// A nightly job without `unread_for` would otherwise drop what is being read, every night.
constexpr Duration kMinNightlyUnreadTime = 1h;

bool IsNightly(const proto::JobRecord& job) { return job.deadline_ms() != 0; }

// A nightly job covers every block, whichever job or rule has archived it. The keys of a packed
// block and the buckets of a shared one are not known, so any match.
bool IsSelected(const proto::JobRecord& job, const proto::BlockRecord& block) {
  const proto::ArchiveSelection& selection = job.selection();
  return IsNightly(job) ||
         (block.written_at_unix_ms() <= job.started_ms() - selection.older_than_ms() &&
          (selection.bucket().empty() || IsShared(block) || block.bucket() == selection.bucket()) &&
          (block.is_packed() || block.key().starts_with(selection.prefix())));
}

Task<absl::Status> DropInGroup(LeaderServices& services, const proto::JobRecord& job,
                               GroupId group) {
  const int64_t unread_ms = std::max(job.selection().unread_for_ms(),
                                     IsNightly(job) ? ToMilliseconds(kMinNightlyUnreadTime) : 0);
  const int64_t cutoff_unix_ms =
      unread_ms == 0 ? 0 : std::max<int64_t>(1, job.started_ms() - unread_ms);
  proto::ListHotBlocksRequest listing;
  listing.set_limit(kBlocksPerPage);
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await services.group_monitor.Call(group, listing));
    listing.set_page_token(page.next_page_token());
    proto::DropHotReplicasRequest request;
    request.set_epoch(services.directory.epoch());
    request.set_last_read_before_unix_ms(cutoff_unix_ms);
    for (const proto::BlockRecord& block : page.blocks()) {
      if (IsSelected(job, block)) request.add_block_ids(block.block_id());
    }
    if (request.block_ids().empty()) continue;
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await services.group_monitor.Call(group, std::move(request)));
    services.reclaimer.AddTombstones(response.tombstones());
  } while (!listing.page_token().empty());
  co_return absl::OkStatus();
}

}  // namespace

Task<void> DropColdHotReplicas(LeaderServices& services, proto::JobRecord job) {
  for (GroupId group = 0; group < services.groups.group_count(); ++group) {
    const absl::Status status = co_await DropInGroup(services, job, group);
    // During an upgrade, a member may not know the method. No block has hot replicas then.
    if (status.ok() || absl::IsUnimplemented(status)) continue;
    spdlog::warn("Dropping hot replicas failed: group={} cause={}", group, status.ToString());
  }
}

}  // namespace stripeline
