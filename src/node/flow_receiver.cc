#include "node/flow_receiver.h"

#include <algorithm>
#include <utility>

#include "base/byte_buffer.h"
#include "base/units.h"
#include "base/wire_cost.h"

namespace stripeline {
namespace {

// OpenSSL's buffers and state.
constexpr uint64_t kTlsMemoryBytes = 144 * kKiB;

// A connection may be attached before its predecessor. If the bytes between them are still missing
// after this long, the predecessor was corrupted.
constexpr Duration kGapTimeout = 5s;

constexpr uint64_t kMinLargeFrameBytes = 64 * kKiB;

absl::Status MakeAbortedError() { return absl::AbortedError("the flow was aborted"); }

Task<absl::Status> ReadExactly(TlsSocket& socket, void* data, size_t size) {
  std::span<char> unread(static_cast<char*>(data), size);
  while (!unread.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t count, socket.ReadSome(unread));
    unread = unread.subspan(count);
    if (count == 0) co_await socket.WaitForInput();
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> AcceptFlowHandshake(TlsSocket& connection) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_finished, connection.AdvanceHandshake());
    // The sender's grant covers these messages, and they fit any socket buffer.
    CO_RETURN_IF_ERROR(connection.SendCiphertext(connection.ciphertext().size()).status());
    if (is_finished) break;
    co_await connection.WaitForInput();
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ReadFlowHeader(IncomingFlow& flow) {
  CO_RETURN_IF_ERROR(co_await ReadExactly(*flow.socket, &flow.header, sizeof(flow.header)));
  FlowResumption resumption{};
  if (const uint32_t index = flow.header.flow_index.value(); (index & kResumedFlowBit) != 0) {
    flow.header.flow_index = index & ~kResumedFlowBit;
    CO_RETURN_IF_ERROR(co_await ReadExactly(*flow.socket, &resumption, sizeof(resumption)));
  }
  flow.connection_index = resumption.connection_index.value();
  flow.payload_offset = resumption.payload_offset.value();
  co_return absl::OkStatus();
}

Task<absl::Status> FinishFlow(IncomingFlow& flow) {
  TlsSocket& socket = *flow.socket;
  socket.ResetWakeup();
  while (flow.payload_offset < flow.header.payload_bytes.value()) {
    const ByteBuffer record = ByteBuffer::Allocate(
        std::min(flow.header.payload_bytes.value() - flow.payload_offset, kMaxTlsRecordBytes));
    CO_RETURN_IF_ERROR(co_await ReadExactly(socket, record.data(), record.size()));
    flow.payload_offset += record.size();
  }
  // The marker also acknowledges the last segment at once.
  CO_RETURN_IF_ERROR(socket.Encrypt({&kFlowMarker, 1}));
  co_return socket.SendCiphertext(socket.ciphertext().size()).status();
}

FlowReceiver::FlowReceiver(std::string sender_name, uint64_t payload_bytes, uint64_t queue_bytes,
                           prometheus::Counter& received_bytes)
    : sender_name_(std::move(sender_name)),
      payload_bytes_(payload_bytes),
      queue_bytes_(queue_bytes),
      received_bytes_counter_(received_bytes) {}

uint64_t FlowReceiver::EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes) {
  return kTlsMemoryBytes + std::min(payload_bytes, 2 * queue_bytes);
}

absl::Status FlowReceiver::Attach(IncomingFlow& flow) {
  if (is_aborted_) return MakeAbortedError();
  RETURN_IF_ERROR(flow.socket->CheckPeerName({.name = sender_name_}));
  const uint32_t index = flow.connection_index;
  if (index < min_connection_index_ || connections_.contains(index) ||
      flow.header.payload_bytes.value() != payload_bytes_) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "unexpected connection: connection_index=%d payload_bytes=%d expected_payload_bytes=%d",
        index, flow.header.payload_bytes.value(), payload_bytes_));
  }
  // Ends a wait for input on a connection that the sender has given up.
  boost::system::error_code ignored;
  for (auto& [earlier_index, earlier] : connections_) {
    std::ignore = earlier.socket->socket().cancel(ignored);
  }
  reads_on_demand_ =
      flow.header.long_frame_size.value() * kFrameSizeUnitBytes > kMinLargeFrameBytes;
  // With twice the limit, the queue moves each byte at most once to make room.
  const uint64_t limit_bytes = reads_on_demand_ ? kMaxTlsRecordBytes : queue_bytes_;
  plaintext_.reserve(std::min(payload_bytes_, (2 * limit_bytes) + kMaxTlsRecordBytes));
  connections_[index] = std::move(flow);
  readable_.NotifyAll();
  return absl::OkStatus();
}

