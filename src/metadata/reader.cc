#include "metadata/reader.h"

#include <utility>

#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

void SetRanges(proto::ForwardRecord forward, proto::BlockOrigin& origin) {
  origin.mutable_kept_runs()->Swap(forward.mutable_kept_runs());
  origin.set_stored_offset(forward.stored_offset());
}

}  // namespace

std::vector<std::string> Reader::ListKeys(std::string_view begin, std::string_view end,
                                          size_t max_count) const {
  std::vector<std::string> keys;
  if (begin >= end) return keys;
  store_.Scan(begin, end, [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

std::string Reader::ScanPage(
    const std::string& prefix, const std::string& page_token, uint32_t limit,
    absl::FunctionRef<void(std::string_view key, std::string_view value)> visit,
    const std::string& end_token) const {
  std::string next_page_token;
  if (!end_token.empty() && page_token >= end_token) return next_page_token;
  uint32_t remaining_count = ClampPageLimit(limit);
  size_t value_bytes = 0;
  store_.Scan(prefix + page_token, end_token.empty() ? GetPrefixEnd(prefix) : prefix + end_token,
              [&](std::string_view key, std::string_view value) {
                if (remaining_count == 0 || value_bytes >= kMaxPageValueBytes) {
                  next_page_token = key.substr(prefix.size());
                  return false;
                }
                --remaining_count;
                value_bytes += value.size();
                visit(key, value);
                return true;
              });
  return next_page_token;
}

GroupId Reader::GetGroup() const {
  if (!group_) group_ = GetOrDefault<proto::GroupMembership>(kMembershipKey).group_id();
  return *group_;
}

const Reader::Ownership& Reader::LoadOwnership() const {
  static const SlotSet kAllSlots = SlotSet::MakeFull();
  if (ownership_) return *ownership_;
  const std::optional<std::string> encoded = store_.Get(kOwnedSlotsKey);
  const SlotSet slots = encoded ? SlotSet(*encoded) : kAllSlots;
  return ownership_.emplace(Ownership{.slots = slots, .is_full = slots == kAllSlots});
}

bool Reader::OwnsKey(std::string_view bucket, std::string_view key) const {
  return OwnsAllSlots() || GetOwnedSlots().Contains(GetKeySlot(bucket, key));
}

bool Reader::IsForeign(std::string_view block_id) const {
  // The ID of an earlier release can have another group's marker by chance.
  return GetOwnerGroup(block_id) != GetGroup() && !Contains(MakeKey(Table::kBlock, block_id)) &&
         !Contains(MakeKey(Table::kForward, block_id));
}

const std::optional<SlotSet>& Reader::GetMovingSlots() const {
  if (moving_slots_) return *moving_slots_;
  const std::optional<std::string> encoded = store_.Get(kMovingSlotsKey);
  return moving_slots_.emplace(encoded ? std::optional(SlotSet(*encoded)) : std::nullopt);
}

absl::StatusOr<proto::NodeRecord> Reader::GetNode(NodeId node_id) const {
  std::optional<proto::NodeRecord> node = Find<proto::NodeRecord>(MakeKey(Table::kNode, node_id));
  if (!node) {
    PreferCurrentRoot();
    return absl::InvalidArgumentError(absl::StrCat("unknown node_id=", node_id));
  }
  AddImplicitDisk(*node);
  return *std::move(node);
}

std::optional<proto::BlockRecord> Reader::FindCurrentBlock(std::string_view block_id) const {
  std::optional<proto::BlockRecord> block = FindBlock(block_id);
  if (block && !block->deleted()) {
    AddKeptRuns(*block);
  } else if (auto forward = Find<proto::ForwardRecord>(MakeKey(Table::kForward, block_id))) {
    block = GetBlock(forward->block_id());
    block->mutable_origin()->set_block_id(std::string(block_id));
    SetRanges(*std::move(forward), *block->mutable_origin());
  }
  return block;
}

void Reader::AddKeptRuns(proto::BlockRecord& block) const {
  if (!block.has_origin()) return;
  const auto add_ranges = [&](proto::BlockOrigin& origin) {
    SetRanges(Get<proto::ForwardRecord>(MakeKey(Table::kForward, origin.block_id())), origin);
  };
  add_ranges(*block.mutable_origin());
  std::ranges::for_each(*block.mutable_origin()->mutable_merged(), add_ranges);
}

proto::StripeDetail Reader::GetStripeDetail(proto::StripeRecord stripe) const {
  proto::StripeDetail detail;
  for (const std::string& block_id : stripe.block_ids()) *detail.add_pieces() = GetBlock(block_id);
  *detail.mutable_stripe() = std::move(stripe);
  return detail;
}

proto::SpaceCounters Reader::GetSpace() const {
  proto::SpaceCounters space;
  for (uint8_t shard_index = 0; shard_index < kSpaceShardCount; ++shard_index) {
    AddSpaceCounters(space, GetOrDefault<proto::SpaceCounters>(MakeSpaceKey(shard_index)));
  }
  return space;
}

bool Reader::AreDeletesFrozen() const { return Contains(kDeletesFrozenKey); }

absl::Status Reader::CheckEpoch(uint64_t epoch) const {
  const uint64_t current_epoch = GetOrDefault<proto::LeaseRecord>(kLeaseKey).epoch();
  if (epoch != 0 && epoch == current_epoch) return absl::OkStatus();
  RequireCurrentRoot();
  return absl::PermissionDeniedError(
      absl::StrCat("not the archiver leader: epoch=", epoch, " current_epoch=", current_epoch));
}

void AddImplicitDisk(proto::NodeRecord& node) {
  if (node.disks().empty()) node.add_disks()->set_path(node.declaration().data_directory());
}

void AddToSpaceCounter(proto::SpaceCounters& space, int field_number, int64_t delta) {
  const google::protobuf::Reflection& reflection = *proto::SpaceCounters::GetReflection();
  const auto* field = proto::SpaceCounters::descriptor()->FindFieldByNumber(field_number);
  reflection.SetInt64(&space, field, reflection.GetInt64(space, field) + delta);
}

void AddSpaceCounters(proto::SpaceCounters& space, const proto::SpaceCounters& addition) {
  const google::protobuf::Descriptor& type = *proto::SpaceCounters::descriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    AddToSpaceCounter(space, type.field(index)->number(),
                      proto::SpaceCounters::GetReflection()->GetInt64(addition, type.field(index)));
  }
}

uint32_t ClampPageLimit(uint32_t limit) {
  return limit == 0 || limit > kMaxPageEntries ? kMaxPageEntries : limit;
}

absl::Status CheckId(std::string_view field, std::string_view id) {
  if (id.size() == kIdSizeBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s has %d bytes, expected %d", field, id.size(), kIdSizeBytes));
}

absl::Status CheckCount(std::string_view field, size_t count, size_t max_count) {
  if (count <= max_count) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s has size %d, expected at most %d", field, count, max_count));
}

}  // namespace stripeline::metadata
