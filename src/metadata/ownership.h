#pragma once

// A group refuses every request that names a key of another group's slot, or another group's block,
// copy, stripe or operation. Its answer would be wrong, and it could have a file deleted.

#include <google/protobuf/message.h>

#include <string>
#include <string_view>
#include <vector>

#include "metadata/method_scope.h"
#include "metadata/reader.h"

namespace stripeline::metadata {

// Returns the value of kOwnedSlotsKey for `group`.
std::string EncodeOwnedSlots(const proto::SlotMap& map, GroupId group);

uint32_t CountOwnedSlots(const Reader& state);

// Checks keys against the slots of one group.
class SlotChecker {
 public:
  SlotChecker(const Reader& state, GroupId group)
      : owned_slots_(state.store().Get(kOwnedSlotsKey).value_or("")), group_(group) {}

  absl::Status CheckKey(std::string_view bucket, std::string_view key) const;

 private:
  std::string owned_slots_;  // Empty in a root that has no other groups.
  GroupId group_;
};

// Checks the IDs of one message type. It finds them by the names of their fields, so that it covers
// every method.
class IdChecker {
 public:
  explicit IdChecker(const google::protobuf::Descriptor& type);

  absl::Status CheckIds(const google::protobuf::Message& message, GroupId group) const;

 private:
  struct NestedField;

  std::vector<const google::protobuf::FieldDescriptor*> id_fields_;
  std::vector<NestedField> nested_fields_;
};

struct IdChecker::NestedField {
  const google::protobuf::FieldDescriptor* field = nullptr;
  IdChecker checker;
};

// Returns FailedPrecondition unless `group`, whose store is `state`, owns all that `request` names.
template <typename Request>
absl::Status CheckOwnership(const Reader& state, GroupId group, const Request& request) {
  static const auto* const kIdChecker = new IdChecker(*Request::descriptor());
  RETURN_IF_ERROR(kIdChecker->CheckIds(request, group));
  const auto check_each = [&](const auto& items) {
    const SlotChecker slots(state, group);
    for (const auto& item : items) {
      if constexpr (std::same_as<Request, proto::DeleteObjectsRequest>) {
        RETURN_IF_ERROR(slots.CheckKey(request.bucket(), item));
      } else {
        RETURN_IF_ERROR(slots.CheckKey(item.bucket(), item.key()));
      }
    }
    return absl::OkStatus();
  };
  if constexpr (std::same_as<Request, proto::DeleteObjectsRequest>) {
    return check_each(request.keys());
  } else if constexpr (std::same_as<Request, proto::CommitAppendsRequest>) {
    return check_each(request.writes());
  } else if constexpr (std::same_as<Request, proto::LookupObjectsRequest>) {
    return check_each(request.lookups());
  } else if constexpr (KeyRequest<Request>) {
    return SlotChecker(state, group).CheckKey(request.bucket(), request.key());
  } else {
    return absl::OkStatus();
  }
}

// Returns whether only the root may run `method`.
bool IsRootOnlyMethod(std::string_view method);

}  // namespace stripeline::metadata
