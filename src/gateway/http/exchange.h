#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "base/status.h"
#include "gateway/http/message.h"
#include "net/task.h"

namespace stripeline::gateway {

// One request and its response, both streamed. Await each call before making the next. Every call
// has a timeout, and after an error the connection is closed.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual const HttpRequest& request() const = 0;

  // Call it once `access_key` is known to have signed the request. Until then the connection counts
  // as idle. Returns false if the client has left or, in an overload, has been answered.
  virtual Task<bool> Admit(std::string access_key) = 0;

  // Fills `buffer` from the request body and returns the byte count, which is less than the
  // buffer's size only at the end of the body. The first call answers `Expect: 100-continue`.
  virtual Task<absl::StatusOr<size_t>> ReadBody(std::span<char> buffer) = 0;

  // The trailer fields of a chunked body, with lower-case names, once ReadBody has reached its end.
  virtual const FieldMap& trailer() const = 0;

  // Sends the header and `response.body`. If the handler returns before it has written
  // `response.content_length` bytes, the connection is closed, so the client sees the truncation.
  virtual Task<absl::Status> SendResponse(HttpResponse response) = 0;

  // Sends the next part of the response body. An empty part ends a chunked one.
  virtual Task<absl::Status> WriteBody(absl::string_view bytes) = 0;

  virtual bool IsAbandoned() = 0;  // Whether the client has closed its connection.
  virtual bool has_sent_response() const = 0;
  // Of this request and its response so far. Sent bytes may still be in the socket's buffer.
  virtual uint64_t received_body_bytes() const = 0;
  virtual uint64_t sent_body_bytes() const = 0;
  virtual std::string GetClientAddress() = 0;  // Empty once the connection is reset.
};

}  // namespace stripeline::gateway
