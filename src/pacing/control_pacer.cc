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

ControlPacer::LinkCharges ControlPacer::ListCharges(NodeId node, ControlBytes bytes) const {
  LinkCharges charges;
  const auto add_charges = [&](LinkId request_link) {
    charges.push_back({.link = request_link, .bytes = bytes.to_node});
    charges.push_back({.link = GetReverseLink(request_link), .bytes = bytes.from_node});
  };
  const NodeId archiver_node = ledger_.archiver_node();
  if (node == archiver_node) return charges;
  add_charges(GetNodeInLink(node));
  if (archiver_node != kNoNode) add_charges(GetNodeOutLink(archiver_node));
  const RackId rack = topology_.rack_of(node);
  const RackId archiver_rack = ledger_.archiver_rack();
  if (rack == archiver_rack) return charges;
  add_charges(GetUplinkIn(rack));
  if (archiver_rack != kNoRack) add_charges(GetUplinkOut(archiver_rack));
  return charges;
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
