#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "client/access_keys.h"
#include "net/async.h"

namespace stripeline::gateway {

// One event loop's copy of the access keys that its requests use. It must outlive that loop.
class KeyCache {
 public:
  using Key = std::shared_ptr<const proto::AccessKeyRecord>;  // Null for an unknown key.

  KeyCache(MetaClient& meta, Credentials initial) : meta_(meta), initial_(std::move(initial)) {}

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

  Task<void> RefreshKeys(std::set<std::string> access_keys);

  MetaClient& meta_;
  const Credentials initial_;
  std::map<std::string, std::shared_ptr<Entry>, std::less<>> entries_;
  Condition keys_changed_;
  Event is_requested_;
};

}  // namespace stripeline::gateway
