#include "metalog/data_directory.h"

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "coding/checksum.h"
#include "config/files.h"
#include "metalog/identity.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDatabasePrefix = "database-";
constexpr uint64_t kMaxRecordBytes = 16 * kMiB;

absl::Status ToStatus(const std::error_code& error, std::string_view operation,
                      const fs::path& path) {
  if (!error) return absl::OkStatus();
  return absl::InternalError(
      absl::StrFormat("%s %s: %s", operation, path.string(), error.message()));
}

// The checksum precedes the fields, so that a truncated file cannot pass for one without it.
std::string EncodeRecord(pb::MemberRecord record) {
  pb::MemberRecord header;
  header.set_format_version(record.format_version());
  header.set_crc32c(ComputeCrc32c(record.SerializeAsString()));
  record.clear_format_version();
  return header.SerializeAsString() + record.SerializeAsString();
}

absl::StatusOr<pb::MemberRecord> DecodeRecord(const std::string& bytes) {
  pb::MemberRecord record;
  if (!record.ParseFromString(bytes)) return absl::DataLossError("malformed record");
  RETURN_IF_ERROR(CheckFormatVersion(record.format_version()));
  // What an earlier release writes. It keeps an outdated checksum as an unknown, last field.
  pb::MemberRecord known_fields = record;
  known_fields.DiscardUnknownFields();
  record.clear_crc32c();
  if (bytes != known_fields.SerializeAsString() && bytes != EncodeRecord(record)) {
    return absl::DataLossError("checksum mismatch");
  }
  return record;
}

}  // namespace

absl::Status RemoveRecursively(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return ToStatus(error, "remove", path);
}

absl::StatusOr<std::vector<fs::path>> ListDirectory(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(directory, error), fs::directory_iterator());
  RETURN_IF_ERROR(ToStatus(error, "list", directory));
  return paths;
}

absl::Status ReadRecordFile(const fs::path& path, google::protobuf::Message& record) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadWholeFile(path, kMaxRecordBytes));
  if (record.ParseFromString(bytes)) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%s is not a valid %s", path.string(), record.GetTypeName()));
}

absl::StatusOr<pb::MemberRecord> DataDirectory::Recover(const std::string& cluster_id,
                                                        const fs::path& marker_path) const {
  RETURN_IF_ERROR(CreateDirectories(root_));
  ASSIGN_OR_RETURN(std::vector<fs::path> databases, ListDirectory(root_));
  std::erase_if(databases, [](const fs::path& path) {
    return !path.filename().string().starts_with(kDatabasePrefix);
  });
  ASSIGN_OR_RETURN(pb::MemberRecord record, LoadOrCreateRecord(!databases.empty()));
  RETURN_IF_ERROR(CheckAgainstMarker(root_.string(), record.cluster_id(), cluster_id, marker_path));
  if (!record.member_name().empty() && record.member_name() != member_name_) {
    return absl::FailedPreconditionError(
        absl::StrFormat("%s belongs to another member: member_name=%s expected_member_name=%s",
                        root_.string(), record.member_name(), member_name_));
  }
  const fs::path current = GetDatabasePath(record);
  if (!databases.empty() && std::ranges::count(databases, current) == 0) {
    return absl::DataLossError(absl::StrFormat(
        "%s names a missing database beside %s; empty the directory to copy the data from other "
        "replicas",
        GetRecordPath().string(), databases.front().filename().string()));
  }
  if (record.has_joined() && !fs::exists(current / "CURRENT")) {
    record.set_has_joined(false);
    RETURN_IF_ERROR(SaveRecord(record));
  }
  for (const fs::path& path : databases) {
    if (path != current) RETURN_IF_ERROR(RemoveRecursively(path));
  }
  RETURN_IF_ERROR(RemoveRecursively(GetCheckpointsPath()));
  RETURN_IF_ERROR(CreateDirectories(GetCheckpointsPath()));
  return record;
}

absl::StatusOr<pb::MemberRecord> DataDirectory::LoadOrCreateRecord(bool has_database) const {
  pb::MemberRecord record;
  if (fs::exists(GetRecordPath())) {
    ASSIGN_OR_RETURN(const std::string bytes, ReadWholeFile(GetRecordPath(), kMaxRecordBytes));
    const absl::StatusOr<pb::MemberRecord> decoded = DecodeRecord(bytes);
    RETURN_IF_ERROR(AddContext(decoded.status(), GetRecordPath().string()));
    record = *decoded;
    if (!record.database_directory().starts_with(kDatabasePrefix)) {
      return absl::DataLossError(GetRecordPath().string() + " names no database");
    }
    return record;
  }
  if (has_database) {
    return absl::DataLossError(absl::StrFormat(
        "%s is missing beside a database; empty the directory to copy the data from other replicas",
        GetRecordPath().string()));
  }
  record.set_format_version(kFormatVersion);
  record.set_member_name(member_name_);
  record.set_database_directory(MakeDatabasePath().filename());
  RETURN_IF_ERROR(SaveRecord(record));
  return record;
}

absl::Status DataDirectory::SaveRecord(const pb::MemberRecord& record) const {
  return WriteFileAtomically(GetRecordPath(), EncodeRecord(record));
}

fs::path DataDirectory::MakeDatabasePath() const {
  return root_ / (kDatabasePrefix + RawId::Generate().ToHex());
}

}  // namespace stripeline::metalog
