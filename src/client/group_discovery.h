#pragma once

// Running processes learn of new metadata groups from the root's directory, so adding a group needs
// no new configuration file on their machines. See journal/growth-while-serving.md.

#include "client/meta_client.h"

namespace stripeline {

// Stores the metas of `config` as the directory.
Task<absl::Status> PublishGroups(MetaClient& root, const ClusterConfig& config);

// Returns the members of the groups from `first_group` on that the root has published.
Task<absl::StatusOr<std::vector<ProcessConfig>>> FetchPublishedMetas(
    MetaClient& root, GroupId first_group, Duration timeout = kDefaultMetaTimeout);

// Adds the published groups that `config` lacks. Needs cluster version 3.
Task<absl::Status> AddPublishedGroups(MetaClient& root, ClusterConfig& config);

}  // namespace stripeline
