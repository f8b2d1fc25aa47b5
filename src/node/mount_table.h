#pragma once

// Tells what is mounted at a path without an access to that file system, which may hang.

#include <string>
#include <vector>

namespace stripeline {

// Returns the text of /proc/self/mountinfo, or an empty one if it is unreadable.
std::string ReadMountTable();

// Returns the IDs of the mounts at the normalized absolute `path` and at its ancestors. The kernel
// reuses no ID while a call on its mount is pending.
std::vector<std::string> ListMountIds(const std::string& mount_table, const std::string& path);

}  // namespace stripeline
