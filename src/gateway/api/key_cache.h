#pragma once

#include <memory>
#include <utility>

#include "client/access_keys.h"
#include "net/async.h"

namespace stripeline::gateway {

// One event loop's copy of the access keys. It must outlive that loop.
class KeyCache {
 public:
  KeyCache(MetaClient& meta, Credentials initial) : meta_(meta), initial_(std::move(initial)) {}

  Task<void> PollForever();

  // Waits, if it must, for a copy that was requested at most `max_age` before this call.
  Task<absl::StatusOr<std::shared_ptr<const AccessKeys>>> GetKeys(Duration max_age);

 private:
  MetaClient& meta_;
  const Credentials initial_;
  std::shared_ptr<const AccessKeys> keys_;
  TimePoint request_time_ = TimePoint::min();  // Of `keys_`.
  Condition keys_changed_;
  Event is_requested_;
};

}  // namespace stripeline::gateway
