#include "metadata/root_changes.h"

#include <algorithm>
#include <set>
#include <utility>

#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

constexpr uint64_t kRetainedChangeCount = 100'000;
constexpr int kMaxPageEntryCount = 500;

std::optional<proto::RootChangeRecord> FindChange(const Reader& state, uint64_t number) {
  return state.Find<proto::RootChangeRecord>(MakeKey(Table::kRootChange, number));
}

// Returns the first key of the first shared table after `key`, or an empty string.
std::string FindNextSharedTable(const std::string& key) {
  for (char table = key.empty() ? 'A' : static_cast<char>(key.front() + 1); table <= 'z'; ++table) {
    if (IsSharedKey({&table, 1})) return {table};
  }
  return "";
}

// Returns the entry's size in bytes.
size_t AddEntry(std::string_view key, std::optional<std::string_view> value,
                proto::SyncGroupResponse& response) {
  proto::RootEntry& entry = *response.add_entries();
  entry.set_key(std::string(key));
  // A group needs only to know that a job exists.
  if (value) entry.set_value(key.starts_with(MakeKey(Table::kJob)) ? "" : std::string(*value));
  return entry.ByteSizeLong();
}

void ReadCopyPage(const Reader& state, proto::SyncGroupResponse& response) {
  const std::string begin_key = response.membership().next_copy_key();
  std::string end_key = GetPrefixEnd(begin_key.substr(0, 1));
  std::string next_key = FindNextSharedTable(begin_key);
  size_t page_bytes = 0;
  state.store().Scan(
      begin_key, std::string(end_key), [&](std::string_view key, std::string_view value) {
        if (response.entries_size() == kMaxPageEntryCount || page_bytes > kMaxPageValueBytes) {
          end_key = next_key = key;
          return false;
        }
        page_bytes += AddEntry(key, value, response);
        return true;
      });
  response.set_begin_key(begin_key);
  response.set_end_key(end_key);
  response.mutable_membership()->set_next_copy_key(next_key);
  response.set_has_more(true);
}

}  // namespace

void RecordRootChange(Transaction& state, std::vector<std::string> shared_keys) {
  auto position = state.Find<proto::RootPosition>(kRootPositionKey);
  if (!position) return;
  position->set_change_number(position->change_number() + 1);
  position->set_change_id(state.request_id());
  state.Put(kRootPositionKey, *position);
  proto::RootChangeRecord change;
  change.set_change_id(state.request_id());
  for (std::string& key : shared_keys) change.add_keys(std::move(key));
  state.Put(MakeKey(Table::kRootChange, position->change_number()), change);
  if (position->change_number() > kRetainedChangeCount) {
    state.Delete(MakeKey(Table::kRootChange, position->change_number() - kRetainedChangeCount));
  }
}

proto::RootPosition GetRootPosition(const Reader& state) {
  auto position = state.GetOrDefault<proto::RootPosition>(kRootPositionKey);
  position.set_recovery_number(ReadRecoveryNumber(state));
  return position;
}

proto::RootPosition GetAppliedRootPosition(const Reader& state) {
  const auto membership = state.Find<proto::GroupMembership>(kMembershipKey);
  return membership ? membership->position() : GetRootPosition(state);
}

std::string GetRootClusterId(const Reader& state) {
  const auto membership = state.Find<proto::GroupMembership>(kMembershipKey);
  return membership ? membership->root_cluster_id()
                    : state.GetOrDefault<proto::ClusterRecord>(kClusterKey).cluster_id();
}

bool IsPositionLost(const Reader& state, const proto::RootPosition& position) {
  const proto::RootPosition head = GetRootPosition(state);
  if (position.recovery_number() != head.recovery_number()) return false;
  const std::optional<proto::RootChangeRecord> change = FindChange(state, position.change_number());
  return position.change_number() > head.change_number() ||
         (change && change->change_id() != position.change_id());
}

void ReadRootChanges(const Reader& state, proto::SyncGroupResponse& response) {
  proto::GroupMembership& membership = *response.mutable_membership();
  const proto::RootPosition head = GetRootPosition(state);
  if (!membership.has_position() ||
      membership.position().recovery_number() != head.recovery_number() ||
      head.change_number() - membership.position().change_number() >= kRetainedChangeCount) {
    // The changes that follow `head` correct the pages that are read later.
    *membership.mutable_position() = head;
    membership.set_next_copy_key(FindNextSharedTable(""));
  }
  if (!membership.next_copy_key().empty()) return ReadCopyPage(state, response);
  proto::RootPosition& position = *membership.mutable_position();
  std::set<std::string> keys;
  size_t page_bytes = 0;
  while (position.change_number() < head.change_number() && keys.size() < kMaxPageEntryCount &&
         page_bytes <= kMaxPageValueBytes) {
    position.set_change_number(position.change_number() + 1);
    const auto change =
        state.Get<proto::RootChangeRecord>(MakeKey(Table::kRootChange, position.change_number()));
    position.set_change_id(change.change_id());
    for (const std::string& key : change.keys()) {
      if (keys.insert(key).second) page_bytes += AddEntry(key, state.store().Get(key), response);
    }
  }
  std::sort(response.mutable_entries()->begin(), response.mutable_entries()->end(),
            [](const auto& left, const auto& right) { return left.key() < right.key(); });
  response.set_has_more(position.change_number() < head.change_number());
}

}  // namespace stripeline::metadata
