#pragma once

// Which cluster a database, a directory, a machine or a message belongs to. A cluster ID is the
// hexadecimal form of ClusterRecord.cluster_id. An empty one is not known yet and matches any.

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "config/cluster_config.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

std::string ReadClusterId(const KeyValueReader& state);

// Returns the cluster version of base/version.h, or 0 for an empty state.
uint32_t ReadClusterVersion(const KeyValueReader& state);

// Gives `state` a random cluster ID unless it has one.
void EnsureClusterId(KeyValueTransaction& state);

// Returns FailedPrecondition, naming `subject`, if its ID `actual` does not match `expected`.
absl::Status CheckClusterId(std::string_view subject, const std::string& actual,
                            const std::string& expected);

// As CheckClusterId, for the ID `marked_id` of the file at `marker_path`. The error has the remedy.
absl::Status CheckAgainstMarker(std::string_view subject, const std::string& actual,
                                const std::string& marked_id,
                                const std::filesystem::path& marker_path);

// Returns the ID that three of `voters` report, or an empty one.
std::string FindMajorityClusterId(const std::vector<pb::MemberStatus>& voters);

// Returns the one ID that `voters` report, or FailedPrecondition if they report several.
absl::StatusOr<std::string> GetCommonClusterId(const std::vector<pb::MemberStatus>& voters);

// Returns the names and addresses of the voters in `config`, independent of their order.
std::string FormatVoterSet(const ClusterConfig& config);

// The marker, which is off the data disk, records that the replica `name` has stored data, and for
// which cluster.
std::filesystem::path GetMarkerPath(const ClusterConfig& config, const std::string& name);

// Returns the cluster ID in the marker `path`, which may be absent. Blocks.
absl::StatusOr<std::string> ReadMarker(const std::filesystem::path& path);

}  // namespace stripeline::metalog
