#include "client/node_declaration.h"

#include "base/version.h"

namespace stripeline {

proto::NodeDeclaration DeclareNode(const ClusterConfig& config, const ProcessConfig& process) {
  const RackConfig& rack = *config.FindRack(process.rack);
  proto::NodeDeclaration declaration;
  declaration.set_name(process.name);
  declaration.set_version(kVersion);
  declaration.set_rack_name(rack.name);
  declaration.set_host(process.address.host);
  declaration.set_port(process.address.port);
  declaration.set_link_bytes_per_second(process.link_bytes_per_s);
  declaration.set_uplink_bytes_per_second(rack.uplink_bytes_per_s);
  declaration.set_link_share(rack.link_share.value_or(config.link_share));
  declaration.set_placement_weight(process.placement_weight);
  declaration.set_data_directory(process.data_directory.string());
  return declaration;
}

}  // namespace stripeline
