#pragma once

#include <map>
#include <string>

#include "client/meta_client.h"

namespace stripeline {

using AccessKeys = std::map<std::string, proto::AccessKeyRecord, std::less<>>;

// Returns the keys that `meta` stores, and the key of `initial` unless one of them revokes it.
Task<absl::StatusOr<AccessKeys>> FetchAccessKeys(MetaClient& meta, const Credentials& initial);

}  // namespace stripeline
