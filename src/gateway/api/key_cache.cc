#include "gateway/api/key_cache.h"

#include <set>
#include <utility>

#include "metadata/limits.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kKeysPerQuery = 64;
static_assert(kKeysPerQuery <= kMaxAccessKeyLookups);
constexpr size_t kMaxCreatedAccessKeyBytes = 128;

Task<absl::StatusOr<KeyCache::Values>> QueryKeys(Credentials initial, MetaClient& meta,
                                                 KeyCache::Values previous, Duration timeout) {
  std::set<std::string> access_keys;
  for (const auto& [access_key, key] : previous) access_keys.insert(access_key);
  CO_ASSIGN_OR_RETURN(AccessKeys keys,
                      co_await FetchAccessKeys(meta, initial, std::move(access_keys),
                                               /*ignores_suspension=*/false, timeout));
  KeyCache::Values values;
  for (auto& [access_key, key] : keys) {
    values[access_key] = std::make_shared<const proto::AccessKeyRecord>(std::move(key));
  }
  co_return values;
}

}  // namespace

KeyCache::KeyCache(SharedResources& shared, const Credentials& initial)
    : PollingCache(shared, std::bind_front(QueryKeys, initial), kKeysPerQuery),
      initial_access_key_(initial.access_key) {}

bool KeyCache::IsPlausible(const std::string& access_key) const {
  return access_key.size() <= kMaxCreatedAccessKeyBytes || access_key == initial_access_key_;
}

}  // namespace stripeline::gateway
