#pragma once

#include <string>

#include "monitoring/space_report.h"

namespace stripeline {

// Returns the contents of the status page's section on space.
std::string RenderSpace(const SpaceReport& report);

}  // namespace stripeline
