#include "client/meta_groups.h"

#include <array>
#include <atomic>

#include "metadata/slots.h"

namespace stripeline {

// Thread-safe.
struct MetaGroups::SlotMap {
  std::array<std::atomic<uint8_t>, kSlotCount> groups{};
  std::atomic<bool> is_loaded = false;
};

MetaGroups::MetaGroups(const Executor& executor, const TlsContext& tls, const ClusterConfig& config)
    : slot_map_(std::make_shared<SlotMap>()) {
  const GroupId group_count = config.GetMetaGroupCount();
  clients_.reserve(group_count);
  for (GroupId group = 0; group < group_count; ++group) {
    clients_.emplace_back(executor, tls, config, group);
  }
  slot_map_->is_loaded = group_count == 1;
}

Task<absl::Status> MetaGroups::LoadSlotMap(Duration timeout) {
  if (slot_map_->is_loaded) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto map, co_await root().Call(proto::GetSlotMapRequest(), timeout));
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const GroupId group = GetSlotGroup(map, slot);
    if (group >= group_count()) {
      co_return absl::FailedPreconditionError(absl::StrCat(
          "slot=", slot, " belongs to metadata group=", group, ", which the configuration lacks"));
    }
    slot_map_->groups[slot] = group;
  }
  slot_map_->is_loaded = true;
  co_return absl::OkStatus();
}

GroupId MetaGroups::GetKeyGroup(std::string_view bucket, std::string_view key) const {
  if (group_count() == 1) return kRootGroup;
  STRIPELINE_CHECK(slot_map_->is_loaded);
  return slot_map_->groups[GetKeySlot(bucket, key)];
}

std::vector<uint32_t> MetaGroups::CountSlots() const {
  STRIPELINE_CHECK(slot_map_->is_loaded);
  std::vector<uint32_t> counts(group_count());
  for (const auto& group : slot_map_->groups) ++counts[group];
  return counts;
}

void MetaGroups::ShareState(const MetaGroups& other) {
  slot_map_ = other.slot_map_;
  for (GroupId group = 0; group < group_count(); ++group) {
    clients_[group].ShareKnownMark(other.group(group));
  }
}

}  // namespace stripeline
