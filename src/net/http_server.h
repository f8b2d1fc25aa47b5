#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/address.h"
#include "base/status.h"
#include "net/task.h"
#include "net/tls.h"

namespace stripeline {

// The limit of a Beast read buffer. Beast limits a trailer only by that buffer, and throws if one
// of its fields has 64 KiB.
inline constexpr size_t kMaxHttpBufferBytes = 16 * 1024;

struct PageRequest {
  std::string target;         // Path and query.
  std::string authorization;  // The Authorization header, or empty.
};

struct PageResponse {
  int status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;
};

using PageHandler = std::function<Task<PageResponse>(PageRequest)>;

// Serves small read-only pages (GET only) until the event loop ends, over HTTPS unless `tls` is
// null. Request size, connection count and connection time are bounded.
absl::Status ServePages(const Executor& executor, const Address& address, TlsContext tls,
                        PageHandler handler);

}  // namespace stripeline
