#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metalog/log_entry.h"
#include "net/rpc.h"

namespace stripeline::metalog {

struct BackupSource {
  std::string name;
  std::string cluster_id;
  pb::Position required_position;  // Covers every acknowledged entry.
};

// Returns `preferred_name` if it is in the generation of the latest writer among `voters`, and else
// that writer. Returns Unavailable unless three are in its generation.
absl::StatusOr<BackupSource> ChooseBackupSource(const std::vector<pb::MemberStatus>& voters,
                                                const std::string& preferred_name = "");

// Copies a voter's database into the new directory `output_directory` and verifies it. The copy
// contains every transaction acknowledged before the call. It is complete once it has a file
// BACKUP. With `base_directory`, an earlier backup on the same file system, the tables that have
// not changed are hard links. Either backup restores without the other.
Task<absl::StatusOr<pb::BackupRecord>> CreateBackup(const ClusterConfig& config, RpcClient& client,
                                                    std::filesystem::path output_directory,
                                                    std::filesystem::path base_directory = {});

// Verifies the backup and copies it into the stopped replica `process`, whose database must be
// empty and whose machine must not have served another cluster. The guard does not count a restored
// disk, so using it takes a forced recovery. Blocks.
absl::StatusOr<pb::BackupRecord> RestoreBackup(const std::filesystem::path& backup_directory,
                                               const ClusterConfig& config,
                                               const ProcessConfig& process);

}  // namespace stripeline::metalog
