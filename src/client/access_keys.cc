#include "client/access_keys.h"

namespace stripeline {

Permissions GetPermissions(const proto::AccessKeyRecord& key) {
  if (key.permissions() != 0) return key.permissions();
  return key.read_only() ? kReadOnlyPermissions : kAllPermissions;
}

void SetPermissions(proto::AccessKeyRecord& key, Permissions permissions) {
  key.set_read_only((permissions & (kPutPermission | kDeletePermission)) == 0);
  const bool is_implied = permissions == kAllPermissions || permissions == kReadOnlyPermissions;
  key.set_permissions(is_implied ? 0 : permissions);
}

std::vector<std::string> ListPermissionNames(Permissions permissions) {
  std::vector<std::string> names;
  for (size_t index = 0; index < kPermissionNames.size(); ++index) {
    if (((permissions >> index) & 1U) != 0) names.emplace_back(kPermissionNames[index]);
  }
  return names;
}

Task<absl::StatusOr<AccessKeys>> FetchAccessKeys(MetaClient& meta, const Credentials& initial,
                                                 std::set<std::string> access_keys,
                                                 bool ignores_suspension, Duration timeout) {
  proto::ListAccessKeysRequest request;
  request.set_ignores_suspension(ignores_suspension);
  request.mutable_access_keys()->Add(access_keys.begin(), access_keys.end());
  CO_ASSIGN_OR_RETURN(const auto stored, co_await meta.JoinPages(std::move(request), timeout));
  AccessKeys keys;
  proto::AccessKeyRecord& initial_key = keys[initial.access_key];
  initial_key.set_access_key(initial.access_key);
  initial_key.set_secret_key(initial.secret_key);
  initial_key.set_description("credentials.toml");
  for (const proto::AccessKeyRecord& key : stored.keys()) keys[key.access_key()] = key;
  if (!access_keys.empty()) {
    std::erase_if(keys, [&](const auto& entry) { return !access_keys.contains(entry.first); });
  }
  co_return keys;
}

}  // namespace stripeline
