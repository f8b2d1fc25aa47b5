#pragma once

// The files `identity`, `node` and `rack` of a disk. See docs/on-disk-format.md. These functions
// block on the disk.

#include <filesystem>

#include "base/status.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Reads the identity of the existing directory `path`. An empty one is given a disk ID first, so
// that it is recognized if the node crashes right after `meta` has accepted it.
absl::StatusOr<proto::FoundDisk> IdentifyDisk(const std::filesystem::path& path);

// Returns NotFound unless the directory of `disk` still holds that disk.
absl::Status CheckDiskIdentity(const proto::FoundDisk& disk);

// Writes the identity if the directory passes CheckDiskIdentity. Returns OK only after the file is
// synced.
absl::Status SaveDiskIdentity(const proto::FoundDisk& disk);

}  // namespace stripeline
