#include "metadata/ownership.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "metadata/methods.h"

namespace stripeline::metadata {
namespace {

using google::protobuf::FieldDescriptor;

// Clients probe any member for the lease, each group has its own counters of a job, and gateways
// read the keys and the slot map from any group while the root is down.
template <typename Request>
constexpr bool kIsRootOnly =
    std::same_as<Request, proto::DeleteBucketRequest> ||
    (RootRequest<Request> && !OneOf<Request, proto::GetLeaseRequest, proto::ListJobsRequest,
                                    proto::GetSlotMapRequest, proto::ListAccessKeysRequest>);

bool IsOwnedIdField(const FieldDescriptor& field) {
  constexpr std::array kSuffixes = {"block_id", "copy_id", "stripe_id", "write_id", "attempt_id"};
  std::string_view name = field.name();
  if (name.ends_with('s')) name.remove_suffix(1);
  return field.type() == FieldDescriptor::TYPE_BYTES &&
         std::ranges::any_of(kSuffixes, [&](const char* suffix) { return name.ends_with(suffix); });
}

absl::Status CheckIdOwner(const FieldDescriptor& field, const std::string& id, GroupId group) {
  // The handler refuses a malformed ID.
  if (id.size() != kIdSizeBytes || GetOwnerGroup(id) == group) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat("%s=%s belongs to group %d, not to group %d",
                                                       field.name(), EncodeHex(id),
                                                       GetOwnerGroup(id), group));
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): no request type contains itself.
IdChecker::IdChecker(const google::protobuf::Descriptor& type) {
  for (int index = 0; index < type.field_count(); ++index) {
    const FieldDescriptor* field = type.field(index);
    if (field->name().starts_with("foreign_")) continue;
    if (IsOwnedIdField(*field)) id_fields_.push_back(field);
    // A message that contains itself, as a BlockOrigin does, is checked at its top level.
    if (field->message_type() == nullptr || field->message_type() == &type) continue;
    IdChecker checker(*field->message_type());
    if (checker.id_fields_.empty() && checker.nested_fields_.empty()) continue;
    nested_fields_.push_back({.field = field, .checker = std::move(checker)});
  }
}

// NOLINTNEXTLINE(misc-no-recursion): as above.
absl::Status IdChecker::CheckIds(const google::protobuf::Message& message, GroupId group) const {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::string scratch;
  for (const FieldDescriptor* field : id_fields_) {
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) {
      const std::string& id =
          field->is_repeated()
              ? reflection.GetRepeatedStringReference(message, field, index, &scratch)
              : reflection.GetStringReference(message, field, &scratch);
      RETURN_IF_ERROR(CheckIdOwner(*field, id, group));
    }
  }
  for (const auto& [field, checker] : nested_fields_) {
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) {
      RETURN_IF_ERROR(checker.CheckIds(field->is_repeated()
                                           ? reflection.GetRepeatedMessage(message, field, index)
                                           : reflection.GetMessage(message, field),
                                       group));
    }
  }
  return absl::OkStatus();
}

bool IsRootOnlyMethod(std::string_view method) {
#define STRIPELINE_METHOD_SCOPE(name, response, kind) \
  {#name "Request", kIsRootOnly<proto::name##Request>},
  static const auto* const kMethods = new absl::flat_hash_map<std::string, bool>{
      STRIPELINE_META_STATE_METHODS(STRIPELINE_METHOD_SCOPE)
          STRIPELINE_META_SOFT_STATE_METHODS(STRIPELINE_METHOD_SCOPE)};
#undef STRIPELINE_METHOD_SCOPE
  const auto entry = kMethods->find(ToAbsl(method));
  return entry != kMethods->end() && entry->second;
}

}  // namespace stripeline::metadata
