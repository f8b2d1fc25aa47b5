#pragma once

#include <google/protobuf/message.h>

#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "config/cluster_config.h"
#include "net/rpc.h"
#include "proto/archiver.pb.h"

namespace stripeline {

struct ArchiverCallOptions {
  // After this long without an answer, the request is sent again.
  Duration attempt_timeout = 5s;
  // Long enough to span a failover.
  Duration total_timeout = 30s;
};

// Calls the archiver leader (proto/archiver.proto), which is the only one that answers. A
// request goes to all archivers at once, so a hung standby delays nothing.
// Every request of that service is safe to repeat. Used from one event loop.
class ArchiverClient {
 public:
  ArchiverClient(const Executor& executor, TlsContext tls, const ClusterConfig& config);

  // Returns the leader's answer, or Unavailable if no archiver leads within the total timeout.
  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> Call(Request request, ArchiverCallOptions options = {}) {
    Response response;
    CO_RETURN_IF_ERROR(co_await Invoke(request, response, options));
    co_return response;
  }

  // Sends `request` to the lease ports in the background, so that it also reaches a leader whose
  // main event loop stalls. Only Call returns its outcome.
  void AnnounceShare(const proto::SetShareRequest& request);

 private:
  Task<absl::Status> Invoke(const google::protobuf::Message& request,
                            google::protobuf::Message& response, ArchiverCallOptions options);

  Executor executor_;
  std::shared_ptr<RpcClient> client_;  // Calls to standbys may outlive this object.
  std::vector<Address> addresses_;     // Of the lease ports.
};

}  // namespace stripeline
