#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"

namespace stripeline::metalog {

inline constexpr Duration kLogPinRenewalInterval = 2s;
inline constexpr Duration kLogPinTimeout = 60s;

// The entries that replicas still need while they copy a checkpoint and replay the log after it.
class LogPins {
 public:
  // Keeps the entries after `index` for `replica_name`, or none if it is absent.
  void SetPin(const std::string& replica_name, std::optional<uint64_t> index, TimePoint now);

  // Returns the first index to keep, or UINT64_MAX.
  uint64_t GetFirstPinnedIndex(TimePoint now) const;

 private:
  struct Pin {
    uint64_t index = 0;
    TimePoint expiry_time;
  };

  std::map<std::string, Pin> pins_;
};

}  // namespace stripeline::metalog
