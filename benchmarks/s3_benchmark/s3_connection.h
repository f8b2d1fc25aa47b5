#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/address.h"
#include "config/cluster_config.h"

namespace stripeline {

struct S3Request {
  std::string method;
  std::string path;   // Percent-encoded.
  std::string query;  // In canonical form: percent-encoded and sorted, every name with "=".
  std::string range;  // The Range header, or empty.
  uint64_t body_size = 0;
  // Returns some bytes of the request body, from `offset` on.
  std::function<std::string_view(uint64_t offset)> get_body;
  // Receives the body of a successful response, in parts.
  std::function<void(std::string_view)> on_response_body = [](std::string_view) {};
};

// A blocking keep-alive HTTP connection that signs with Signature Version 4. Any failure, an
// unsuccessful status included, is thrown as std::exception.
class S3Connection {
 public:
  // With `is_https`, the server's certificate is not verified.
  S3Connection(const Address& address, const Credentials& credentials, bool is_https = false);
  ~S3Connection();

  void Send(const S3Request& request);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stripeline
