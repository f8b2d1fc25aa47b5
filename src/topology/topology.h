#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace stripeline {

inline constexpr NodeId kNoNode = std::numeric_limits<NodeId>::max();
inline constexpr RackId kNoRack = std::numeric_limits<RackId>::max();
inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();
inline constexpr uint64_t kUnlimitedBytes = std::numeric_limits<uint64_t>::max();
inline constexpr double kDefaultLinkShare = 0.3;
inline constexpr double kDefaultDiskShare = 0.5;
// Background work transfers for this many access times before a customer or another file takes
// the disk. See journal/planning-with-disks.md.
inline constexpr int kAccessTimesPerRun = 3;

// A link is one direction of a node link or rack uplink, or all disks of a node. "Out" is the
// direction away from the node or rack.
enum class LinkKind : uint8_t { kNodeOut, kNodeIn, kDisk, kUplinkOut, kUplinkIn };
inline constexpr uint32_t kLinkKindCount = 5;

// An index below Topology::link_id_limit(), computed from the owner's ID, so it stays the same when
// nodes and racks are added. Not every index names a link: iterate over Topology::links().
using LinkId = uint32_t;
inline constexpr LinkId kNoLink = std::numeric_limits<LinkId>::max();

constexpr LinkId MakeLinkId(uint32_t owner, LinkKind kind) {
  return (owner * kLinkKindCount) + static_cast<uint32_t>(kind);
}
constexpr LinkId GetNodeOutLink(NodeId node) { return MakeLinkId(node, LinkKind::kNodeOut); }
constexpr LinkId GetNodeInLink(NodeId node) { return MakeLinkId(node, LinkKind::kNodeIn); }
constexpr LinkId GetDiskLink(NodeId node) { return MakeLinkId(node, LinkKind::kDisk); }
constexpr LinkId GetUplinkOut(RackId rack) { return MakeLinkId(rack, LinkKind::kUplinkOut); }
constexpr LinkId GetUplinkIn(RackId rack) { return MakeLinkId(rack, LinkKind::kUplinkIn); }
constexpr LinkKind GetLinkKind(LinkId link) { return static_cast<LinkKind>(link % kLinkKindCount); }
// Returns the RackId of an uplink, otherwise the NodeId.
constexpr uint32_t GetLinkOwner(LinkId link) { return link / kLinkKindCount; }
constexpr bool IsUplink(LinkId link) { return GetLinkKind(link) >= LinkKind::kUplinkOut; }

// Returns the other direction of the same link, which carries its acknowledgements. A disk is its
// own reverse.
LinkId GetReverseLink(LinkId link);

struct LinkBytes {
  LinkId link = kNoLink;
  uint64_t bytes = 0;
};

// All rates are in bytes per second, for each direction.
struct RackSpec {
  std::string name;
  double uplink_rate = 0;
  double link_share = kDefaultLinkShare;  // Of the uplink and of the links of the rack's nodes.
};

// The serving disks of a node, as one resource: the node chooses the disk of each new copy.
struct NodeDisks {
  double rate = kUnlimitedRate;  // The sum of their transfer rates; unlimited if unknown.
  double access_bytes = 0;       // What one of them could transfer in the time of an access.

  static NodeDisks FromEqualDisks(size_t count, double access_s, double bytes_per_s) {
    return {.rate = static_cast<double>(count) * bytes_per_s,
            .access_bytes = access_s * bytes_per_s};
  }
};

struct NodeSpec {
  std::string name;
  RackId rack = kNoRack;
  double link_rate = 0;
  NodeDisks disks;
  double placement_weight = 1.0;  // Relative probability of receiving a new replica.
};

using DiskMask = std::bitset<kAnyDisk + 1>;  // By disk index.

