#pragma once

#include "base/status.h"
#include "pacing/flow_pacer.h"

namespace stripeline {

// Returns the kernel's counters for a connection to which `written_bytes` were written so far.
// Needs Linux 5.4.
absl::StatusOr<TransportSample> SampleTransport(int descriptor, uint64_t written_bytes,
                                                bool is_ipv6);

}  // namespace stripeline
