#pragma once

#include <functional>

#include "gateway/http/admission_queue.h"
#include "gateway/http/exchange.h"
#include "gateway/http/limits.h"
#include "net/connection_table.h"
#include "net/socket.h"
#include "net/tls.h"

namespace stripeline::gateway {

using HttpHandler = std::function<Task<void>(HttpExchange&)>;

// Serves HTTP/1.1 connections on one event loop, over TLS unless `tls` is null. Must outlive them.
class HttpServer {
 public:
  // `connections` is shared by all event loops, and limits.max_connections is this one's share.
  HttpServer(HttpLimits limits, ConnectionTable& connections, TlsContext tls, HttpHandler handler);

  // Calls the handler for each request on `socket`, until either side closes it.
  Task<void> Serve(Socket socket);

  bool IsOverloaded() const { return admission_.IsOverloaded(); }

 private:
  const HttpLimits limits_;
  const TlsContext tls_;
  const HttpHandler handler_;
  ConnectionTable& connections_;
  AdmissionQueue admission_;
};

}  // namespace stripeline::gateway
