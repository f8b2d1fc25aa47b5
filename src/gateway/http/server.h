#pragma once

#include <functional>

#include "gateway/http/admission_queue.h"
#include "gateway/http/connection_table.h"
#include "gateway/http/exchange.h"
#include "gateway/http/limits.h"
#include "net/socket.h"
#include "net/tls.h"

namespace stripeline::gateway {

using HttpHandler = std::function<Task<void>(HttpExchange&)>;

// Serves HTTP/1.1 connections on one event loop, over TLS unless `tls` is null. Must outlive them.
class HttpServer {
 public:
  HttpServer(HttpLimits limits, TlsContext tls, HttpHandler handler);

  // Calls the handler for each request on `socket`, until either side closes it.
  Task<void> Serve(Socket socket);

 private:
  const HttpLimits limits_;
  const TlsContext tls_;
  const HttpHandler handler_;
  ConnectionTable connections_;
  AdmissionQueue admission_;
};

}  // namespace stripeline::gateway
