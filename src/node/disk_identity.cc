#include "node/disk_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <limits>
#include <string>
#include <system_error>

#include "base/ids.h"
#include "coding/checksum.h"
#include "config/files.h"
#include "config/toml_reader.h"
#include "store/file.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "identity";
// Separate files, because version 0.2.0 refuses unknown keys in the identity.
constexpr const char* kRackFileName = "rack";
constexpr const char* kNodeFileName = "node";
constexpr size_t kChecksumDigitCount = 8;
constexpr int kFormatVersion = 2;
constexpr uint64_t kMaxFileBytes = 4096;

// Returns the highest ancestor of `path` that is on the same device.
absl::StatusOr<fs::path> FindMountPath(const fs::path& path) {
  std::error_code error;
  fs::path mount_path = fs::canonical(path, error);
  if (error) return absl::UnavailableError(absl::StrCat(path.string(), ": ", error.message()));
  struct stat own{};
  if (stat(mount_path.c_str(), &own) != 0) return MakeErrnoStatus("stat " + path.string());
  struct stat parent{};
  while (mount_path.has_relative_path() && stat(mount_path.parent_path().c_str(), &parent) == 0 &&
         parent.st_dev == own.st_dev) {
    mount_path = mount_path.parent_path();
  }
  return mount_path;
}

// Pieces without an owner might be another node's, and reconcile would have them all deleted.
absl::Status CheckHasNoPieces(const fs::path& path) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path / "pieces", error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->is_directory(error)) continue;
    return absl::FailedPreconditionError(
        path.string() + " holds pieces but no identity file; restore it or remove them");
  }
  if (!error || error == std::errc::no_such_file_or_directory) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(path.string(), ": ", error.message()));
}

std::string ReadId(const TomlValue& value) {
  const absl::StatusOr<RawId> id = RawId::FromHex(value.AsString());
  if (id.ok()) return id->ToBytes();
  value.Fail(ToStd(id.status().message()));
  return "";
}

absl::Status ReadIdentity(const TomlTable& table, proto::FoundDisk& disk) {
  table.Get("format_version").AsInteger(1, kFormatVersion);
  if (auto value = table.Find("disk_id")) disk.set_disk_id(ReadId(*value));
  if (disk.disk_id().empty() || table.Find("cluster_id")) {
    disk.set_cluster_id(ReadId(table.Get("cluster_id")));
    disk.set_node_id(table.Get("node_id").AsInteger(0, std::numeric_limits<NodeId>::max()));
  }
  if (auto value = table.Find("incarnation")) {
    disk.set_incarnation(value->AsInteger(0, std::numeric_limits<int64_t>::max()));
  }
  return table.Finish();
}

absl::Status CheckIdentityFile(const fs::path& directory, const proto::FoundDisk& disk) {
  const fs::path path = directory / kFileName;
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const ByteBuffer bytes, file.ReadRange(0, kMaxFileBytes));
  const std::string text(bytes);
  ASSIGN_OR_RETURN(const TomlTable table, TomlTable::Parse(text, path.string()));
  proto::FoundDisk current;
  RETURN_IF_ERROR(ReadIdentity(table, current));
  if (current.disk_id() == disk.disk_id()) return absl::OkStatus();
  return absl::NotFoundError(disk.path() + " now holds another disk");
}

absl::Status WriteIdentityFile(const fs::path& directory, const proto::FoundDisk& disk) {
  std::string text = absl::StrFormat("format_version = %d\n", kFormatVersion);
  if (!disk.disk_id().empty()) {
    absl::StrAppendFormat(&text, "disk_id = \"%s\"\n", EncodeHex(disk.disk_id()));
  }
  if (!disk.cluster_id().empty()) {
    absl::StrAppendFormat(&text, "cluster_id = \"%s\"\nnode_id = %d\nincarnation = %d\n",
                          EncodeHex(disk.cluster_id()), disk.node_id(), disk.incarnation());
  }
  return WriteFileAtomically(directory / kFileName, text, FileAccess::kOwnerOnly);
}

