#include "protocol/archival/control_pacer.h"

#include <algorithm>
#include <numeric>

namespace stripeline {
namespace {

constexpr double kBackgroundReserveFraction = 0.75;

}  // namespace

bool ControlPacer::TryCharge(NodeId node, ControlBytes bytes, ControlPriority priority,
                             TimePoint now) {
  const double fraction = priority == ControlPriority::kUrgent ? 1 : kBackgroundReserveFraction;
  for (const LinkCharge& charge : ListCharges(node, bytes)) {
    const Window& window = AdvanceWindow(charge.link, now);
    const double used = std::accumulate(window.slot_bytes.begin(), window.slot_bytes.end(), 0.0);
    if (used > 0 && used + charge.bytes > fraction * ledger_.GetControlRate(charge.link)) {
      return false;
    }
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
  if (link >= windows_.size()) windows_.resize(topology_.link_id_limit());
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
