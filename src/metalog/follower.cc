#include "metalog/follower.h"

#include <spdlog/spdlog.h>

#include <iterator>
#include <utility>

#include "metalog/checkpoint_transfer.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kIdleInterval = 200ms;
constexpr Duration kCheckpointRetryDelay = 1s;
constexpr Duration kCaughtUpDuration = 2s;

}  // namespace

Task<void> Follower::Run() {
  WriterTracker& tracker = environment_.tracker;
  while (true) {
    const ProcessConfig* writer = tracker.FindLiveWriter();
    if (writer == nullptr || writer->name == environment_.self.name) {
      co_await tracker.WaitForChange(kIdleInterval);
    } else if (const absl::Status status = co_await Fetch(*writer); !status.ok()) {
      spdlog::debug("fetch from {} failed: {}", writer->name, status.ToString());
      co_await tracker.WaitForChange(kRetryDelay);
    }
  }
}

Task<absl::Status> Follower::Fetch(const ProcessConfig& writer) {
  Replica& replica = environment_.replica;
  pb::FetchLogRequest request;
  request.set_name(environment_.self.name);
  request.set_cluster_id(replica.cluster_id());
  request.set_member_generation(replica.member_generation());
  *request.mutable_position() = replica.position();
  CO_ASSIGN_OR_RETURN(pb::FetchLogResponse response,
                      co_await client_.Call<pb::FetchLogResponse>(writer.address, request,
                                                                  {.timeout = kFetchTimeout}));
  environment_.tracker.NoteAlive(response.writer());
  const uint64_t generation = response.writer().generation();
  if (response.needs_checkpoint()) {
    // The writer has either trimmed the next entry or never had the replica's last one.
    co_return co_await CopyCheckpoint(
        writer, generation,
        request.position().index() >= response.commit_index() && request.position().index() != 0);
  }
  replica.NoteCommitted(MakeLogIndex(generation, response.commit_index()));

  if (!response.entries().empty()) {
    auto& entries = *response.mutable_entries();
    const absl::Status applied = environment_.CheckReplicaStatus(co_await replica.Apply(
        generation, {std::move_iterator(entries.begin()), std::move_iterator(entries.end())}));
    // The position also changes when this process takes over in the meantime.
    if (absl::IsFailedPrecondition(applied) &&
        IsSamePosition(request.position(), replica.position())) {
      co_return co_await CopyCheckpoint(writer, generation, /*is_diverged=*/true);
    }
    CO_RETURN_IF_ERROR(applied);
  }
  if (replica.position().generation() == generation &&
      replica.position().index() >= response.commit_index()) {
    caught_up_until_ = Clock::now() + kCaughtUpDuration;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Follower::CopyCheckpoint(const ProcessConfig& writer, uint64_t generation,
                                            bool is_diverged) {
  Replica& replica = environment_.replica;
  spdlog::info("copying a checkpoint from {}: local_position={} is_diverged={}", writer.name,
               FormatPosition(replica.position()), is_diverged);
  const std::filesystem::path path = replica.directory().MakeDatabasePath();
  is_downloading_ = true;
  absl::Status status =
      co_await DownloadCheckpoint(checkpoint_client_, writer.address, path, environment_.pool);
  if (status.ok()) {
    status = environment_.CheckReplicaStatus(
        co_await replica.InstallCheckpoint(generation, path, is_diverged));
  } else {
    co_await environment_.pool.Run([&] { RemoveRecursively(path).IgnoreError(); });
  }
  is_downloading_ = false;
  if (status.ok()) {
    environment_.metrics.checkpoints_installed.Increment();
    spdlog::info("installed a checkpoint at {}", FormatPosition(replica.position()));
  } else {
    spdlog::warn("checkpoint from {} failed: {}", writer.name, status.ToString());
    co_await Sleep(kCheckpointRetryDelay);
  }
  co_return status;
}

}  // namespace stripeline::metalog