// What changes while a node runs.
struct NodeState {
  bool alive = true;
  bool draining = false;        // Serves what it holds, but receives and keeps nothing.
  bool in_maintenance = false;  // It counts as `draining`, but repair leaves its copies in place.
  // Silent, but its session lasts: it may still send at its granted rates, and confirms no change.
  bool is_stalled = false;
  uint64_t capacity_bytes = kUnlimitedBytes;
  uint64_t free_bytes = kUnlimitedBytes;
  uint64_t max_copy_bytes = kUnlimitedBytes;  // A copy must fit on one disk.
  DiskMask unavailable_disks;                 // Stalled, failed, absent or retired.
  DiskMask slow_disks;  // Archival reads them only for blocks that have no other replica.
};

// The sum over some nodes that are alive, are not draining and have reported a capacity.
struct SpaceTotal {
  double capacity_bytes = 0;
  double free_bytes = 0;

  double GetUsage() const { return capacity_bytes > 0 ? 1 - (free_bytes / capacity_bytes) : 0; }
};

// The racks, nodes and links of a cluster. A copyable value; not thread-safe.
class Topology {
 public:
  // IDs are assigned in call order from zero. Return InvalidArgument for an empty or duplicate
  // name, an unknown rack, a rate that is not above zero or a share outside (0, 1].
  absl::StatusOr<RackId> AddRack(RackSpec spec);
  absl::StatusOr<NodeId> AddNode(NodeSpec spec);

  void SetNodeState(NodeId node, const NodeState& state);

  // `disks.rate` must be above zero.
  void SetNodeDisks(NodeId node, const NodeDisks& disks);

  // Lower a declared rate to `max_rate`, which must be above zero.
  void LimitUplinkRate(RackId rack, double max_rate);
  void LimitNodeLinkRate(NodeId node, double max_rate);

  // Set the archival share of one link, of a rack's uplink and node links, of every network link,
  // or of every disk's time. Return InvalidArgument for a share outside (0, 1].
  absl::Status SetLinkShare(LinkId link, double share);
  absl::Status SetRackShare(RackId rack, double share);
  absl::Status SetClusterShare(double share);
  absl::Status SetDiskShare(double share);

  size_t rack_count() const { return racks_.size(); }
  size_t node_count() const { return nodes_.size(); }
  const RackSpec& rack(RackId rack) const { return racks_[rack]; }
  const NodeSpec& node(NodeId node) const { return nodes_[node]; }
  const NodeState& node_state(NodeId node) const { return node_states_[node]; }
  RackId rack_of(NodeId node) const { return node_racks_[node]; }
  const std::vector<NodeId>& nodes_in_rack(RackId rack) const { return rack_nodes_[rack]; }

  const SpaceTotal& rack_space(RackId rack) const { return rack_spaces_[rack]; }
  const SpaceTotal& total_space() const { return total_space_; }
  // The largest capacity that any node has reported so far, or 0.
  uint64_t max_capacity_bytes() const { return max_capacity_bytes_; }

  // Returns InvalidArgument unless `node` is a node of this topology or kNoNode.
  absl::Status CheckNode(NodeId node) const;

  // Returns whether `node` is alive, not draining and has `bytes` of free space.
  bool CanStore(NodeId node, uint64_t bytes) const {
    const NodeState& state = node_states_[node];
    return state.alive && !state.draining && state.free_bytes >= bytes &&
           state.max_copy_bytes >= bytes;
  }

  // Returns whether `node` is alive and serves the disk.
  bool CanRead(NodeId node, DiskIndex disk) const {
    return node_states_[node].alive && !node_states_[node].unavailable_disks[disk];
  }

  // Returns the rate at which a client outside the rack can read from `node`.
  double GetReadRate(NodeId node) const {
    return std::min(link_rate(GetNodeOutLink(node)), link_rate(GetUplinkOut(rack_of(node))));
  }