Task<absl::StatusOr<IncomingFlow>> FlowReceiver::Run() {
  const uint64_t record_bytes = ChooseRecordBytes(payload_bytes_);
  while (!is_complete()) {
    if (is_aborted_) co_return MakeAbortedError();
    if (connections_.empty() || is_queue_full()) {
      // This also makes the kernel buffer and acknowledge that much.
      if (reads_on_demand_ && !connections_.empty()) {
        connections_.rbegin()->second.socket->DeferWakeup(2 * queue_bytes_);
      }
      is_run_paused_ = true;
      co_await readable_.Wait();
      is_run_paused_ = false;
      continue;
    }
    IncomingFlow* flow = SelectConnection();
    if (flow == nullptr) {
      if (co_await readable_.WaitFor(kGapTimeout) || SelectConnection() != nullptr) continue;
      co_return absl::UnavailableError(absl::StrCat(
          "a broken connection has lost acknowledged bytes: payload_offset=", received_bytes_));
    }
    const absl::StatusOr<size_t> count = ReadRecord(*flow);
    if (!count.ok()) {
      RemoveFirstConnection();
    } else if (*count == 0) {
      if (flow->header.long_frame_size.value() != 0) {
        flow->socket->DeferWakeup(std::min(payload_bytes_ - flow->payload_offset, record_bytes));
      }
      co_await flow->socket->WaitForInput();
    }
  }
  while (connections_.size() > 1) RemoveFirstConnection();
  co_return std::move(connections_.extract(connections_.begin()).mapped());
}

IncomingFlow* FlowReceiver::SelectConnection() {
  const auto continues_payload = [this](const auto& entry) {
    return entry.second.payload_offset <= received_bytes_;
  };
  while (std::any_of(std::next(connections_.begin()), connections_.end(), continues_payload)) {
    RemoveFirstConnection();
  }
  return continues_payload(*connections_.begin()) ? &connections_.begin()->second : nullptr;
}

void FlowReceiver::RemoveFirstConnection() {
  const auto entry = connections_.extract(connections_.begin());
  min_connection_index_ = entry.key() + 1;
  ResetSocket(entry.mapped().socket->socket());
}

absl::StatusOr<size_t> FlowReceiver::ReadRecord(IncomingFlow& flow) {
  const bool is_duplicate = flow.payload_offset < received_bytes_;
  const uint64_t end_offset = is_duplicate ? received_bytes_ : payload_bytes_;
  const auto buffer =
      plaintext_.prepare(std::min(end_offset - flow.payload_offset, kMaxTlsRecordBytes));
  ASSIGN_OR_RETURN(const size_t count,
                   flow.socket->ReadSome({static_cast<char*>(buffer.data()), buffer.size()}));
  flow.payload_offset += count;
  received_bytes_counter_.Increment(static_cast<double>(count));
  if (count == 0 || is_duplicate) return count;
  plaintext_.commit(count);
  received_bytes_ += count;
  bytes_queued_.NotifyAll();
  return count;
}

void FlowReceiver::Abort() {
  is_aborted_ = true;
  for (auto& [index, flow] : connections_) ResetSocket(flow.socket->socket());
  readable_.NotifyAll();
  bytes_queued_.NotifyAll();
}

bool FlowReceiver::TryQueueBytes(size_t size) {
  while (plaintext_.size() < size) {
    // Run handles a resumed flow, and finds an error again.
    if (!is_run_paused_ || connections_.size() != 1) return false;
    IncomingFlow& flow = connections_.begin()->second;
    if (flow.payload_offset != received_bytes_ || ReadRecord(flow).value_or(0) == 0) return false;
    if (is_complete()) readable_.NotifyAll();
  }
  return true;
}

Task<absl::Status> FlowReceiver::WaitForBytes(size_t size) {
  readable_.NotifyAll();
  wait_start_time_ = Clock::now();
  while (plaintext_.size() < size && !is_aborted_) co_await bytes_queued_.Wait();
  wait_time_ = GetWaitTime();
  wait_start_time_.reset();
  co_return is_aborted_ ? MakeAbortedError() : absl::OkStatus();
}

void FlowReceiver::Consume(size_t size) {
  plaintext_.consume(size);
  if (!reads_on_demand_) readable_.NotifyAll();
}

Duration FlowReceiver::GetWaitTime() const {
  return wait_start_time_ ? wait_time_ + (Clock::now() - *wait_start_time_) : wait_time_;
}

}  // namespace stripeline
