#include "node/disk_list_file.h"

#include "base/units.h"
#include "config/files.h"
#include "proto/records.pb.h"

namespace stripeline {
namespace {

constexpr const char* kFileName = "disk-list";

}  // namespace

DiskPaths LoadDiskList(const std::filesystem::path& directory) {
  proto::NodeRecord record;
  if (!record.ParseFromString(ReadWholeFile(directory / kFileName, kMiB).value_or(""))) return {};
  DiskPaths paths;
  for (const proto::DiskRecord& disk : record.disks()) paths[disk.disk_id()] = disk.path();
  return paths;
}

absl::Status SaveDiskList(const std::filesystem::path& directory, const DiskPaths& paths) {
  proto::NodeRecord record;
  for (const auto& [disk_id, path] : paths) {
    proto::DiskRecord& disk = *record.add_disks();
    disk.set_disk_id(disk_id);
    disk.set_path(path);
  }
  return WriteFileAtomically(directory / kFileName, record.SerializeAsString());
}

}  // namespace stripeline
