#include "planning/strategy.h"

#include "placement/enum_names.h"

namespace stripeline {
namespace {

// Indexed by Strategy.
constexpr std::array kStrategyNames = {"auto",     "central", "chain-naive",
                                       "archpipe", "ear",     "central-priced"};

}  // namespace

absl::StatusOr<Strategy> ParseStrategy(std::string_view name) {
  return ParseEnumName<Strategy>(kStrategyNames, name, "strategy");
}

const char* GetStrategyName(Strategy strategy) {
  return kStrategyNames[static_cast<size_t>(strategy)];
}

bool UsesPrices(Strategy strategy) {
  return strategy == Strategy::kAuto || strategy == Strategy::kArchPipe ||
         strategy == Strategy::kCentralPriced;
}

}  // namespace stripeline
