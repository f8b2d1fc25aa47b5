#include "client/moved_slots.h"

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <deque>
#include <optional>

#include "client/meta_groups.h"

namespace stripeline {
namespace {

// A handover leaves its slots without an owner for about two commits.
constexpr Duration kPollStep = 2ms;
constexpr Duration kMaxPollInterval = 50ms;
// Groups that point at each other for longer have missed a later move, or were restored.
constexpr int kRoundsPerRootPoll = 8;
constexpr Duration kRootPollTimeout = 200ms;

std::vector<SlotIndex> ListKeySlots(const proto::DeleteObjectsRequest& request) {
  std::vector<SlotIndex> slots;
  for (const std::string& key : request.keys()) slots.push_back(GetKeySlot(request.bucket(), key));
  return slots;
}

// Returns the keys of each group, in requests that keep the other fields.
std::map<GroupId, proto::DeleteObjectsRequest> SplitByOwner(const MetaGroups& groups,
                                                            proto::DeleteObjectsRequest request) {
  std::map<GroupId, proto::DeleteObjectsRequest> parts;
  for (std::string& key : std::exchange(*request.mutable_keys(), {})) {
    const GroupId group = groups.GetKeyGroup(request.bucket(), key);
    parts.try_emplace(group, request).first->second.add_keys(std::move(key));
  }
  if (parts.empty()) parts.emplace(kRootGroup, std::move(request));
  return parts;
}

// Commits a write wherever its key is. See CommitBlocksRequest.
class WriteCommit {
 public:
  WriteCommit(MetaGroups& groups, proto::CommitWriteRequest& commit)
      : groups_(groups), commit_(commit) {}

  Task<ChangeResult> Run(const CommitSender& send) {
    ChangeResult result = co_await SendUntilOwned(send);
    if (opened_write_ids_.empty() || (result.ok() && result->outcome() == proto::OBJECT_OK)) {
      co_return result;
    }
    for (const std::string& write_id : opened_write_ids_) {
      proto::AbortWriteRequest request;
      request.set_write_id(write_id);
      Spawn(co_await asio::this_coro::executor, [&groups = groups_, request]() -> Task<void> {
        (co_await groups.Call(request)).IgnoreError();
      });
    }
    // Those aborts release the blocks, so nobody may commit them again.
    if (absl::IsAborted(result.status()))
      co_return absl::UnavailableError(result.status().message());
    co_return result;
  }

 private:
  GroupId GetKeyGroup() const { return groups_.GetKeyGroup(commit_.bucket(), commit_.key()); }
  // Only a commit without a write can go to any group.
  GroupId GetCommitGroup() const {
    if (commit_.write_id().empty()) return GetKeyGroup();
    return groups_.FindIdGroup(commit_.write_id()).value_or(kRootGroup);
  }

  Task<ChangeResult> SendUntilOwned(const CommitSender& send) {
    std::optional<TimePoint> deadline;
    while (true) {
      const GroupId group = GetCommitGroup();
      ChangeResult result =
          co_await CommitWriteInGroup(groups_, group, commit_, [&] { return send(group); });
      if (!IsMoved(result)) co_return result;
      std::vector<SlotIndex> slots = {GetKeySlot(commit_.bucket(), commit_.key())};
      if (commit_.has_source()) {
        slots.push_back(GetKeySlot(commit_.source().bucket(), commit_.source().key()));
      }
      if (!deadline) deadline = Clock::now() + kDefaultMetaTimeout;
      CO_RETURN_IF_ERROR(co_await FindSlotOwners(groups_, std::move(slots), *deadline));
      if (const GroupId owner = GetKeyGroup(); !commit_.write_id().empty() && owner != group) {
        CO_RETURN_IF_ERROR(co_await PassWrite(group, owner));
      }
    }
  }

  Task<absl::Status> PassWrite(GroupId source, GroupId destination) {
    for (const proto::WrittenBlock& block : commit_.blocks()) {
      proto::Extent& extent = *open_.add_foreign_extents();
      extent.set_block_id(block.block_id());
      extent.set_length(block.length());
    }
    open_.set_write_id(opened_write_ids_.emplace_back(WriteId::Generate(destination).ToBytes()));
    CO_RETURN_IF_ERROR((co_await groups_.group(destination).Call(open_)).status());
    proto::CommitBlocksRequest request;
    request.set_write_id(commit_.write_id());
    request.set_bucket(commit_.bucket());
    request.set_key(commit_.key());
    request.set_is_infrequent_access(commit_.is_infrequent_access());
    request.mutable_blocks()->Swap(commit_.mutable_blocks());
    commit_.set_write_id(open_.write_id());
    co_return (co_await groups_.group(source).Call(std::move(request))).status();
  }

