#pragma once

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

// The files of one replica:
//   MEMBER         a MemberRecord, which names the owner and the current database
//   database-<id>  the current database, or one that is being downloaded or deleted
//   checkpoints/   checkpoints that other replicas are downloading
//   diverged/      the last database that was replaced although it held unknown entries
//   etcd/          the current generation's etcd member; never reused
// Every method that touches the disk blocks.
class DataDirectory {
 public:
  DataDirectory(std::filesystem::path root, std::string member_name)
      : root_(std::move(root)), member_name_(std::move(member_name)) {}

  // Returns the record, creating it for an empty directory, and deletes temporary files. Changes
  // nothing in a directory of another member, or of another cluster than `cluster_id`, which
  // is the one in the file at `marker_path`.
  absl::StatusOr<pb::MemberRecord> Recover(const std::string& cluster_id,
                                           const std::filesystem::path& marker_path) const;

  // Replaces MEMBER atomically and durably.
  absl::Status SaveRecord(const pb::MemberRecord& record) const;

  // Returns a path that does not exist yet.
  std::filesystem::path MakeDatabasePath() const;

  std::filesystem::path GetDatabasePath(const pb::MemberRecord& record) const {
    return root_ / record.database_directory();
  }
  const std::filesystem::path& root() const { return root_; }
  const std::string& member_name() const { return member_name_; }
  std::filesystem::path GetRecordPath() const { return root_ / "MEMBER"; }
  std::filesystem::path GetCheckpointsPath() const { return root_ / "checkpoints"; }
  std::filesystem::path GetDivergedPath() const { return root_ / "diverged"; }
  std::filesystem::path GetEtcdPath() const { return root_ / "etcd"; }

 private:
  absl::StatusOr<pb::MemberRecord> LoadOrCreateRecord(bool has_database) const;

  std::filesystem::path root_;
  std::string member_name_;
};

// Deletes `path` and its contents, if it exists.
absl::Status RemoveRecursively(const std::filesystem::path& path);

// Returns the paths of the entries of `directory`.
absl::StatusOr<std::vector<std::filesystem::path>> ListDirectory(
    const std::filesystem::path& directory);

// Parses the file `path` into `record`.
absl::Status ReadRecordFile(const std::filesystem::path& path, google::protobuf::Message& record);

}  // namespace stripeline::metalog
