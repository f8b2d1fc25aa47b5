#pragma once

#include <string_view>

#include "gateway/api/call.h"
#include "gateway/api/key_cache.h"

namespace stripeline::gateway {

// Authenticates S3 requests, runs their handlers and turns errors into responses, on the event loop
// of `backend`.
class S3Service {
 public:
  S3Service(Backend& backend, KeyCache& keys) : backend_(backend), keys_(keys) {}

  Task<void> Handle(HttpExchange& exchange);

 private:
  // Sets `operation` once it is known.
  Task<absl::Status> Dispatch(Call& call, std::string_view& operation);
  // Sets the key and the signatures of `call`.
  Task<absl::Status> Authenticate(Call& call, const Target& signed_target);

  Backend& backend_;
  KeyCache& keys_;
  RequestRecorder recorder_{backend_.metrics()};
  Authenticator authenticator_;
  RawId last_request_id_ = RawId::Generate();
};

}  // namespace stripeline::gateway
