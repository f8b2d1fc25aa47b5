#include "node/disk_list_file.h"

#include "base/units.h"
#include "coding/checksum.h"
#include "config/files.h"

namespace stripeline {
namespace {

constexpr const char* kFileName = "disk-list";
constexpr size_t kChecksumDigitCount = 8;

std::string EncodeRecord(const proto::NodeRecord& record) {
  const std::string bytes = record.SerializeAsString();
  return absl::StrFormat("%08x%s", ComputeCrc32c(bytes), bytes);
}

}  // namespace

google::protobuf::RepeatedPtrField<proto::DiskRecord> ToDiskRecords(const DiskPaths& paths) {
  google::protobuf::RepeatedPtrField<proto::DiskRecord> records;
  for (const auto& [disk_id, path] : paths) {
    proto::DiskRecord& record = *records.Add();
    record.set_disk_id(disk_id);
    record.set_path(path);
  }
  return records;
}

DiskPaths LoadDiskList(const std::filesystem::path& directory) {
  const std::string contents = ReadWholeFile(directory / kFileName, kMiB).value_or("");
  proto::NodeRecord record;
  if (contents.size() < kChecksumDigitCount ||
      !record.ParseFromString(contents.substr(kChecksumDigitCount)) ||
      EncodeRecord(record) != contents) {
    return {};
  }
  DiskPaths paths;
  for (const proto::DiskRecord& disk : record.disks()) paths[disk.disk_id()] = disk.path();
  return paths;
}

absl::Status SaveDiskList(const std::filesystem::path& directory, const DiskPaths& paths) {
  proto::NodeRecord record;
  *record.mutable_disks() = ToDiskRecords(paths);
  return WriteFileAtomically(directory / kFileName, EncodeRecord(record), FileAccess::kOwnerOnly);
}

}  // namespace stripeline
