#include "meta/node_credentials.h"

#include <optional>
#include <utility>

#include "meta/mark_signature.h"
#include "metadata/keys.h"

namespace stripeline {

const NodeCredentials* NodeCredentialCache::FindCredentials(const KeyValueReader& store,
                                                            const std::string& node_name) {
  if (const auto entry = credentials_.find(node_name); entry != credentials_.end()) {
    return &entry->second;
  }
  const auto node_id = store.Get(metadata::MakeKey(metadata::Table::kNodeName, node_name));
  std::optional<std::string> secret = FindMarkSecret(store, node_name);
  if (!node_id || !secret) return nullptr;
  return &(credentials_[node_name] = {.node_id = metadata::DecodeKeyInteger<NodeId>(*node_id),
                                      .mark_secret = *std::move(secret)});
}

}  // namespace stripeline
