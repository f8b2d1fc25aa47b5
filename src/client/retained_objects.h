#pragma once

// Undeletes or purges the retained objects (metadata/retention.h) of all groups. Both can be
// repeated after an interruption.

#include <cstdint>
#include <functional>
#include <string>

#include "client/meta_groups.h"

namespace stripeline {

using RetainedEntry = proto::ListRetainedObjectsResponse::Entry;

struct RetainedSelection {
  std::string bucket;
  std::string prefix;
  int64_t since_unix_ms = 0;  // Of the removal.
  bool is_dry_run = false;
};

enum class RetainedResult : uint8_t {
  kDone,           // Or would be, in a dry run.
  kDoneWithOlder,  // And the key had a still earlier object in the selected time.
  kKeyExists,
  kDueByRule,
};

using RetainedObserver = std::function<void(const RetainedEntry&, RetainedResult)>;

// Gives each key without an object the one that it lost last. With `replaces_current` it gives
// every key the first one that it lost in the selected time.
Task<absl::Status> UndeleteRetainedObjects(MetaGroups& groups, RetainedSelection selection,
                                           bool replaces_current, RetainedObserver observe);

Task<absl::Status> PurgeRetainedObjects(MetaGroups& groups, RetainedSelection selection,
                                        RetainedObserver observe);

}  // namespace stripeline
