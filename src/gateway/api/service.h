#pragma once

#include <string>
#include <utility>

#include "gateway/api/call.h"

namespace stripeline::gateway {

// Authenticates S3 requests, runs their handlers and turns errors into responses, on the event loop
// of `backend`.
class S3Service {
 public:
  S3Service(Backend& backend, Credentials credentials)
      : backend_(backend), authenticator_(std::move(credentials)) {}

  Task<void> Handle(HttpExchange& exchange);

 private:
  // Sets `operation` once it is known.
  Task<absl::Status> Dispatch(Call& call, std::string& operation);

  Backend& backend_;
  Authenticator authenticator_;
  RawId last_request_id_ = RawId::Generate();
};

}  // namespace stripeline::gateway
