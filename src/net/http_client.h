#pragma once

#include <string>

#include "base/address.h"
#include "base/clock.h"
#include "base/status.h"
#include "net/http_server.h"
#include "net/task.h"

namespace stripeline {

// Sends one plain HTTP GET, such as for /health or /metrics, and returns the status code and body.
// `timeout` applies to connecting and again to the exchange. The body is at most 8 MB.
Task<absl::StatusOr<PageResponse>> FetchPage(Address address, std::string target, Duration timeout);

}  // namespace stripeline
