#pragma once

#include <string>

#include "client/access_keys.h"
#include "gateway/api/polling_cache.h"

namespace stripeline::gateway {

class KeyCache : public PollingCache<proto::AccessKeyRecord> {
 public:
  KeyCache(SharedResources& shared, const Credentials& initial);

  // Returns false for an ID that no key can have, so that it needs no query.
  bool IsPlausible(const std::string& access_key) const;

 private:
  const std::string initial_access_key_;
};

}  // namespace stripeline::gateway
