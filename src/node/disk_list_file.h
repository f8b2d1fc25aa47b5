#pragma once

// The file `disk-list` of a disk: the disks of its node, if it has had several. From it, restored
// metadata learns of the disks that were added after the backup, even if they are not mounted.

#include <filesystem>
#include <map>
#include <string>

#include "base/status.h"
#include "proto/records.pb.h"

namespace stripeline {

using DiskPaths = std::map<std::string, std::string>;  // By disk ID.

google::protobuf::RepeatedPtrField<proto::DiskRecord> ToDiskRecords(const DiskPaths& paths);

// Both block. An absent or damaged file lists no disk.
DiskPaths LoadDiskList(const std::filesystem::path& directory);
absl::Status SaveDiskList(const std::filesystem::path& directory, const DiskPaths& paths);

}  // namespace stripeline
