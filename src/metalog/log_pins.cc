#include "metalog/log_pins.h"

#include <algorithm>

namespace stripeline::metalog {

void LogPins::SetPin(const std::string& replica_name, std::optional<uint64_t> index,
                     TimePoint now) {
  if (index) {
    pins_[replica_name] = {.index = *index, .expiry_time = now + kLogPinTimeout};
  } else {
    pins_.erase(replica_name);
  }
}

uint64_t LogPins::GetFirstPinnedIndex(TimePoint now) const {
  uint64_t first_index = UINT64_MAX;
  for (const auto& [replica_name, pin] : pins_) {
    if (now < pin.expiry_time) first_index = std::min(first_index, pin.index + 1);
  }
  return first_index;
}

}  // namespace stripeline::metalog
