#include "metadata/node_declarations.h"

#include <climits>

namespace stripeline::metadata {
namespace {

// Room for a path and for names of the lengths that a configuration file allows.
constexpr size_t kMaxDeclarationBytes = PATH_MAX + 1024;

// Outside this range, transfer times and sums of rates overflow.
bool IsValidRate(double bytes_per_second) {
  return bytes_per_second >= 1 && bytes_per_second <= 1e19;
}

// `Disk` is a FoundDisk or a DiskRecord.
template <typename Disk>
absl::Status CheckDiskFields(const Disk& disk) {
  RETURN_IF_ERROR(CheckCount("disk_id", disk.disk_id().size(), kIdSizeBytes));
  RETURN_IF_ERROR(CheckCount("path", disk.path().size(), PATH_MAX));
  return CheckCount("mount_path", disk.mount_path().size(), PATH_MAX);
}

// `Rates` is a RackRecord or a NodeDeclaration.
template <typename Rates>
bool HasSameRackRates(const Rates& rates, const proto::NodeDeclaration& node) {
  return rates.uplink_bytes_per_second() == node.uplink_bytes_per_second() &&
         rates.link_share() == node.link_share();
}

bool HasRackMajority(const Reader& state, RackId rack_id, const proto::NodeDeclaration& node) {
  int vote_margin = 1;
  for (const auto& other : state.List<proto::NodeRecord>(MakeKey(Table::kNode))) {
    if (other.rack_id() == rack_id && other.mode() == proto::NODE_ACTIVE &&
        other.declaration().name() != node.name()) {
      vote_margin += HasSameRackRates(other.declaration(), node) ? 1 : -1;
    }
  }
  return vote_margin > 0;
}

}  // namespace

absl::Status CheckDeclaration(const proto::NodeDeclaration& node) {
  RETURN_IF_ERROR(CheckCount("declaration", node.ByteSizeLong(), kMaxDeclarationBytes));
  if (node.name().empty() || node.rack_name().empty() || node.host().empty()) {
    return absl::InvalidArgumentError("name, rack_name or host is empty");
  }
  if (IsValidRate(node.link_bytes_per_second()) && IsValidRate(node.uplink_bytes_per_second()) &&
      node.link_share() > 0 && node.link_share() <= 1 &&
      IsValidPlacementWeight(node.placement_weight()) && node.port() <= UINT16_MAX) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "node %s: expected rates in [1, 1e19], a share in (0, 1], a weight in [0, %g] and a 16-bit "
      "port: link_bytes_per_second=%g uplink_bytes_per_second=%g link_share=%g "
      "placement_weight=%g port=%d",
      node.name(), kMaxPlacementWeight, node.link_bytes_per_second(),
      node.uplink_bytes_per_second(), node.link_share(), node.placement_weight(), node.port()));
}

absl::Status CheckFoundDisks(std::span<const proto::FoundDisk> disks) {
  RETURN_IF_ERROR(CheckCount("disks", disks.size(), kAnyDisk));
  for (const proto::FoundDisk& disk : disks) {
    RETURN_IF_ERROR(CheckDiskFields(disk));
    RETURN_IF_ERROR(CheckCount("rack_name", disk.rack_name().size(), kMaxDeclarationBytes));
    RETURN_IF_ERROR(CheckCount("node_name", disk.node_name().size(), kMaxDeclarationBytes));
    RETURN_IF_ERROR(CheckCount("listed_disks", disk.listed_disks_size(), kAnyDisk));
    for (const auto& listed : disk.listed_disks()) RETURN_IF_ERROR(CheckDiskFields(listed));
  }
  return absl::OkStatus();
}

RackId StoreRack(Transaction& state, proto::ClusterRecord& cluster,
                 const proto::NodeDeclaration& node) {
  proto::RackRecord rack;
  rack.set_rack_id(cluster.rack_count());
  for (const auto& known : state.List<proto::RackRecord>(MakeKey(Table::kRack))) {
    if (known.name() == node.rack_name()) rack = known;
  }
  if (rack.rack_id() == cluster.rack_count()) {
    cluster.set_rack_count(cluster.rack_count() + 1);
  } else if (HasSameRackRates(rack, node) || !HasRackMajority(state, rack.rack_id(), node)) {
    return rack.rack_id();
  }
  rack.set_name(node.rack_name());
  rack.set_uplink_bytes_per_second(node.uplink_bytes_per_second());
  rack.set_link_share(node.link_share());
  state.Put(MakeKey(Table::kRack, rack.rack_id()), rack);
  return rack.rack_id();
}

}  // namespace stripeline::metadata
