#include "sim/profile_scaling.h"

namespace stripeline {
namespace {

template <typename Number>
void ScaleValues(double factor, google::protobuf::RepeatedField<Number>& values) {
  for (Number& value : values) value = static_cast<Number>(factor * value);
}

void ScaleLink(double factor, proto::LinkProfile& link) {
  link.set_busy_s(factor * link.busy_s());
  link.set_customer_s(factor * link.customer_s());
  link.set_share_weighted_s(factor * link.share_weighted_s());
  link.set_payload_s(factor * link.payload_s());
}

void ScaleRack(double factor, proto::RackProfile& rack) {
  const auto scale = [factor](float seconds) { return static_cast<float>(factor * seconds); };
  rack.set_first_transfer_s(scale(rack.first_transfer_s()));
  rack.set_last_transfer_s(scale(rack.last_transfer_s()));
  rack.set_last_commit_s(scale(rack.last_commit_s()));
  rack.set_last_delete_s(scale(rack.last_delete_s()));
  ScaleLink(factor, *rack.mutable_uplink_out());
  ScaleLink(factor, *rack.mutable_uplink_in());
  ScaleValues(factor, *rack.mutable_wait_s());
}

}  // namespace

void ScaleProfile(double factor, proto::JobProfile& profile) {
  profile.set_recorded_s(factor * profile.recorded_s());
  profile.set_interval_length_s(factor * profile.interval_length_s());
  profile.set_committed_uplink_bytes(factor * profile.committed_uplink_bytes());
  profile.set_aborted_uplink_bytes(factor * profile.aborted_uplink_bytes());
  for (proto::ProfileInterval& interval : *profile.mutable_intervals()) {
    interval.set_archived_bytes(factor * interval.archived_bytes());
    ScaleValues(factor, *interval.mutable_stage_s());
    ScaleValues(factor, *interval.mutable_wait_s());
  }
  for (proto::RackProfile& rack : *profile.mutable_racks()) ScaleRack(factor, rack);
  for (proto::LinkProfile& link : *profile.mutable_node_links()) ScaleLink(factor, link);
  for (proto::NodeProfile& node : *profile.mutable_nodes()) {
    ScaleValues(factor, *node.mutable_wait_s());
  }
}

}  // namespace stripeline
