#include "metalog/backup.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "config/files.h"
#include "metalog/checkpoint_transfer.h"
#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "metalog/identity.h"
#include "metalog/voter_calls.h"
#include "net/process_lock.h"
#include "net/rpc_status.h"
#include "store/file.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBackupRecordName = "BACKUP";
constexpr int kDownloadThreadCount = 4;
// Outlasts a slow sync or an election.
constexpr Duration kSourceTimeout = 5s;
constexpr Duration kSourceRetryInterval = 200ms;

pb::BackupRecord DescribeDatabase(Database& database) {
  pb::BackupRecord record;
  *record.mutable_position() = database.GetSnapshot().position;
  record.set_cluster_id(ReadClusterId(database));
  return record;
}

// Checks every table of the database in `directory` and returns its position and cluster.
absl::StatusOr<pb::BackupRecord> VerifyDatabase(const fs::path& directory,
                                                Database::OpenMode mode) {
  ASSIGN_OR_RETURN(const auto database, Database::Open(directory, MetalogOptions(), mode));
  RETURN_IF_ERROR(database->VerifyChecksums());
  return DescribeDatabase(*database);
}

absl::StatusOr<pb::BackupRecord> FinishBackup(std::shared_ptr<Database> database,
                                              const BackupSource& source,
                                              const fs::path& base_directory) {
  pb::BackupRecord record = DescribeDatabase(*database);
  const fs::path directory = database->directory();
  database.reset();  // Its files change until it is closed.
  if (IsBefore(record.position(), source.required_position)) {
    return absl::DataLossError(absl::StrFormat(
        "backup: the checkpoint of %s lacks entries: position=%s required_position=%s", source.name,
        FormatPosition(record.position()), FormatPosition(source.required_position)));
  }
  RETURN_IF_ERROR(CheckClusterId("the checkpoint", record.cluster_id(), source.cluster_id));
  record.set_format_version(kFormatVersion);
  ASSIGN_OR_RETURN(*record.mutable_files(), ListFiles(directory));
  record.set_source_name(source.name);
  for (const pb::CheckpointFile& file : record.files()) {
    std::error_code error;
    if (!base_directory.empty() &&
        fs::equivalent(directory / file.name(), base_directory / file.name(), error)) {
      record.set_linked_bytes(record.linked_bytes() + file.size_bytes());
    }
  }
  RETURN_IF_ERROR(WriteFileAtomically(directory / kBackupRecordName, record.SerializeAsString()));
  return record;
}

absl::Status CopyFiles(const pb::BackupRecord& backup, const fs::path& source,
                       const fs::path& target) {
  RETURN_IF_ERROR(CreateDirectories(target));
  for (const pb::CheckpointFile& file : backup.files()) {
    const fs::path name = fs::path(file.name()).filename();
    std::error_code error;
    if (!fs::copy_file(source / name, target / name, error) ||
        fs::file_size(target / name) != file.size_bytes()) {
      return absl::DataLossError(absl::StrFormat("cannot copy %s: expected_size_bytes=%d: %s",
                                                 (source / name).string(), file.size_bytes(),
                                                 error ? error.message() : "the size differs"));
    }
    // The copy has the mode of the backup's file, which may be write-protected.
    fs::permissions(target / name, fs::perms::owner_read | fs::perms::owner_write,
                    fs::perm_options::add, error);
    if (error)
      return absl::InternalError(
          absl::StrCat("chmod ", (target / name).string(), ": ", error.message()));
    ASSIGN_OR_RETURN(const File copy, File::Open(target / name, O_RDONLY));
    RETURN_IF_ERROR(copy.Sync());
  }
  return SyncDirectory(target);
}

// Returns a voter that has synced every acknowledged entry.
Task<absl::StatusOr<BackupSource>> FindSyncedSource(const ClusterConfig& config, RpcClient& client,
                                                    std::string preferred_name) {
  const std::vector<pb::MemberStatus> voters = co_await ProbeVoters(config, client);
  CO_ASSIGN_OR_RETURN(BackupSource source, ChooseBackupSource(voters, preferred_name));
  const Address address = config.FindProcess(source.name)->address;
  const pb::Position& required = source.required_position;
  pb::SyncedIndexRequest request;
  *request.mutable_minimum() = MakeLogIndex(required.generation(), required.index());
  CO_RETURN_IF_ERROR((co_await client.Call<pb::LogIndex>(address, request)).status());
  co_return source;
}

}  // namespace