  MetaGroups& groups_;
  proto::CommitWriteRequest& commit_;
  proto::OpenWriteRequest open_;  // Has the blocks of all earlier writes.
  std::vector<std::string> opened_write_ids_;
};

}  // namespace

Task<absl::Status> FindSlotOwners(MetaGroups& groups, std::vector<SlotIndex> slots,
                                  TimePoint deadline) {
  for (int round = 0; Clock::now() < deadline; ++round) {
    // The second round asks the group that the first has named.
    if (round > 1) co_await Sleep(std::min(kMaxPollInterval, round * kPollStep));
    if (round % kRoundsPerRootPoll == kRoundsPerRootPoll - 1) {
      (co_await groups.ReloadSlotMap(kRootGroup, kRootPollTimeout)).IgnoreError();
    }
    std::map<GroupId, std::vector<SlotIndex>> slots_by_group;
    for (const SlotIndex slot : std::exchange(slots, {})) {
      slots_by_group[groups.GetSlotOwner(slot)].push_back(slot);
    }
    for (const auto& [group, group_slots] : slots_by_group) {
      CO_ASSIGN_OR_RETURN(const auto map, co_await groups.ReloadSlotMap(group));
      const SlotSet unowned(map->unowned_slots());
      for (const SlotIndex slot : group_slots) {
        if (GetSlotGroup(*map, slot) != group || unowned.Contains(slot)) slots.push_back(slot);
      }
    }
    if (slots.empty()) co_return absl::OkStatus();
  }
  co_return absl::UnavailableError(
      absl::StrCat("no metadata group serves slot=", slots.empty() ? 0 : slots.front(),
                   "; see `stripeline status`"));
}

Task<ChangeResult> DeleteAtKeyOwners(MetaGroups& groups, proto::DeleteObjectsRequest request,
                                     Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  std::deque<proto::DeleteObjectsRequest> requests;
  requests.push_back(std::move(request));
  ChangeResult result;
  for (bool is_whole = true; !requests.empty(); requests.pop_front(), is_whole = false) {
    auto parts = SplitByOwner(groups, std::move(requests.front()));
    for (auto& [group, part] : parts) {
      result = co_await RepeatAfterConflicts(
          groups, part.bucket(), [&] { return groups.group(group).Call(part, timeout); });
      if (IsMoved(result)) {
        CO_RETURN_IF_ERROR(co_await FindSlotOwners(groups, ListKeySlots(part), deadline));
        requests.push_back(std::move(part));
        continue;
      }
      if (!result.ok() || result->outcome() != proto::OBJECT_OK || (is_whole && parts.size() == 1))
        co_return result;
      const auto remaining_count = static_cast<int>(result->remaining_key_count());
      if (remaining_count == 0) continue;
      part.mutable_keys()->DeleteSubrange(0, part.keys_size() - remaining_count);
      requests.push_back(std::move(part));
    }
  }
  co_return result;
}

Task<ChangeResult> CommitAtKeyOwner(MetaGroups& groups, proto::CommitWriteRequest& commit,
                                    CommitSender send) {
  co_return co_await WriteCommit(groups, commit).Run(send);
}

Task<absl::StatusOr<SlotCoverage>> FetchSlotCoverage(MetaGroups& groups) {
  SlotCoverage coverage;
  for (GroupId group = 0;
       const auto& status : co_await groups.CallAll(proto::GetGroupStatusRequest())) {
    CO_RETURN_IF_ERROR(AddContext(status.status(), absl::StrCat("group ", group)));
    coverage.AddAnswer(group++, status->owned_slots());
  }
  co_return coverage;
}

bool HaveSlotsMoved(const proto::SlotMap& map) {
  if (map.groups().empty()) return false;
  const uint32_t last_group = std::ranges::max(map.groups());
  // A later group that has given all its slots away still owns their blocks.
  if (!map.data_groups().empty() && std::ranges::max(map.data_groups()) > last_group) return true;
  const proto::SlotMap initial = MakeEvenSlotMap(last_group + 1);
  return !map.target_groups().empty() || !map.unowned_slots().empty() ||
         !std::ranges::equal(map.groups(), initial.groups());
}

void SlotCoverage::AddAnswer(GroupId group, std::string_view owned_slots) {
  const SlotSet slots =
      owned_slots.empty() && group == kRootGroup ? SlotSet::MakeFull() : SlotSet(owned_slots);
  const auto [first, is_new] = slots_by_group_.emplace(group, slots);
  if (is_new || first->second == slots) return;
  changed_ = SlotSet::Select([&, &earlier = first->second](SlotIndex slot) {
    return changed_.Contains(slot) || earlier.Contains(slot) != slots.Contains(slot);
  });
}

std::vector<SlotIndex> SlotCoverage::ListDoubtfulSlots() const {
  std::vector<SlotIndex> slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const auto has_slot = [&](const auto& entry) { return entry.second.Contains(slot); };
    if (changed_.Contains(slot) || std::ranges::count_if(slots_by_group_, has_slot) != 1)
      slots.push_back(slot);
  }
  return slots;
}

bool SlotCoverage::IsComplete() const {
  // Every listing of a single group takes this path.
  if (slots_by_group_.size() == 1)
    return changed_.empty() && slots_by_group_.begin()->second == SlotSet::MakeFull();
  return ListDoubtfulSlots().empty();
}

}  // namespace stripeline
