#pragma once

// A group answers OBJECT_MOVED for a key of a slot that it does not own, and refuses every request
// that names another group's block, copy, stripe or operation. Its answer would be wrong, and it
// could have a file deleted.

#include <google/protobuf/message.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/method_scope.h"
#include "metadata/reader.h"

namespace stripeline::metadata {

// Checks the IDs of one message type. It finds them by the names of their fields, so that it covers
// every method. It skips the fields whose names start with "foreign_".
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

// Returns FailedPrecondition unless `group` owns all IDs that `request` names.
template <typename Request>
absl::Status CheckIdOwnership(GroupId group, const Request& request) {
  static const auto* const kIdChecker = new IdChecker(*Request::descriptor());
  return kIdChecker->CheckIds(request, group);
}

// Returns whether this group owns all keys that `request` reads or changes.
template <KeyRequest Request>
bool OwnsKeys(const Reader& state, const Request& request) {
  if constexpr (requires { request.source().intent_id(); }) {
    const proto::SourceVersion& source = request.source();
    if (request.has_source() && source.intent_id().empty() &&
        !state.OwnsKey(source.bucket(), source.key())) {
      return false;
    }
  }
  if constexpr (std::same_as<Request, proto::DeleteObjectsRequest>) {
    return std::ranges::all_of(request.keys(), [&](const std::string& key) {
      return state.OwnsKey(request.bucket(), key);
    });
  } else {
    return state.OwnsKey(request.bucket(), request.key());
  }
}

// Returns whether only the root may run `method`.
bool IsRootOnlyMethod(std::string_view method);

}  // namespace stripeline::metadata
