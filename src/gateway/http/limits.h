#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/units.h"

namespace stripeline::gateway {

// The request line and all header fields together. The same limit applies to a trailer.
inline constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;

struct HttpLimits {
  size_t max_connections = 4096;
  // For the TLS handshake, and from the end of a response to the end of the next request header.
  Duration idle_timeout = 60s;
  // How far a client may fall behind `min_bytes_per_s` while it sends or receives a body.
  Duration transfer_timeout = 20s;
  double min_bytes_per_s = 4 * kKiB;
};

}  // namespace stripeline::gateway
