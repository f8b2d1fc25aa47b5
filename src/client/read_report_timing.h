#pragma once

#include "base/clock.h"

namespace stripeline {

// Gateways and metadata members collect reads for this long before they report them to the writer.
inline constexpr Duration kReadReportInterval = 3s;
// From a read until the metadata service has recorded it, if the writer is reachable.
inline constexpr Duration kMaxReadReportDelay = kReadReportInterval + 2s;

}  // namespace stripeline
