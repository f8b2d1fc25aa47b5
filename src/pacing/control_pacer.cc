#include "pacing/control_pacer.h"

#include <algorithm>
#include <numeric>

namespace stripeline {
namespace {

constexpr double kBackgroundReserveFraction = 0.75;

}  // namespace

void ControlPacer::RefreshReserves(TimePoint now) {
  windows_.resize(topology_.link_id_limit());
  for (const LinkId link : topology_.links()) {
    Window& window = windows_[link];
    const double reserve = ledger_.GetControlRate(link);
    if (reserve < window.reserve) {
      window.previous_reserve = window.reserve;
      window.previous_reserve_end = now + kPreviousReserveTime;
      reserves_settled_at_ = window.previous_reserve_end + kCapWindow;
    }
    window.reserve = reserve;
  }
}

bool ControlPacer::TryCharge(NodeId node, ControlBytes bytes, ControlPriority priority,
                             TimePoint now, Duration wait_time) {
  for (const LinkCharge& charge : ListCharges(node, bytes)) {
    const Window& window = AdvanceWindow(charge.link, now);
    const double used = std::accumulate(window.slot_bytes.begin(), window.slot_bytes.end(), 0.0);
    double limit = window.reserve;
    if (priority == ControlPriority::kBackground) {
      limit *= kBackgroundReserveFraction;
    } else if (now - wait_time < window.previous_reserve_end) {
      limit = std::max(limit, window.previous_reserve);
    }
    if (used > 0 && used + charge.bytes > limit) return false;
  }
  Charge(node, bytes, now);
  return true;
}

void ControlPacer::Charge(NodeId node, ControlBytes bytes, TimePoint now) {
  for (const LinkCharge& charge : ListCharges(node, bytes)) {
    Window& window = AdvanceWindow(charge.link, now);
    window.slot_bytes[window.last_slot % kSlotCount] += static_cast<float>(charge.bytes);
  }
}

std::array<ControlPacer::LinkCharge, 4> ControlPacer::ListCharges(NodeId node,
                                                                  ControlBytes bytes) const {
  const RackId rack = topology_.rack_of(node);
  return {{{.link = GetUplinkIn(rack), .bytes = bytes.to_node},
           {.link = GetUplinkOut(rack), .bytes = bytes.from_node},
           {.link = GetNodeInLink(node), .bytes = bytes.to_node},
           {.link = GetNodeOutLink(node), .bytes = bytes.from_node}}};
}

ControlPacer::Window& ControlPacer::AdvanceWindow(LinkId link, TimePoint now) {
  Window& window = windows_[link];
  const int64_t slot = now.time_since_epoch() / kSlotDuration;
  for (int64_t expired = std::max(window.last_slot, slot - kSlotCount) + 1; expired <= slot;
       ++expired) {
    window.slot_bytes[expired % kSlotCount] = 0;
  }
  window.last_slot = std::max(window.last_slot, slot);
  return window;
}

}  // namespace stripeline
