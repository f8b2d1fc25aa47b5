#include "metadata/release_outbox.h"

#include <algorithm>
#include <utility>

#include "metadata/recovery.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {
namespace {

constexpr int kMaxPageExtentCount = 1000;

// The first release that has not been discarded.
constexpr std::string_view kValidReleasesKey = "Mslot_valid_releases";

// The first release for `owner`. A scan from before it would pass deletion markers.
std::string MakePositionKey(GroupId owner) {
  return MakeKey(Table::kSingleton, "slot_releases", owner);
}

uint64_t ReadPosition(const Reader& state, std::string_view key) {
  return state.GetOrDefault<proto::QueuePosition>(key).first_sequence();
}

void AdvancePosition(Transaction& state, std::string_view key, uint64_t sequence) {
  proto::QueuePosition position;
  position.set_first_sequence(std::max(sequence, ReadPosition(state, key)));
  state.Put(key, position);
}

std::string MakeFirstKey(const Reader& state, GroupId owner) {
  return MakeKey(Table::kReleaseOutbox, owner, ReadPosition(state, MakePositionKey(owner)));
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
  const uint64_t sequence = state.GetCursors().next_release_sequence();
  state.GetCursors().set_next_release_sequence(sequence + 1);
  state.Put(MakeKey(Table::kReleaseOutbox, owner, sequence), entry);
}

void DiscardQueuedReleases(Transaction& state) {
  AdvancePosition(state, kValidReleasesKey, state.GetCursors().next_release_sequence());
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
  ReleasePage page;
  const std::string begin = MakeFirstKey(state, owner);
  const std::string end = MakeKey(Table::kReleaseOutbox, owner, end_sequence);
  if (begin >= end) return page;
  const uint64_t first_valid_sequence = ReadPosition(state, kValidReleasesKey);
  const uint32_t recovery_number = ReadRecoveryNumber(state);
  int extent_count = 0;
  state.store().Scan(begin, end, [&](std::string_view key, std::string_view value) {
    const auto entry = ParseRecord<proto::QueuedRelease>(value);
    page.sequences.push_back(DecodeKeyInteger<uint64_t>(key.substr(1 + sizeof(owner))));
    extent_count += entry.record().block_ids_size() + entry.record().frames_size();
    // The lost entries may have published these extents, under a name that has moved on.
    const bool may_be_published = entry.record().has_unconfirmed_since_unix_ms() &&
                                  entry.recovery_number() != recovery_number;
    if (page.sequences.back() >= first_valid_sequence && !may_be_published) {
      *page.request.add_records() = entry.record();
    }
    return extent_count < kMaxPageExtentCount;
  });
  return page;
}

void RemoveReleases(Transaction& state, GroupId owner, const std::vector<uint64_t>& sequences) {
  for (const uint64_t sequence : sequences) {
    state.Delete(MakeKey(Table::kReleaseOutbox, owner, sequence));
  }
  AdvancePosition(state, MakePositionKey(owner), sequences.back() + 1);
}

}  // namespace stripeline::metadata
