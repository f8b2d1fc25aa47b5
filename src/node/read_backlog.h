#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/address.h"
#include "base/clock.h"
#include "base/status.h"
#include "node/rack_channel.h"

namespace stripeline {

// A node's rack, with the declared rates of its links.
struct RackLinks {
  struct Node {
    Address address;
    double bytes_per_s = 0;
  };

  Node self;
  std::vector<Node> peers;
  double uplink_bytes_per_s = 0;
};

// Predicts until when read responses occupy the node's link and its rack's uplink, so that flows
// stay out of those queues. A node with flows on the uplink subscribes to its peers, which send it
// a notice for each long response. See journal/pacing.md.
//
// Thread-safe after Start. Without Start no link is ever busy.
class ReadBacklog {
 public:
  // Blocks to resolve the names of the peers.
  absl::Status Start(RackLinks links);

  // Call after each renewal of the lease.
  void RenewPermit(RackChannel::Permit permit);

  // Call when the node starts to send a response of `payload_bytes`.
  void RecordResponse(uint64_t payload_bytes, TimePoint now);

  // Returns when the links from this node to `destination` will have sent all known responses.
  TimePoint GetDrainTime(const Address& destination, TimePoint now);

 private:
  void ReceiveMessages();

  RackLinks links_;

  std::timed_mutex mutex_;
  std::unique_ptr<RackChannel> channel_;  // Null if the node's link is slower than the uplink.
  std::vector<TimePoint> subscription_end_times_;  // By the channel's peer index.
  TimePoint next_subscription_time_;
  TimePoint node_drain_time_;
  TimePoint uplink_drain_time_;
};

}  // namespace stripeline
