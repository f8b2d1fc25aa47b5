#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/access_keys.h"
#include "gateway/storage/shared_resources.h"
#include "net/async.h"

namespace stripeline::gateway {

// A gateway's copy of the access keys that its requests use. It polls on the main loop, and must
// outlive all loops. FindKey and FetchKey are for any loop.
class KeyCache {
 public:
  using Key = std::shared_ptr<const proto::AccessKeyRecord>;  // Null for an unknown key.

  KeyCache(SharedResources& shared, Credentials initial)
      : shared_(shared), initial_(std::move(initial)) {}

  Task<void> PollForever();

  // Returns the key if the copy is recent enough to show a revocation in time, and otherwise null.
  Key FindKey(std::string_view access_key);

  // As FindKey, but waits for the metadata. Null means that the key did not exist at this call.
  // Returns Unavailable while all keys are suspended.
  Task<absl::StatusOr<Key>> FetchKey(std::string access_key);

 private:
  struct Entry {
    Key key;
    absl::Status refusal;  // Set in place of `key` while all keys are suspended.
    TimePoint request_time = TimePoint::min();  // Of `key`.
    TimePoint last_use_time;
  };

  Task<absl::StatusOr<Key>> WaitForKey(std::string access_key);
  // Removes the unused entries, and returns the others' keys, in one set for each query.
  std::vector<std::set<std::string>> PrepareQueries(TimePoint now);
  Task<absl::StatusOr<AccessKeys>> FetchFromAnyGroup(const std::set<std::string>& access_keys);
  Task<void> RefreshKeys(std::set<std::string> access_keys);

  SharedResources& shared_;
  const Credentials initial_;
  // Guards `entries_`. Other loops change only `last_use_time`, so the main loop may read the other
  // fields without it.
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Entry>, std::less<>> entries_;
  Condition keys_changed_;
  Event is_requested_;
};

}  // namespace stripeline::gateway
