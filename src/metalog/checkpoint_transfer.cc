#include "metalog/checkpoint_transfer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "config/files.h"
#include "store/file.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = 4 * kMiB;
// Covers a table's properties, which name the random session ID of the process that wrote it.
constexpr uint64_t kTableTailBytes = 16 * kKiB;
constexpr int kConcurrentFileCount = 4;
constexpr size_t kMaxCheckpointCount = 16;
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kCreateTimeout = 60s;
constexpr Duration kChunkTimeout = 20s;

absl::Status CheckFileName(const std::string& name) {
  if (!name.empty() && !name.starts_with('.') && name.find('/') == std::string::npos) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("invalid checkpoint file name: " + name);
}

absl::StatusOr<std::string> ReadChunk(const fs::path& path, uint64_t offset, uint64_t length) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  std::string bytes(length, '\0');
  RETURN_IF_ERROR(file.ReadAt(offset, bytes));
  return bytes;
}

absl::Status WriteChunk(const fs::path& path, uint64_t offset, std::string_view bytes) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT | O_DSYNC));
  return file.WriteAt(offset, bytes);
}

absl::StatusOr<pb::Checkpoint> CreateAndList(const Database& database, const pb::Position& position,
                                             const fs::path& directory) {
  RETURN_IF_ERROR(database.CreateCheckpoint(directory));
  RETURN_IF_ERROR(Database::CheckCheckpoint(directory, position));
  pb::Checkpoint checkpoint;
  checkpoint.set_id(directory.filename());
  checkpoint.set_format_version(kFormatVersion);
  ASSIGN_OR_RETURN(*checkpoint.mutable_files(), ListFiles(directory));
  return checkpoint;
}

// The state that the concurrent workers of one download share.
struct Download {
  Task<absl::StatusOr<ByteBuffer>> FetchChunk(const pb::CheckpointFile& file, uint64_t offset) {
    pb::ReadCheckpointRequest request;
    request.set_id(checkpoint.id());
    request.set_file_name(file.name());
    request.set_offset(offset);
    request.set_length(std::min(kChunkBytes, file.size_bytes() - offset));
    ByteBuffer bytes;
    CO_RETURN_IF_ERROR(
        (co_await client.Call<pb::ReadCheckpointResponse>(
             address, request, {.timeout = kChunkTimeout, .response_buffer = &bytes}))
            .status());
    if (bytes.size() == request.length()) co_return bytes;
    co_return absl::DataLossError(
        absl::StrFormat("short checkpoint read: file=%s offset=%d expected=%d actual=%d",
                        file.name(), offset, request.length(), bytes.size()));
  }

  // Returns whether the base has the same table. File names repeat among databases.
  Task<absl::StatusOr<bool>> LinkTable(const pb::CheckpointFile& file) {
    const fs::path base_path = base_directory / file.name();
    std::error_code error;
    if (base_directory.empty() || base_path.extension() != ".sst" ||
        fs::file_size(base_path, error) != file.size_bytes()) {
      co_return false;
    }
    const uint64_t offset = file.size_bytes() - std::min(kTableTailBytes, file.size_bytes());
    CO_ASSIGN_OR_RETURN(const ByteBuffer tail, co_await FetchChunk(file, offset));
    co_return co_await pool.Run([&]() -> absl::StatusOr<bool> {
      ASSIGN_OR_RETURN(const std::string base_tail, ReadChunk(base_path, offset, tail.size()));
      if (base_tail != tail.view()) return false;
      if (link(base_path.c_str(), (directory / file.name()).c_str()) == 0) return true;
      return MakeErrnoStatus("cannot create a hard link to " + base_path.string());
    });
  }

