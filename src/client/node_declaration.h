#pragma once

#include "config/cluster_config.h"
#include "proto/records.pb.h"

namespace stripeline {

// Returns the declaration with which `process`, one of `config.nodes`, registers.
proto::NodeDeclaration DeclareNode(const ClusterConfig& config, const ProcessConfig& process);

}  // namespace stripeline
