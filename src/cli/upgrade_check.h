#pragma once

#include <string>

#include "cli/command.h"
#include "client/meta_client.h"

namespace stripeline {

// Returns FailedPrecondition, naming `feature`, until every process has this version. A metadata
// writer of the previous version cannot refuse a field that it does not know.
Task<absl::Status> CheckClusterIsUpgraded(ClientContext& context, MetaClient& meta,
                                          std::string feature);

}  // namespace stripeline