  Task<absl::Status> CopyFile(const pb::CheckpointFile& file) {
    CO_RETURN_IF_ERROR(CheckFileName(file.name()));
    CO_ASSIGN_OR_RETURN(const bool is_linked, co_await LinkTable(file));
    if (is_linked) co_return absl::OkStatus();
    uint64_t offset = 0;
    do {
      CO_ASSIGN_OR_RETURN(const ByteBuffer bytes, co_await FetchChunk(file, offset));
      CO_RETURN_IF_ERROR(
          co_await pool.Run([&] { return WriteChunk(directory / file.name(), offset, bytes); }));
      offset += bytes.size();
    } while (offset < file.size_bytes());
    co_return absl::OkStatus();
  }

  Task<void> CopyRemainingFiles() {
    while (status.ok() && next_file_index < checkpoint.files_size()) {
      status.Update(co_await CopyFile(checkpoint.files(next_file_index++)));
    }
  }

  RpcClient& client;
  BlockingPool& pool;
  Address address;
  fs::path directory;
  fs::path base_directory;
  pb::Checkpoint checkpoint;
  int next_file_index = 0;
  absl::Status status;
};

Task<absl::Status> DownloadCheckpoint(RpcClient& client, Address address, fs::path directory,
                                      fs::path base_directory, BlockingPool& pool) {
  CO_RETURN_IF_ERROR(CreateDirectories(directory));
  Download download{.client = client,
                    .pool = pool,
                    .address = address,
                    .directory = directory,
                    .base_directory = std::move(base_directory)};
  CO_ASSIGN_OR_RETURN(download.checkpoint,
                      co_await client.Call<pb::Checkpoint>(address, pb::CreateCheckpointRequest(),
                                                           {.timeout = kCreateTimeout}));
  download.status = CheckFormatVersion(download.checkpoint.format_version());
  std::vector<Task<void>> workers;
  workers.reserve(kConcurrentFileCount);
  for (int index = 0; index < kConcurrentFileCount; ++index) {
    workers.push_back(download.CopyRemainingFiles());
  }
  co_await WhenAll(std::move(workers));

  pb::ReleaseCheckpointRequest release;
  release.set_id(download.checkpoint.id());
  // An unreleased checkpoint expires.
  (co_await client.Call<pb::ReleaseCheckpointResponse>(address, release)).IgnoreError();
  CO_RETURN_IF_ERROR(download.status);
  co_return co_await pool.Run([&] { return SyncDirectory(directory); });
}

}  // namespace

absl::StatusOr<google::protobuf::RepeatedPtrField<pb::CheckpointFile>> ListFiles(
    const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListDirectory(directory));
  google::protobuf::RepeatedPtrField<pb::CheckpointFile> files;
  for (const fs::path& path : paths) {
    pb::CheckpointFile* file = files.Add();
    file->set_name(path.filename());
    file->set_size_bytes(fs::file_size(path));
  }
  return files;
}

CheckpointServer::CheckpointServer(Environment& environment, RpcServer& server,
                                   std::function<void(const std::string&)> note_activity)
    : environment_(environment),
      replica_(environment.replica),
      pool_(environment.pool),
      note_activity_(std::move(note_activity)) {
  server.Register<pb::CreateCheckpointRequest>(
      [this](const pb::CreateCheckpointRequest& /*request*/, ServerCall& call) {
        return Create(call.peer->name);
      });
  server.Register<pb::ReadCheckpointRequest>(
      [this](pb::ReadCheckpointRequest request, ServerCall& call) {
        return Read(std::move(request), call);
      });
  server.Register<pb::ReleaseCheckpointRequest>(
      [this](const pb::ReleaseCheckpointRequest& request) { return Release(request.id()); });
  server.Register<pb::VerifyDatabaseRequest>(
      [this](pb::VerifyDatabaseRequest /*request*/)
          -> Task<absl::StatusOr<pb::VerifyDatabaseResponse>> {
        Spawn(environment_.executor, VerifyDatabase());
        co_return pb::VerifyDatabaseResponse();
      });
}

