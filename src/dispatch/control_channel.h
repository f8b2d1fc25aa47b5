#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "dispatch/disk_backlog.h"
#include "dispatch/node_directory.h"
#include "net/async.h"
#include "net/threaded_rpc_client.h"
#include "pacing/control_pacer.h"
#include "proto/node.pb.h"
#include "scheduling/link_ledger.h"

namespace stripeline {

struct ControlOptions {
  ControlPriority priority = ControlPriority::kBackground;
  size_t expected_response_bytes = 0;
  // Counted from when the request is sent.
  Duration timeout = 10s;
};

// For a request that a node answers at once. A dead node is noticed sooner, by its lease.
inline constexpr ControlOptions kUrgentCall = {.priority = ControlPriority::kUrgent};

// Sends the leader's requests to nodes on one traffic class, within the control reserve of every
// link. Requests of one priority to one rack are sent in order. When a node stays without a
// session, its pending calls fail with Unavailable.
//
// Used from one event loop. It lives as long as `directory`.
class ControlChannel {
 public:
  using Callback = ThreadedRpcClient::Callback;

  // `port_offset` selects the traffic class, and `ledger_options` its share.
  ControlChannel(const Executor& executor, const TlsContext& tls, NodeDirectory& directory,
                 int port_offset, const LedgerOptions& ledger_options);

  // Waits for capacity, sends `request` and waits for the response.
  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> Call(NodeId node, Request request, ControlOptions options = {}) {
    Response response;
    CO_RETURN_IF_ERROR(co_await Invoke(node, request, response, options));
    co_return response;
  }

  // Charges the exchange of `request` once it fits in the reserve, and then runs `on_charged`,
  // possibly inside this call. `request` may grow while it waits.
  void Charge(NodeId node, const google::protobuf::Message& request, const ControlOptions& options,
              std::function<void()> on_charged);

  // Sends a request at once. Call it only from the callback of Charge. `request` and `response`
  // must live until `on_result` runs, in a later turn of the event loop.
  void Send(NodeId node, const google::protobuf::Message& request,
            google::protobuf::Message& response, Duration timeout, Callback on_result);

  // Sends new rates for a task that was sent earlier. All changes for one node that wait at the
  // same time share one request, in order. `on_result` gets OK once the node has applied them.
  void SetRates(NodeId node, proto::SetRatesRequest::TaskGrants grants, Callback on_result);

  // Sizes the reserves for a batch, and returns when its flows may start. No link may have carried
  // a flow during the last kCapWindow, since those left a different part of the cap free.
  Task<void> ResizeReserves(double mean_block_bytes);

  // Connects in the background, so that the first task does not wait for a handshake.
  void Preconnect(NodeId node);
  // Fails the pending calls to `node`.
  void Disconnect(NodeId node);

  NodeDirectory& directory() { return directory_; }
  DiskBacklog& disk_backlog() { return disk_backlog_; }
  const Executor& executor() const { return executor_; }
  // Totals over all requests, for metrics.
  uint64_t request_count() const { return request_count_; }
  Duration urgent_wait_time() const { return urgent_wait_time_; }

 private:
  struct RateBatch {
    proto::SetRatesRequest request;
    proto::SetRatesResponse response;
    std::vector<Callback> callbacks;
  };

  struct WaitingRequest {
    NodeId node = kNoNode;
    const google::protobuf::Message* request = nullptr;
    ControlOptions options;
    std::function<void()> on_charged;
    TimePoint start_time = Clock::now();
  };

  Task<absl::Status> Invoke(NodeId node, const google::protobuf::Message& request,
                            google::protobuf::Message& response, ControlOptions options);
  bool TryCharge(const WaitingRequest& waiting, TimePoint now);
  Task<void> DrainQueue(std::deque<WaitingRequest>& queue);
  void SendRateBatch(NodeId node, const std::shared_ptr<RateBatch>& batch);
  Task<void> DisconnectIfAbsent(NodeId node);
  Address GetAddress(NodeId node) const;

  Executor executor_;
  NodeDirectory& directory_;
  int port_offset_;
  ThreadedRpcClient client_;
  LinkLedger ledger_;  // Only for its control reserves.
  ControlPacer pacer_;
  DiskBacklog disk_backlog_;
  absl::node_hash_map<std::pair<RackId, ControlPriority>, std::deque<WaitingRequest>> rack_queues_;
  absl::flat_hash_map<NodeId, std::shared_ptr<RateBatch>> unsent_rates_;
  std::vector<bool> is_handshake_charged_;  // By NodeId.
  uint64_t request_count_ = 0;
  Duration urgent_wait_time_{};
};

}  // namespace stripeline
