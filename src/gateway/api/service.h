#pragma once

#include <span>
#include <string>
#include <string_view>

#include "gateway/api/access_log.h"
#include "gateway/api/key_cache.h"
#include "gateway/api/traffic_meter.h"

namespace stripeline::gateway {

// What the services of all event loops share.
struct ServiceResources {
  KeyCache& keys;
  BucketCache& buckets;
  TrafficMeter& traffic;
  const AccessLog* access_log = nullptr;  // Null if it is off.
  std::span<const std::string> domains;   // For virtual-hosted addressing.
};

// Authenticates S3 requests, runs their handlers and turns errors into responses, on the event loop
// of `backend`.
class S3Service {
 public:
  S3Service(Backend& backend, const ServiceResources& resources)
      : backend_(backend), resources_(resources) {}

  Task<void> Handle(HttpExchange& exchange);

 private:
  // Sets `operation` once it is known.
  Task<absl::Status> Dispatch(Call& call, std::string_view& operation);
  // Sets the key and the signatures of `call`.
  Task<absl::Status> Authenticate(Call& call, const Target& signed_target);

  Backend& backend_;
  const ServiceResources resources_;
  TrafficMeter::Recorder& traffic_ = resources_.traffic.AddRecorder();
  RequestRecorder recorder_{backend_.metrics()};
  Authenticator authenticator_;
  RawId last_request_id_ = RawId::Generate();
};

}  // namespace stripeline::gateway
