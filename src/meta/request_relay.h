#pragma once

#include <prometheus/counter.h>

#include <memory>

#include "meta/meta_service.h"
#include "meta/request_forwarder.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/meta_forwarding.pb.h"

namespace stripeline {

// Passes heartbeats and polls of the cluster view to the writer in batches. A request of its own
// costs the writer's loop several times what one in a batch does. Used from the role's event loop.
class RequestRelay {
 public:
  // Registers both ends of the relay on `server`.
  RequestRelay(RoleContext& context, RpcServer& server, RequestForwarder& forwarder,
               MetaService& service);

 private:
  struct Batch {
    proto::RelayedBatchRequest request;
    absl::StatusOr<proto::RelayedBatchResponse> response;
    Event is_answered;
  };

  Task<absl::StatusOr<proto::MetaResponse>> RelayRequest(proto::RelayRequest request,
                                                         ServerCall& call);
  Task<void> SendBatch(std::shared_ptr<Batch> batch);
  Task<absl::StatusOr<proto::RelayedBatchResponse>> AnswerBatch(proto::RelayedBatchRequest batch);

  Executor executor_;
  RequestForwarder& forwarder_;
  MetaService& service_;
  prometheus::Counter& relayed_count_;
  std::shared_ptr<Batch> next_batch_;
  TimePoint last_send_time_;
};

}  // namespace stripeline
