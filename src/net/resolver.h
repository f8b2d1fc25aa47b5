#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/address.h"
#include "base/status.h"
#include "net/task.h"

namespace stripeline {

// Returns the first endpoint of `address.host`, as Listen would choose it, or Unavailable.
Task<absl::StatusOr<asio::ip::tcp::endpoint>> ResolveAddress(Address address);

}  // namespace stripeline
