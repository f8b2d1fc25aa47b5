#pragma once

// The file `disk-list` of a disk: the disks of its node that are not in the configuration. With it,
// a node finds those that `disk add` added after the backup from which the metadata was restored.

#include <filesystem>
#include <map>
#include <string>

#include "base/status.h"

namespace stripeline {

using DiskPaths = std::map<std::string, std::string>;  // By disk ID.

// Both block. An absent or damaged file lists no disk.
DiskPaths LoadDiskList(const std::filesystem::path& directory);
absl::Status SaveDiskList(const std::filesystem::path& directory, const DiskPaths& paths);

}  // namespace stripeline