// Returns a path that leads to the open `directory` whatever is mounted or renamed meanwhile, so
// that an identity is written to the very directory that was checked.
fs::path GetStablePath(const File& directory) {
  return absl::StrCat("/proc/self/fd/", directory.descriptor());
}

std::string PrependChecksum(const std::string& text) {
  return absl::StrFormat("%08x%s", ComputeCrc32c(text), text);
}

// Returns an empty string if the file is absent or damaged.
std::string LoadChecksummedText(const fs::path& path) {
  const std::string contents = ReadWholeFile(path, kMaxFileBytes).value_or("");
  const std::string text = contents.substr(std::min(contents.size(), kChecksumDigitCount));
  return PrependChecksum(text) == contents ? text : "";
}

absl::Status SaveChecksummedText(const fs::path& path, const std::string& text) {
  if (LoadChecksummedText(path) == text) return absl::OkStatus();
  return WriteFileAtomically(path, PrependChecksum(text), FileAccess::kOwnerOnly);
}

// Ties the node's name to the identity, which an earlier release rewrites without the name.
std::string FormatNodeNamePrefix(const proto::FoundDisk& disk) {
  return absl::StrCat(disk.node_id(), " ");
}

// Returns an empty name unless it was saved with the node_id of `disk`.
std::string LoadNodeName(const fs::path& directory, const proto::FoundDisk& disk) {
  const std::string text = LoadChecksummedText(directory / kNodeFileName);
  const std::string prefix = FormatNodeNamePrefix(disk);
  return text.starts_with(prefix) ? text.substr(prefix.size()) : "";
}

absl::Status ReadOrCreateIdentity(const File& directory, proto::FoundDisk& disk) {
  const absl::StatusOr<TomlTable> table = TomlTable::Load(directory.path() / kFileName);
  if (!absl::IsNotFound(table.status())) {
    RETURN_IF_ERROR(table.status());
    RETURN_IF_ERROR(ReadIdentity(*table, disk));
  }
  const absl::Status emptiness = CheckHasNoPieces(directory.path());
  disk.set_is_empty(emptiness.ok());
  if (disk.cluster_id().empty()) {
    RETURN_IF_ERROR(emptiness);
  } else {
    disk.set_rack_name(LoadChecksummedText(directory.path() / kRackFileName));
    disk.set_node_name(LoadNodeName(directory.path(), disk));
  }
  if (table.ok()) return absl::OkStatus();
  if (!absl::IsNotFound(GetFileSize(GetStablePath(directory) / kFileName).status())) {
    return absl::UnavailableError(disk.path() + " changed while it was examined");
  }
  disk.set_disk_id(RawId::Generate().ToBytes());
  return AddContext(WriteIdentityFile(GetStablePath(directory), disk), disk.path());
}

}  // namespace

absl::StatusOr<proto::FoundDisk> IdentifyDisk(const fs::path& path) {
  proto::FoundDisk disk;
  disk.set_path(path.string());
  ASSIGN_OR_RETURN(const fs::path mount_path, FindMountPath(path));
  disk.set_mount_path(mount_path.string());
  ASSIGN_OR_RETURN(const File directory, File::Open(path, O_PATH));
  RETURN_IF_ERROR(ReadOrCreateIdentity(directory, disk));
  return disk;
}

absl::Status CheckDiskIdentity(const proto::FoundDisk& disk) {
  return CheckIdentityFile(disk.path(), disk);
}

absl::Status SaveDiskIdentity(const proto::FoundDisk& disk) {
  ASSIGN_OR_RETURN(const File directory, File::Open(disk.path(), O_PATH));
  absl::Status status = CheckIdentityFile(GetStablePath(directory), disk);
  // The rack comes first, so that it is never older than the incarnation.
  if (status.ok()) {
    status = SaveChecksummedText(GetStablePath(directory) / kRackFileName, disk.rack_name());
  }
  if (status.ok()) {
    status = SaveChecksummedText(GetStablePath(directory) / kNodeFileName,
                                 FormatNodeNamePrefix(disk) + disk.node_name());
  }
  if (status.ok()) status = WriteIdentityFile(GetStablePath(directory), disk);
  return AddContext(status, disk.path());
}

}  // namespace stripeline
