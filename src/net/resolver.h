#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/status.h"
#include "net/task.h"

namespace stripeline {

using Endpoint = asio::ip::tcp::endpoint;

// Returns the endpoints of `address.host`, the preferred one first, or Unavailable if it has none.
// For listening: it has no cache and no timeout.
Task<absl::StatusOr<std::vector<Endpoint>>> ResolveAddress(Address address);

// Returns the first of `resolved`, which must not be empty, and each other one that this machine
// can bind now. Omits wildcard, link-local and IPv4-mapped addresses, and after a loopback address
// all but loopback addresses. Omits the first if this machine lacks it but has another one that is
// not a loopback address.
std::vector<Endpoint> SelectListenEndpoints(const Executor& executor,
                                            std::span<const Endpoint> resolved);

}  // namespace stripeline
