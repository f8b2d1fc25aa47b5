#pragma once

#include "meta/meta_service.h"
#include "metalog/replicated_store.h"
#include "net/role.h"
#include "net/rpc.h"
#include "proto/meta_forwarding.pb.h"

namespace stripeline {

// Passes `request` to this member's `service`, with the privileges of its client.
Task<absl::StatusOr<proto::MetaResponse>> HandleForwardedRequest(
    proto::ForwardedMetaRequest request, MetaService& service);

// Passes requests to the writer for clients that cannot reach it. Used from the role's event loop.
class RequestForwarder {
 public:
  RequestForwarder(RoleContext& context, const ReplicatedStore& store)
      : config_(context.config), store_(store), client_(context.executor, context.tls) {}

  // Returns the writer's response, or a redirect if no writer is known or it does not answer.
  Task<absl::StatusOr<proto::MetaResponse>> ForwardRequest(proto::ForwardedMetaRequest request,
                                                           MetaService& service);

  // Returns Unavailable if no other member is known to be the writer, or it does not answer.
  Task<absl::StatusOr<proto::MetaResponse>> QueryWriter(proto::MetaRequest request);

  // Fails as QueryWriter does.
  Task<absl::StatusOr<proto::RelayedBatchResponse>> ForwardBatch(proto::RelayedBatchRequest batch);

  // Fails the pending calls to each writer that is replaced, so that clients retry at once.
  Task<void> WatchWriterForever();

 private:
  const ProcessConfig* FindRemoteWriter() const;

  const ClusterConfig& config_;
  const ReplicatedStore& store_;
  RpcClient client_;
};

}  // namespace stripeline
