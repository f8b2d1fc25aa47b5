#include "node/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "base/units.h"
#include "config/files.h"

namespace stripeline {

std::string ReadMountTable() {
  return ReadWholeFile("/proc/self/mountinfo", 16 * kMiB).value_or("");
}

std::vector<std::string> ListMountIds(const std::string& mount_table, const std::string& path) {
  constexpr size_t kMountPointField = 4;
  const std::string directory = path + "/";
  std::vector<std::string> mount_ids;
  for (const auto line : absl::StrSplit(mount_table, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    std::string mount_point;
    if (fields.size() > kMountPointField &&
        absl::CUnescape(fields[kMountPointField], &mount_point) &&
        (mount_point == "/" || directory.starts_with(mount_point + "/"))) {
      mount_ids.push_back(fields.front());
    }
  }
  return mount_ids;
}

}  // namespace stripeline
