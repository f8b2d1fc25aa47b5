#pragma once

#include <map>
#include <set>
#include <string>

#include "client/meta_client.h"

namespace stripeline {

using AccessKeys = std::map<std::string, proto::AccessKeyRecord, std::less<>>;

// Returns the keys that `meta` stores, and the key of `initial` unless one of them revokes it.
// If `access_keys` has entries, at most kMaxAccessKeyLookups, returns only those that it names.
// Returns FailedPrecondition while the keys are suspended, unless `ignores_suspension`.
Task<absl::StatusOr<AccessKeys>> FetchAccessKeys(MetaClient& meta, const Credentials& initial,
                                                 std::set<std::string> access_keys = {},
                                                 bool ignores_suspension = false,
                                                 Duration timeout = kDefaultMetaTimeout);

}  // namespace stripeline
