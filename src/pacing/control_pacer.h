#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "scheduling/link_ledger.h"
#include "topology/topology.h"

namespace stripeline {

// The wire bytes of one exchange between the archiver and a node.
struct ControlBytes {
  double to_node = 0;
  double from_node = 0;
};

enum class ControlPriority : uint8_t {
  kUrgent,      // Links idle, or exceed their budget, until the message arrives.
  kBackground,  // Leaves part of the reserve to urgent messages.
};

// Keeps control messages within each link's control reserve in every 1 s window.
//
// It counts bytes in a sliding window. A token bucket would have to give up its burst size in
// rate, and the start of a job needs the whole reserve at once. A message that exceeds the reserve
// by itself is admitted when the window is empty.
class ControlPacer {
 public:
  // The interval at which capacity can become available.
  static constexpr Duration kSlotDuration = 50ms;

  // A lower cap applies 2 s after it is set. Urgent messages that are queued until this long after
  // may use the previous reserve, however late they are sent: they carry the rate decreases, which
  // the new one could delay for seconds.
  static constexpr Duration kPreviousReserveTime = 800ms;

  // `topology` and `ledger` must outlive the pacer.
  ControlPacer(const Topology& topology, const LinkLedger& ledger)
      : topology_(topology), ledger_(ledger) {
    RefreshReserves({});
  }

  // Call after a change of the links or their reserves.
  void RefreshReserves(TimePoint now);
  // From then on no 1 s window holds a message that was charged to an earlier, larger reserve,
  // unless urgent ones were delayed.
  TimePoint reserves_settled_at() const { return reserves_settled_at_; }

  // Charges `bytes` and returns true if they fit on each link between the archiver and `node`.
  // The message has been queued for `wait_time`.
  bool TryCharge(NodeId node, ControlBytes bytes, ControlPriority priority, TimePoint now,
                 Duration wait_time = {});

  // Charges bytes that are already on the wire.
  void Charge(NodeId node, ControlBytes bytes, TimePoint now);

 private:
  // One second, plus the partial slot at each end.
  static constexpr int64_t kSlotCount = (1s / kSlotDuration) + 2;

  struct Window {
    std::array<float, kSlotCount> slot_bytes{};
    int64_t last_slot = 0;
    double reserve = 0;  // As of RefreshReserves.
    double previous_reserve = 0;
    TimePoint previous_reserve_end;
  };

  struct LinkCharge {
    LinkId link;
    double bytes;
  };

  using LinkCharges = absl::InlinedVector<LinkCharge, 8>;

  LinkCharges ListCharges(NodeId node, ControlBytes bytes) const;
  Window& AdvanceWindow(LinkId link, TimePoint now);

  const Topology& topology_;
  const LinkLedger& ledger_;
  std::vector<Window> windows_;  // By LinkId.
  TimePoint reserves_settled_at_;
};

}  // namespace stripeline
