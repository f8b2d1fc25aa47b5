#include "metadata/release_outbox.h"

#include <algorithm>
#include <utility>

#include "metadata/recovery.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {
namespace {

constexpr int kMaxPageExtentCount = 1000;
constexpr size_t kMaxRemovedCount = size_t{2} * kMaxPageExtentCount;
constexpr Duration kSentRetention = 7 * 24h;

// The first release that has not been discarded.
constexpr std::string_view kValidReleasesKey = "Mslot_valid_releases";

std::string MakePositionKey(GroupId owner) {
  return MakeKey(Table::kSingleton, "slot_releases", owner);
}

proto::OutboxPosition LoadPosition(const Reader& state, GroupId owner) {
  auto position = state.GetOrDefault<proto::OutboxPosition>(MakePositionKey(owner));
  if (position.recovery_number() != ReadRecoveryNumber(state)) {
    position.set_first_unsent_sequence(position.first_stored_sequence());
    position.set_recovery_number(ReadRecoveryNumber(state));
  }
  return position;
}

std::string MakeFirstKey(const Reader& state, GroupId owner) {
  return MakeKey(Table::kReleaseOutbox, owner, LoadPosition(state, owner).first_unsent_sequence());
}

uint64_t GetSequence(std::string_view key) {
  return DecodeKeyInteger<uint64_t>(key.substr(1 + sizeof(GroupId)));
}

uint64_t GetNextSequence(const Reader& state) {
  return state.GetOrDefault<proto::CursorRecord>(kCursorKey).next_release_sequence();
}

}  // namespace

bool MustQueueRelease(const Reader& state, const proto::Extent& extent) {
  return state.GetMovingSlots() || state.IsForeign(extent.block_id());
}

void QueueRelease(Transaction& state, GroupId owner, proto::ReleaseRecord record) {
  // No node can rule out a rollback of one group by its contact with another.
  if (owner != state.GetGroup() && record.has_unconfirmed_since_unix_ms()) {
    record.set_unconfirmed_since_unix_ms(0);
  }
  proto::QueuedRelease entry;
  *entry.mutable_record() = std::move(record);
  entry.set_recovery_number(ReadRecoveryNumber(state));
  entry.set_queued_at_unix_ms(state.now_unix_ms());
  const uint64_t sequence = state.GetCursors().next_release_sequence();
  state.GetCursors().set_next_release_sequence(sequence + 1);
  state.Put(MakeKey(Table::kReleaseOutbox, owner, sequence), entry);
}

void DiscardQueuedReleases(Transaction& state) {
  proto::QueuePosition position;
  position.set_first_sequence(state.GetCursors().next_release_sequence());
  state.Put(kValidReleasesKey, position);
}

uint64_t GetReleaseEnd(const Reader& state) {
  const auto move = state.Find<proto::OutgoingMove>(kOutgoingMoveKey);
  return move ? move->first_held_sequence() : GetNextSequence(state);
}

std::vector<GroupId> ListReleaseOwners(const Reader& state) {
  std::vector<GroupId> owners;
  if (GetNextSequence(state) == 0) return owners;
  for (GroupId owner = 0; owner < kMaxGroupCount; ++owner) {
    const std::string end = MakeKey(Table::kReleaseOutbox, owner + 1);
    if (!state.ListKeys(MakeFirstKey(state, owner), end, 1).empty()) owners.push_back(owner);
  }
  return owners;
}

ReleasePage ReadReleasePage(const Reader& state, GroupId owner, uint64_t end_sequence) {
  ReleasePage page{.recovery_number = ReadRecoveryNumber(state)};
  const std::string begin = MakeFirstKey(state, owner);
  const std::string end = MakeKey(Table::kReleaseOutbox, owner, end_sequence);
  if (begin >= end) return page;
  const uint64_t first_valid_sequence =
      state.GetOrDefault<proto::QueuePosition>(kValidReleasesKey).first_sequence();
  int extent_count = 0;
  state.store().Scan(begin, end, [&](std::string_view key, std::string_view value) {
    const auto entry = ParseRecord<proto::QueuedRelease>(value);
    page.end_sequence = GetSequence(key) + 1;
    extent_count += entry.record().block_ids_size() + entry.record().frames_size();
    // The lost entries may have published these extents, under a name that has moved on.
    const bool may_be_published = entry.record().has_unconfirmed_since_unix_ms() &&
                                  entry.recovery_number() != page.recovery_number;
    if (GetSequence(key) >= first_valid_sequence && !may_be_published) {
      *page.request.add_records() = entry.record();
    }
    return extent_count < kMaxPageExtentCount;
  });
  return page;
}

void ConfirmReleases(Transaction& state, GroupId owner, const ReleasePage& page) {
  proto::OutboxPosition position = LoadPosition(state, owner);
  if (position.recovery_number() != page.recovery_number) return;
  position.set_first_unsent_sequence(std::max(position.first_unsent_sequence(), page.end_sequence));
  // A group's own blocks go back in time together with its outbox.
  const int64_t cutoff_unix_ms =
      owner == state.GetGroup() ? INT64_MAX : state.now_unix_ms() - ToMilliseconds(kSentRetention);
  std::vector<std::string> old_keys;
  state.store().Scan(
      MakeKey(Table::kReleaseOutbox, owner, position.first_stored_sequence()),
      MakeKey(Table::kReleaseOutbox, owner, position.first_unsent_sequence()),
      [&](std::string_view key, std::string_view value) {
        if (ParseRecord<proto::QueuedRelease>(value).queued_at_unix_ms() > cutoff_unix_ms) {
          return false;
        }
        old_keys.emplace_back(key);
        return old_keys.size() < kMaxRemovedCount;
      });
  for (std::string& key : old_keys) {
    position.set_first_stored_sequence(GetSequence(key) + 1);
    state.Delete(std::move(key));
  }
  state.Put(MakePositionKey(owner), position);
}

}  // namespace stripeline::metadata
