#include "client/access_keys.h"

namespace stripeline {

Task<absl::StatusOr<AccessKeys>> FetchAccessKeys(MetaClient& meta, const Credentials& initial) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await meta.Call(proto::ListAccessKeysRequest()));
  AccessKeys keys;
  proto::AccessKeyRecord& initial_key = keys[initial.access_key];
  initial_key.set_access_key(initial.access_key);
  initial_key.set_secret_key(initial.secret_key);
  initial_key.set_description("credentials.toml");
  for (const proto::AccessKeyRecord& key : stored.keys()) keys[key.access_key()] = key;
  co_return keys;
}

}  // namespace stripeline
