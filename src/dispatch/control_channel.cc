#include "dispatch/control_channel.h"

#include <boost/asio/post.hpp>
#include <cmath>

#include "base/wire_cost.h"

namespace stripeline {
namespace {

constexpr double kRpcHeaderBytes = 16;
constexpr int kIoThreadCount = 3;
// A node that was only late has a new session by then, and answers its pending calls itself. That
// frees its capacity at once and saves a handshake.
constexpr Duration kDisconnectDelay = 1s;
// A response that takes longer than this is in another part of the window than its charge.
constexpr Duration kLateResponseDelay = 2 * ControlPacer::kSlotDuration;

// Returns the wire bytes of one message, and of its acknowledgements in the other direction.
std::pair<double, double> GetWireBytes(size_t message_bytes) {
  const double stream_bytes =
      static_cast<double>(message_bytes) + kRpcHeaderBytes + kTlsRecordOverheadBytes;
  const double header_bytes = std::ceil(stream_bytes / kSegmentPayloadBytes) * kPacketHeaderBytes;
  return {stream_bytes + header_bytes, header_bytes};
}

}  // namespace

ControlChannel::ControlChannel(const Executor& executor, const TlsContext& tls,
                               NodeDirectory& directory, int port_offset,
                               const LedgerOptions& ledger_options)
    : executor_(executor),
      directory_(directory),
      port_offset_(port_offset),
      client_(executor, tls, kIoThreadCount),
      ledger_(directory.topology(), ledger_options),
      pacer_(directory.topology(), ledger_),
      is_handshake_charged_(directory.topology().node_count()) {
  const auto refresh_links = [this] {
    ledger_.RefreshBudgets();
    pacer_.RefreshReserves(Clock::now());
    is_handshake_charged_.resize(directory_.topology().node_count());
  };
  directory.Subscribe({.on_topology_change = refresh_links, .on_session_end = [this](NodeId node) {
                         Spawn(executor_, DisconnectIfAbsent(node));
                       }});
}

Task<absl::Status> ControlChannel::Invoke(NodeId node, const google::protobuf::Message& request,
                                          google::protobuf::Message& response,
                                          ControlOptions options) {
  absl::Status result;
  Event has_result;
  Charge(node, request, options, [&] {
    Send(node, request, response, options.timeout, [&](absl::Status status) {
      result = std::move(status);
      has_result.Set();
    });
  });
  co_await has_result.Wait();
  co_return result;
}

void ControlChannel::SetRates(NodeId node, proto::SetRatesRequest::TaskGrants grants,
                              Callback on_result) {
  std::shared_ptr<RateBatch>& batch = unsent_rates_[node];
  if (batch == nullptr) {
    batch = std::make_shared<RateBatch>();
    asio::post(executor_, [this, node, batch] {
      Charge(node, batch->request, kUrgentCall,
             [this, node, batch] { SendRateBatch(node, batch); });
    });
  }
  *batch->request.add_tasks() = std::move(grants);
  batch->callbacks.push_back(std::move(on_result));
}

void ControlChannel::SendRateBatch(NodeId node, const std::shared_ptr<RateBatch>& batch) {
  unsent_rates_.erase(node);
  Send(node, batch->request, batch->response, kUrgentCall.timeout,
       [batch](const absl::Status& status) {
         for (const Callback& callback : batch->callbacks) callback(status);
       });
}

void ControlChannel::Charge(NodeId node, const google::protobuf::Message& request,
                            const ControlOptions& options, std::function<void()> on_charged) {
  WaitingRequest waiting{
      .node = node, .request = &request, .options = options, .on_charged = std::move(on_charged)};
  auto& queue = rack_queues_[{directory_.topology().rack_of(node), options.priority}];
  if (queue.empty() && TryCharge(waiting, waiting.start_time)) {
    waiting.on_charged();
    return;
  }
  if (queue.empty()) Spawn(executor_, DrainQueue(queue));
  queue.push_back(std::move(waiting));
}

Task<void> ControlChannel::DrainQueue(std::deque<WaitingRequest>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    while (!TryCharge(queue.front(), Clock::now())) co_await Sleep(ControlPacer::kSlotDuration);
    queue.front().on_charged();
  }
}

bool ControlChannel::TryCharge(const WaitingRequest& waiting, TimePoint now) {
  const ControlOptions& options = waiting.options;
  const auto [request_wire_bytes, request_ack_bytes] =
      GetWireBytes(waiting.request->ByteSizeLong());
  const auto [response_wire_bytes, response_ack_bytes] =
      GetWireBytes(options.expected_response_bytes);
  ControlBytes bytes{.to_node = request_wire_bytes + response_ack_bytes,
                     .from_node = response_wire_bytes + request_ack_bytes};
  if (!is_handshake_charged_[waiting.node]) {
    bytes.to_node += kForwardHandshakeBytes;
    bytes.from_node += kReverseHandshakeBytes;
  }
  const Duration wait_time = now - waiting.start_time;
  if (!pacer_.TryCharge(waiting.node, bytes, options.priority, now, wait_time)) return false;
  is_handshake_charged_[waiting.node] = true;
  if (options.priority == ControlPriority::kUrgent) urgent_wait_time_ += wait_time;
  return true;
}

Task<void> ControlChannel::ResizeReserves(double mean_block_bytes) {
  ledger_.SetMeanBlockBytes(mean_block_bytes);
  pacer_.RefreshReserves(Clock::now());
  co_await SleepUntil(pacer_.reserves_settled_at());
}

void ControlChannel::Preconnect(NodeId node) {
  if (is_handshake_charged_[node]) return;
  const auto& empty_request = proto::SetRatesRequest::default_instance();
  Charge(node, empty_request, {}, [this, node] { client_.Preconnect(GetAddress(node)); });
}

void ControlChannel::Disconnect(NodeId node) {
  is_handshake_charged_[node] = false;
  client_.Disconnect(GetAddress(node));
}

Task<void> ControlChannel::DisconnectIfAbsent(NodeId node) {
  co_await Sleep(kDisconnectDelay);
  if (!directory_.FindSession(node, Clock::now())) Disconnect(node);
}

Address ControlChannel::GetAddress(NodeId node) const {
  return directory_.GetAddress(node).WithPortOffset(port_offset_);
}

void ControlChannel::Send(NodeId node, const google::protobuf::Message& request,
                          google::protobuf::Message& response, Duration timeout,
                          Callback on_result) {
  ++request_count_;
  auto finish = [this, node, &response, start_time = Clock::now(),
                 on_result = std::move(on_result)](absl::Status status) {
    const TimePoint now = Clock::now();
    if (absl::IsUnavailable(status)) {
      is_handshake_charged_[node] = false;
    } else if (now - start_time > kLateResponseDelay) {
      const auto [wire_bytes, ack_bytes] = GetWireBytes(response.ByteSizeLong());
      pacer_.Charge(node, {.to_node = ack_bytes, .from_node = wire_bytes}, now);
    }
    on_result(std::move(status));
  };
  client_.StartCall(GetAddress(node), request, response, timeout, std::move(finish));
}

}  // namespace stripeline