absl::StatusOr<BackupSource> ChooseBackupSource(const std::vector<pb::MemberStatus>& voters,
                                                const std::string& preferred_name) {
  // A replaced writer claims the role until its next append fails.
  const auto writer = std::ranges::max_element(
      voters, {}, [](const pb::MemberStatus& voter) { return GetTenure(voter.local_writer()); });
  const auto member_count = std::ranges::count_if(voters, [&](const pb::MemberStatus& voter) {
    return writer->has_local_writer() &&
           voter.member_generation() == writer->local_writer().generation();
  });
  if (member_count < kCommitQuorum) {
    return absl::UnavailableError(
        absl::StrCat("backup: no metadata writer with a quorum: reachable_voters=", voters.size()));
  }
  // One of any three members has synced each acknowledged entry.
  const auto latest = std::ranges::max_element(voters, IsBefore, &pb::MemberStatus::position);
  const bool is_preferred_member = std::ranges::any_of(voters, [&](const pb::MemberStatus& voter) {
    return voter.name() == preferred_name && !voter.is_disk_stalled() &&
           voter.member_generation() == writer->local_writer().generation() &&
           voter.position().generation() == voter.member_generation();
  });
  return BackupSource{.name = is_preferred_member ? preferred_name : writer->name(),
                      .cluster_id = writer->cluster_id(),
                      .required_position = latest->position()};
}

Task<absl::StatusOr<pb::BackupRecord>> CreateBackup(const ClusterConfig& config, RpcClient& client,
                                                    fs::path output_directory,
                                                    fs::path base_directory) {
  if (fs::exists(output_directory)) {
    co_return absl::AlreadyExistsError("backup directory exists: " + output_directory.string());
  }
  pb::BackupRecord base;
  if (!base_directory.empty()) {
    CO_RETURN_IF_ERROR(AddContext(ReadRecordFile(base_directory / kBackupRecordName, base),
                                  "the base is not a complete backup"));
  }
  const TimePoint deadline = Clock::now() + kSourceTimeout;
  absl::StatusOr<BackupSource> found;
  // Each voter has tables of its own, so the base's source is preferred.
  while (!(found = co_await FindSyncedSource(config, client, base.source_name())).ok()) {
    if (!IsRetryable(found.status()) || Clock::now() >= deadline) co_return found.status();
    co_await Sleep(kSourceRetryInterval);
  }
  const BackupSource& source = *found;
  const Address address = config.FindProcess(source.name)->address;
  // The metadata holds every object's name and user metadata.
  CO_RETURN_IF_ERROR(CreateDirectories(output_directory));
  if (chmod(output_directory.c_str(), S_IRWXU) != 0) {
    co_return MakeErrnoStatus("cannot chmod " + output_directory.string());
  }
  BlockingPool pool(kDownloadThreadCount);
  auto database = co_await FetchVerifiedCheckpoint(
      client, address, output_directory, {.is_compaction_enabled = false}, pool, base_directory);
  if (absl::IsDataLoss(database.status()) && !base_directory.empty()) {
    co_return AddContext(database.status(), "the base may be damaged; back up without it");
  }
  CO_RETURN_IF_ERROR(database.status());
  co_return co_await pool.Run(
      [&] { return FinishBackup(*std::move(database), source, base_directory); });
}

absl::StatusOr<pb::BackupRecord> RestoreBackup(const fs::path& backup_directory,
                                               const ClusterConfig& config,
                                               const ProcessConfig& process) {
  pb::BackupRecord backup;
  RETURN_IF_ERROR(AddContext(ReadRecordFile(backup_directory / kBackupRecordName, backup),
                             "not a complete backup"));
  RETURN_IF_ERROR(CheckFormatVersion(backup.format_version()));
  if (backup.position().index() == 0) {
    return absl::DataLossError("restore refused: no log entry in " + backup_directory.string());
  }
  ASSIGN_OR_RETURN(const auto locks, LockDataDirectory(process));
  const DataDirectory directory(process.data_directory, process.name);
  const fs::path marker_path = GetMarkerPath(config, process.name);
  ASSIGN_OR_RETURN(const std::string cluster_id, ReadMarker(marker_path));
  ASSIGN_OR_RETURN(pb::MemberRecord record, directory.Recover(cluster_id, marker_path));
  ASSIGN_OR_RETURN(
      const pb::BackupRecord current,
      VerifyDatabase(directory.GetDatabasePath(record), Database::OpenMode::kCreateIfMissing));
  if (current.position().index() != 0) {
    return absl::FailedPreconditionError(
        absl::StrFormat("restore refused: %s holds metadata up to %s; move it away first",
                        process.data_directory.string(), FormatPosition(current.position())));
  }

  const fs::path target = directory.MakeDatabasePath();
  RETURN_IF_ERROR(CopyFiles(backup, backup_directory, target));
  ASSIGN_OR_RETURN(const pb::BackupRecord restored,
                   VerifyDatabase(target, Database::OpenMode::kExisting));
  RETURN_IF_ERROR(CheckChain(backup.position(), restored.position()));
  RETURN_IF_ERROR(AddContext(CheckClusterId("the backup", restored.cluster_id(), cluster_id),
                             "restore refused by " + marker_path.string()));
  backup.set_cluster_id(restored.cluster_id());
  record.set_cluster_id(restored.cluster_id());
  record.set_database_directory(target.filename());
  record.set_has_joined(false);
  RETURN_IF_ERROR(directory.SaveRecord(record));
  return backup;
}

}  // namespace stripeline::metalog
