#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace stripeline {

// Returns the report of SimulateTimeline() as a table of periods and a summary.
std::string FormatTimeline(const nlohmann::json& report);

}  // namespace stripeline
