#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace stripeline {

enum class Strategy : uint8_t {
  kAuto,           // The full planner.
  kCentral,        // Pull to one holder, blind to link speed.
  kChainNaive,     // Four one-row chains in arbitrary order.
  kArchPipe,       // Up to four priced chains without feeds.
  kEar,            // One core rack and one encoder there, blind to link speed.
  kCentralPriced,  // One core rack and one encoder, every choice priced.
};

inline constexpr std::array kAllStrategies = {Strategy::kAuto,       Strategy::kCentral,
                                              Strategy::kChainNaive, Strategy::kArchPipe,
                                              Strategy::kEar,        Strategy::kCentralPriced};

// Convert from and to "auto", "central", "chain-naive", "archpipe", "ear" and "central-priced".
absl::StatusOr<Strategy> ParseStrategy(std::string_view name);
const char* GetStrategyName(Strategy strategy);

// Returns false if the strategy's plans depend on the seed and not on prices.
bool UsesPrices(Strategy strategy);

}  // namespace stripeline
