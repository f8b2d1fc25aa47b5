#include "dispatch/control_channel.h"

#include <cmath>

#include "scheduling/wire_cost.h"

namespace stripeline {
namespace {

constexpr double kRpcHeaderBytes = 16;
constexpr int kIoThreadCount = 2;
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
      client_(tls, kIoThreadCount),
      ledger_(directory.topology(), ledger_options),
      pacer_(directory.topology(), ledger_),
      is_handshake_charged_(directory.topology().node_count()) {
  const auto refresh_links = [this] {
    ledger_.RefreshBudgets();
    is_handshake_charged_.resize(directory_.topology().node_count());
  };
  directory.Subscribe({.on_topology_change = refresh_links, .on_session_end = [this](NodeId node) {
                         Spawn(executor_, DisconnectIfAbsent(node));
                       }});
}

Task<void> ControlChannel::WaitForCapacity(NodeId node, size_t request_bytes,
                                           ControlOptions options) {
  return WaitUntilCharged(node, [request_bytes] { return request_bytes; }, options);
}

Task<absl::Status> ControlChannel::SetRates(NodeId node,
                                            proto::SetRatesRequest::TaskGrants grants) {
  const auto [entry, is_new] = unsent_rates_.try_emplace(node);
  if (is_new) {
    entry->second = std::make_shared<RateBatch>();
    Spawn(executor_, SendRateBatch(node, entry->second));
  }
  const std::shared_ptr<RateBatch> batch = entry->second;
  *batch->request.add_tasks() = std::move(grants);
  co_await batch->is_answered.Wait();
  co_return batch->status;
}

Task<void> ControlChannel::SendRateBatch(NodeId node, std::shared_ptr<RateBatch> batch) {
  co_await WaitUntilCharged(node, [&batch] { return batch->request.ByteSizeLong(); }, kUrgentCall);
  unsent_rates_.erase(node);
  proto::SetRatesResponse response;
  batch->status = co_await Send(node, batch->request, response, kUrgentCall);
  batch->is_answered.Set();
}

Task<void> ControlChannel::WaitUntilCharged(NodeId node, std::function<size_t()> get_request_bytes,
                                            ControlOptions options) {
  const TimePoint start = Clock::now();
  const RackId rack = directory_.topology().rack_of(node);
  Semaphore& queue = rack_queues_.try_emplace({rack, options.priority}, 1).first->second;
  const Semaphore::Permit permit = co_await queue.Acquire();

  const auto [response_wire_bytes, response_ack_bytes] =
      GetWireBytes(options.expected_response_bytes);
  while (true) {
    const auto [request_wire_bytes, request_ack_bytes] = GetWireBytes(get_request_bytes());
    ControlBytes bytes{.to_node = request_wire_bytes + response_ack_bytes,
                       .from_node = response_wire_bytes + request_ack_bytes};
    if (!is_handshake_charged_[node]) {
      bytes.to_node += kForwardHandshakeBytes;
      bytes.from_node += kReverseHandshakeBytes;
    }
    if (pacer_.TryCharge(node, bytes, options.priority, Clock::now())) break;
    co_await Sleep(ControlPacer::kSlotDuration);
  }
  is_handshake_charged_[node] = true;
  if (options.priority == ControlPriority::kUrgent) urgent_wait_time_ += Clock::now() - start;
}

void ControlChannel::Preconnect(NodeId node) {
  if (is_handshake_charged_[node]) return;
  Spawn(executor_, [this, node]() -> Task<void> {
    co_await WaitForCapacity(node, 0, {});
    client_.Preconnect(GetAddress(node));
  });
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

Task<absl::Status> ControlChannel::Send(NodeId node, const google::protobuf::Message& request,
                                        google::protobuf::Message& response,
                                        ControlOptions options) {
  ++request_count_;
  const TimePoint start = Clock::now();
  absl::Status status =
      co_await client_.Invoke(GetAddress(node), request, response, {.timeout = options.timeout});
  const TimePoint now = Clock::now();
  if (absl::IsUnavailable(status)) {
    is_handshake_charged_[node] = false;
  } else if (now - start > kLateResponseDelay) {
    const auto [wire_bytes, ack_bytes] = GetWireBytes(response.ByteSizeLong());
    pacer_.Charge(node, {.to_node = ack_bytes, .from_node = wire_bytes}, now);
  }
  co_return status;
}

}  // namespace stripeline
