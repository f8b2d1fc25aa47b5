#pragma once

#include "base/clock.h"

namespace stripeline {

// A gateway collects reads for this long before it reports them to the metadata service.
inline constexpr Duration kReadReportInterval = 3s;
// From a read until the metadata service has recorded it, if the gateway reaches the service.
inline constexpr Duration kMaxReadReportDelay = kReadReportInterval + 2s;

}  // namespace stripeline
