#include "client/meta_groups.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <mutex>

#include "client/cluster_view.h"
#include "client/group_discovery.h"
#include "metadata/slots.h"

namespace stripeline {

// Thread-safe.
struct MetaGroups::SharedState {
  std::atomic<GroupId> group_count;
  std::array<std::atomic<uint8_t>, kSlotCount> groups{};
  std::atomic<bool> is_loaded = false;

  std::mutex mutex;      // For the members below.
  ClusterConfig config;  // Only its `metas`.
  std::vector<std::shared_ptr<KnownMark>> marks;
};

MetaGroups::MetaGroups(const Executor& executor, const TlsContext& tls, const ClusterConfig& config)
    : executor_(executor), tls_(tls), state_(std::make_shared<SharedState>()) {
  state_->config.metas = config.metas;
  state_->group_count = config.GetMetaGroupCount();
  state_->is_loaded = group_count() == 1;
  CreateClients(group_count());
}

GroupId MetaGroups::group_count() const { return state_->group_count; }

void MetaGroups::CreateClients(GroupId group_count) {
  const std::scoped_lock lock(state_->mutex);
  STRIPELINE_CHECK(group_count <= state_->config.GetMetaGroupCount());
  for (GroupId group = clients_.size(); group < group_count; ++group) {
    MetaClient& client = clients_.emplace_back(executor_, tls_, state_->config, group);
    if (group == state_->marks.size()) state_->marks.push_back(client.shared_mark());
    client.set_shared_mark(state_->marks[group]);
    client.ShareGroupCount({state_, &state_->group_count});
  }
}

Task<absl::Status> MetaGroups::LoadNewGroups(Duration timeout) {
  CO_ASSIGN_OR_RETURN(std::vector<ProcessConfig> metas,
                      co_await FetchPublishedMetas(root(), group_count(), timeout));
  // A concurrent call may have added some.
  std::erase_if(metas, [&](const ProcessConfig& meta) { return meta.group < group_count(); });
  std::unique_lock lock(state_->mutex);
  state_->config.metas.insert(state_->config.metas.end(), metas.begin(), metas.end());
  const GroupId new_count = state_->config.GetMetaGroupCount();
  lock.unlock();
  for (GroupId group = group_count(); group < new_count; ++group) {
    spdlog::info("using a new metadata group: group={}", group);
    for (const auto& visit : group_visitors_) visit(group);
  }
  state_->group_count = new_count;
  co_return absl::OkStatus();
}

Task<void> MetaGroups::FollowNewGroups(ClusterViewWatcher& watcher) {
  for (;; co_await watcher.WaitForUpdate()) {
    if (watcher.view().cluster().group_count() <= group_count()) continue;
    absl::Status status = co_await LoadNewGroups();
    if (status.ok()) status = (co_await ReloadSlotMap(kRootGroup)).status();
    if (!status.ok()) spdlog::warn("cannot load the new groups: {}", ToStd(status.message()));
  }
}

void MetaGroups::ForEachGroup(std::function<void(GroupId)> visit) {
  for (GroupId group = 0; group < group_count(); ++group) visit(group);
  group_visitors_.push_back(std::move(visit));
}

bool MetaGroups::IsSlotMapLoaded() const { return state_->is_loaded; }

Task<absl::Status> MetaGroups::LoadSlotMap(Duration timeout) {
  if (state_->is_loaded) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto map, co_await ReloadSlotMap(kRootGroup, timeout));
  for (const GroupId group : map->groups()) {
    if (group < group_count()) continue;
    co_return absl::FailedPreconditionError(
        absl::StrCat("slots belong to metadata group=", group, ", which the configuration lacks"));
  }
  state_->is_loaded = true;
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::shared_ptr<const proto::SlotMap>>> MetaGroups::ReloadSlotMap(
    GroupId group_id, Duration timeout) {
  LoadedMap& loaded = loaded_maps_[group_id];
  const uint64_t earlier_count = loaded.request_count;
  const TimePoint deadline = Clock::now() + timeout;
  while (loaded.request_number <= earlier_count) {
    if (loaded.is_pending) {
      if (co_await loaded.answered.WaitUntil(deadline)) continue;
      co_return absl::DeadlineExceededError(
          absl::StrCat("no slot map from metadata group=", group_id));
    }
    const uint64_t number = ++loaded.request_count;
    loaded.is_pending = true;
    auto map = co_await group(group_id).Call(proto::GetSlotMapRequest(), deadline - Clock::now());
    loaded.is_pending = false;
    loaded.answered.NotifyAll();
    CO_RETURN_IF_ERROR(map.status());
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const GroupId owner = GetSlotGroup(*map, slot);
      if (owner < group_count() &&
          (group_id == kRootGroup || group_id == owner || group_id == state_->groups[slot])) {
        state_->groups[slot] = owner;
      }
    }
    loaded.map = std::make_shared<const proto::SlotMap>(*std::move(map));
    loaded.request_number = number;
  }
  co_return loaded.map;
}

GroupId MetaGroups::GetSlotOwner(SlotIndex slot) const {
  STRIPELINE_CHECK(state_->is_loaded);
  return state_->groups[slot];
}

std::vector<uint32_t> MetaGroups::CountSlots() const {
  STRIPELINE_CHECK(state_->is_loaded);
  std::vector<uint32_t> counts(kMaxGroupCount);
  for (const auto& group : state_->groups) ++counts[group];
  return counts;
}

void MetaGroups::ShareState(const MetaGroups& other) {
  state_ = other.state_;
  // The root's client keeps its address, because callers refer to it.
  while (clients_.size() > 1) clients_.pop_back();
  const std::scoped_lock lock(state_->mutex);
  root().set_shared_mark(state_->marks.front());
  root().ShareGroupCount({state_, &state_->group_count});
}

}  // namespace stripeline
