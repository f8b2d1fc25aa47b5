#pragma once

#include <string>

#include "base/status.h"
#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Limits the certificate of the storage node `node_name` to that node's own records. Returns
// PermissionDenied for a request that no such node sends, and FailedPrecondition if the request's
// node_id is not the one that `store` has for `node_name`, as after a restore from a backup.
absl::Status AuthorizeNodeRequest(const KeyValueReader& store, const std::string& node_name,
                                  const proto::MetaRequest& request);

}  // namespace stripeline
