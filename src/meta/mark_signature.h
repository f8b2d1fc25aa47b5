#pragma once

// Keeps a storage node from inventing a history mark, which would freeze deletes and could delay a
// recovery. Each node's marks are signed with a secret that is stored at its registration and never
// changes. Metadata that was rolled back either has the same secret or has none.

#include <optional>
#include <string>

#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

std::optional<std::string> FindMarkSecret(const KeyValueReader& store,
                                          const std::string& node_name);
std::string ComputeMarkSignature(const std::string& secret, const proto::HistoryMark& mark);

bool HasMarkSecret(const KeyValueReader& store, const std::string& node_name);

// Does nothing if the node has one.
void CreateMarkSecret(KeyValueTransaction& store, const std::string& node_name);

void SignMark(const KeyValueReader& store, const std::string& node_name, proto::HistoryMark& mark);

// Any mark of a node without a secret counts as authentic.
bool IsMarkAuthentic(const KeyValueReader& store, const std::string& node_name,
                     const proto::HistoryMark& mark);

}  // namespace stripeline
