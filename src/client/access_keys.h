#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/meta_client.h"

namespace stripeline {

// A set of these bits. Only a key with all of them can change a bucket's settings.
using Permissions = uint32_t;
inline constexpr Permissions kGetPermission = 1;
inline constexpr Permissions kPutPermission = 2;
inline constexpr Permissions kListPermission = 4;
inline constexpr Permissions kDeletePermission = 8;
inline constexpr Permissions kAllPermissions = 15;
inline constexpr Permissions kReadOnlyPermissions = kGetPermission | kListPermission;
// By bit index.
inline constexpr std::array kPermissionNames = {"get", "put", "list", "delete"};

Permissions GetPermissions(const proto::AccessKeyRecord& key);
// Uses only fields of the previous version if they can express `permissions`, which is not empty.
void SetPermissions(proto::AccessKeyRecord& key, Permissions permissions);
std::vector<std::string> ListPermissionNames(Permissions permissions);

using AccessKeys = std::map<std::string, proto::AccessKeyRecord, std::less<>>;

// Returns the keys that `meta` stores, and the key of `initial` unless one of them revokes it.
// If `access_keys` has entries, at most kMaxAccessKeyLookups, returns only those that it names.
// Returns FailedPrecondition while the keys are suspended, unless `ignores_suspension`.
Task<absl::StatusOr<AccessKeys>> FetchAccessKeys(MetaClient& meta, const Credentials& initial,
                                                 std::set<std::string> access_keys = {},
                                                 bool ignores_suspension = false,
                                                 Duration timeout = kDefaultMetaTimeout);

}  // namespace stripeline