Task<absl::StatusOr<pb::Checkpoint>> CheckpointServer::Create(std::string caller_name) {
  if (expiry_times_.size() >= kMaxCheckpointCount) {
    co_return absl::UnavailableError(
        absl::StrCat("too many checkpoint transfers: max_count=", kMaxCheckpointCount));
  }
  note_activity_(caller_name);
  const std::string id = RawId::Generate().ToHex();
  expiry_times_[id] = Clock::now() + kCreateTimeout + kIdleTimeout;
  const fs::path directory = replica_.directory().GetCheckpointsPath() / id;
  const std::shared_ptr<Database> database = replica_.database();
  const pb::Position position = replica_.position();
  auto checkpoint =
      co_await pool_.Run([&] { return CreateAndList(*database, position, directory); });
  co_await environment_.FailIfDamaged(database, checkpoint.status());
  co_return checkpoint;
}

Task<void> CheckpointServer::VerifyDatabase() {
  if (std::exchange(is_verifying_, true)) co_return;
  const std::shared_ptr<Database> database = replica_.database();
  const absl::Status status = co_await pool_.Run([&] { return database->VerifyChecksums(); });
  spdlog::warn("verified the tables after a rejected checkpoint: result={}", status.ToString());
  co_await environment_.FailIfDamaged(database, status);
  is_verifying_ = false;
}

Task<absl::StatusOr<pb::ReadCheckpointResponse>> CheckpointServer::Read(
    pb::ReadCheckpointRequest request, ServerCall& call) {
  const auto expiry = expiry_times_.find(request.id());
  if (expiry == expiry_times_.end()) {
    co_return absl::NotFoundError("unknown checkpoint: id=" + request.id());
  }
  expiry->second = Clock::now() + kIdleTimeout;
  note_activity_(call.peer->name);
  CO_RETURN_IF_ERROR(CheckFileName(request.file_name()));
  const fs::path path =
      replica_.directory().GetCheckpointsPath() / request.id() / request.file_name();
  CO_ASSIGN_OR_RETURN(call.response_payload, co_await pool_.Run([&] {
    return ReadChunk(path, request.offset(), std::min(request.length(), kChunkBytes));
  }));
  co_return pb::ReadCheckpointResponse();
}

Task<absl::StatusOr<pb::ReleaseCheckpointResponse>> CheckpointServer::Release(std::string id) {
  if (expiry_times_.erase(id) != 0) {
    const fs::path directory = replica_.directory().GetCheckpointsPath() / id;
    CO_RETURN_IF_ERROR(co_await pool_.Run([&] { return RemoveRecursively(directory); }));
  }
  co_return pb::ReleaseCheckpointResponse();
}

Task<void> CheckpointServer::RemoveExpired() {
  const auto expired = std::ranges::find_if(
      expiry_times_, [](const auto& expiry) { return expiry.second < Clock::now(); });
  // The next start deletes what remains.
  if (expired != expiry_times_.end()) (co_await Release(expired->first)).IgnoreError();
}

Task<absl::StatusOr<std::shared_ptr<Database>>> FetchVerifiedCheckpoint(
    RpcClient& client, Address address, fs::path directory, MetalogOptions options,
    BlockingPool& pool, fs::path base_directory) {
  CO_RETURN_IF_ERROR(
      co_await DownloadCheckpoint(client, address, directory, std::move(base_directory), pool));
  auto database = co_await pool.Run([&]() -> absl::StatusOr<std::shared_ptr<Database>> {
    ASSIGN_OR_RETURN(auto opened,
                     Database::Open(directory, options, Database::OpenMode::kExisting));
    RETURN_IF_ERROR(opened->VerifyChecksums());
    return opened;
  });
  if (absl::IsDataLoss(database.status())) {
    (co_await client.Call<pb::VerifyDatabaseResponse>(address, pb::VerifyDatabaseRequest()))
        .IgnoreError();
  }
  co_return database;
}

}  // namespace stripeline::metalog
