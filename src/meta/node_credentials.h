#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/ids.h"
#include "metadata/key_value.h"

namespace stripeline {

struct NodeCredentials {
  NodeId node_id = 0;
  std::string mark_secret;  // See meta/mark_signature.h.
};

// Neither changes within one history of the store, so use a new cache in each term of a writer.
class NodeCredentialCache {
 public:
  // Returns nullptr unless `store` has both. The result is valid until the next call.
  const NodeCredentials* FindCredentials(const KeyValueReader& store, const std::string& node_name);

 private:
  absl::flat_hash_map<std::string, NodeCredentials> credentials_;
};

}  // namespace stripeline
