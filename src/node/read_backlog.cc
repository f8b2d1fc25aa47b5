#include "node/read_backlog.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/wire_cost.h"
#include "scheduling/read_notice_budget.h"

namespace stripeline {
namespace {

// Any other value of a message is a notice, and counts the bytes of a response.
constexpr uint32_t kSubscriptionValue = 0;
constexpr Duration kSubscriptionInterval = 4s;
constexpr Duration kSubscriptionDuration = kSubscriptionInterval + 1s;

// Few frames meet a shorter response. This also limits an uplink to 500 notices per second.
constexpr Duration kMinNoticeTime = 2ms;
// Limits the error if a link is faster than declared.
constexpr Duration kMaxBacklog = 1s;
// The task thread has a low priority and may be preempted with the lock held. Reads and lease
// renewals then go on without updating the prediction.
constexpr Duration kLockTimeout = 1ms;

Duration GetTransferTime(uint64_t payload_bytes, double bytes_per_s) {
  return FromSeconds(static_cast<double>(payload_bytes) * kSegmentWireBytes / kSegmentPayloadBytes /
                     bytes_per_s);
}

void Enqueue(TimePoint& drain_time, TimePoint arrival_time, Duration transfer_time) {
  const TimePoint end_time = std::max(drain_time, arrival_time) + transfer_time;
  drain_time = std::max(drain_time, std::min(end_time, arrival_time + kMaxBacklog));
}

}  // namespace

absl::Status ReadBacklog::Start(RackLinks links) {
  links_ = std::move(links);
  const auto exchanges_notices = [this](const RackLinks::Node& node) {
    return ExchangesReadNotices(node.bytes_per_s, links_.uplink_bytes_per_s);
  };
  if (!exchanges_notices(links_.self)) return absl::OkStatus();
  std::vector<Address> peers;
  for (const RackLinks::Node& peer : links_.peers) {
    if (!exchanges_notices(peer)) continue;
    peers.push_back(peer.address.WithPortOffset(kArchivalPortOffset));
  }
  subscription_end_times_.resize(peers.size());
  ASSIGN_OR_RETURN(
      channel_, RackChannel::Open(links_.self.address.WithPortOffset(kArchivalPortOffset), peers));
  return absl::OkStatus();
}

void ReadBacklog::RenewPermit(RackChannel::Permit permit) {
  const std::unique_lock lock(mutex_, kLockTimeout);
  if (!lock || !channel_) return;
  channel_->SetPermit(std::move(permit));
  // On an idle node, subscriptions would fill the socket's buffer.
  ReceiveMessages();
}

void ReadBacklog::RecordResponse(uint64_t payload_bytes, TimePoint now) {
  if (links_.uplink_bytes_per_s == 0) return;
  const Duration uplink_time = GetTransferTime(payload_bytes, links_.uplink_bytes_per_s);
  const bool needs_notice = channel_ && uplink_time >= kMinNoticeTime;
  const std::unique_lock lock(mutex_, kLockTimeout);
  if (!lock) return;
  if (needs_notice) {
    ReceiveMessages();
    std::vector<size_t> subscribers;
    for (size_t index = 0; index < subscription_end_times_.size(); ++index) {
      if (now < subscription_end_times_[index]) subscribers.push_back(index);
    }
    channel_->Send(static_cast<uint32_t>(payload_bytes), subscribers, now);
  }
  Enqueue(node_drain_time_, now, GetTransferTime(payload_bytes, links_.self.bytes_per_s));
  Enqueue(uplink_drain_time_, now, uplink_time);
}

TimePoint ReadBacklog::GetDrainTime(const Address& destination, TimePoint now) {
  const bool is_within_rack =
      std::ranges::count(links_.peers, destination, &RackLinks::Node::address) > 0;
  const std::scoped_lock lock(mutex_);
  if (is_within_rack || !channel_) return node_drain_time_;
  if (now >= next_subscription_time_) {
    next_subscription_time_ = now + kSubscriptionInterval;
    std::vector<size_t> all_peers(subscription_end_times_.size());
    std::iota(all_peers.begin(), all_peers.end(), 0);
    channel_->Send(kSubscriptionValue, all_peers, now);
  }
  ReceiveMessages();
  return std::max(node_drain_time_, uplink_drain_time_);
}

void ReadBacklog::ReceiveMessages() {
  for (const RackChannel::Message& message : channel_->Receive()) {
    if (message.value == kSubscriptionValue) {
      subscription_end_times_[message.peer_index] = message.arrival_time + kSubscriptionDuration;
    } else {
      Enqueue(uplink_drain_time_, message.arrival_time,
              GetTransferTime(message.value, links_.uplink_bytes_per_s));
    }
  }
}

}  // namespace stripeline