  // Returns the disk time of one background read or write of `bytes` and of `access_count` further
  // accesses, as the bytes that the node's disks could transfer in that time.
  uint64_t GetDiskLoad(NodeId node, uint64_t bytes, int access_count) const {
    const double access_bytes = nodes_[node].disks.access_bytes;
    if (access_bytes == 0) return bytes;
    const auto length = static_cast<double>(bytes);
    const double run_count = std::ceil(length / (kAccessTimesPerRun * access_bytes));
    return static_cast<uint64_t>(length + ((run_count + access_count) * access_bytes));
  }

  // Every link, and the size of an array indexed by LinkId.
  const std::vector<LinkId>& links() const { return links_; }
  size_t link_id_limit() const { return link_rates_.size(); }

  // The rate is zero for an index that names no link, and kUnlimitedRate for an undeclared disk.
  double link_rate(LinkId link) const { return link_rates_[link]; }
  double link_share(LinkId link) const { return link_shares_[link]; }
  double link_cap(LinkId link) const { return link_caps_[link]; }
  // The sum of link_cap() over the links of `kind`, without the undeclared disks.
  double total_cap(LinkKind kind) const { return total_caps_[static_cast<size_t>(kind)]; }
  double total_rate(LinkKind kind) const { return total_rates_[static_cast<size_t>(kind)]; }

  // Returns link_cap() of every link, indexed by LinkId.
  std::vector<double> GetLinkCaps() const { return link_caps_; }

  // Returns a name such as "r17.uplink.out", "r3n1.link.in" or "r3n1.disk".
  std::string GetLinkName(LinkId link) const;

  std::optional<RackId> FindRack(std::string_view name) const;
  std::optional<NodeId> FindNode(std::string_view name) const;
  std::optional<LinkId> FindLink(std::string_view name) const;

  // Calls `visit(LinkId)` for each network link from `source` to `destination`: none if they are
  // equal, two inside a rack, otherwise four.
  template <typename Visitor>
  void VisitPath(NodeId source, NodeId destination, Visitor&& visit) const {
    if (source == destination) return;
    visit(GetNodeOutLink(source));
    if (rack_of(source) != rack_of(destination)) {
      visit(GetUplinkOut(rack_of(source)));
      visit(GetUplinkIn(rack_of(destination)));
    }
    visit(GetNodeInLink(destination));
  }

 private:
  void AddLink(LinkId link, double rate, double share);
  void SetLinkRate(LinkId link, double rate);
  void ApplyShare(LinkId link, double share);
  // Adds the node to the sums of space (sign = 1) or removes it from them (sign = -1).
  void CountSpace(NodeId node, double sign);

  std::vector<RackSpec> racks_;
  std::vector<NodeSpec> nodes_;
  std::vector<NodeState> node_states_;
  std::vector<RackId> node_racks_;  // A compact copy of NodeSpec::rack for the planner's loops.
  std::vector<std::vector<NodeId>> rack_nodes_;
  std::vector<SpaceTotal> rack_spaces_;
  SpaceTotal total_space_;
  uint64_t max_capacity_bytes_ = 0;
  std::unordered_map<std::string, RackId> rack_ids_;
  std::unordered_map<std::string, NodeId> node_ids_;
  std::vector<LinkId> links_;
  std::vector<double> link_rates_;
  std::vector<double> link_shares_;
  std::vector<double> link_caps_;
  std::array<double, kLinkKindCount> total_caps_{};
  std::array<double, kLinkKindCount> total_rates_{};
  double disk_share_ = kDefaultDiskShare;
};

// Identical racks, as in a scenario file.
struct RackGroup {
  int count = 0;
  int nodes_per_rack = 0;
  double node_rate = 0;
  double uplink_rate = 0;
  double link_share = kDefaultLinkShare;
  NodeDisks disks;
};

// Returns a topology with racks r0, r1, ... in the order of `groups` and nodes r0n0, r0n1, ...
absl::StatusOr<Topology> BuildTopology(const std::vector<RackGroup>& groups);

}  // namespace stripeline
