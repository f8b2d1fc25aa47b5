#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "metalog/environment.h"
#include "net/rpc.h"

namespace stripeline::metalog {

// Returns the names and sizes of the files in `directory`. Blocks.
absl::StatusOr<google::protobuf::RepeatedPtrField<pb::CheckpointFile>> ListFiles(
    const std::filesystem::path& directory);

// Serves checkpoints of the replica to lagging replicas and to backups. A checkpoint consists of
// hard links and is deleted when released or no longer read. Damage that a checkpoint reveals stops
// the replica.
class CheckpointServer {
 public:
  // `note_activity` runs for each request, with the name of the caller.
  CheckpointServer(Environment& environment, RpcServer& server,
                   std::function<void(const std::string&)> note_activity);

  // Deletes the checkpoints whose client has gone.
  Task<void> RemoveExpired();

 private:
  Task<absl::StatusOr<pb::Checkpoint>> Create(std::string caller_name);
  Task<absl::StatusOr<pb::ReadCheckpointResponse>> Read(pb::ReadCheckpointRequest request,
                                                        ServerCall& call);
  Task<absl::StatusOr<pb::ReleaseCheckpointResponse>> Release(std::string id);
  Task<void> VerifyDatabase();

  Environment& environment_;
  Replica& replica_;
  BlockingPool& pool_;
  std::function<void(const std::string&)> note_activity_;
  std::map<std::string, TimePoint> expiry_times_;
  bool is_verifying_ = false;
};

// Copies a new checkpoint of the replica at `address` into `directory`, which it creates. Returns
// it once its files are synced and verified. If they are unusable, asks that replica to verify its
// own. The transfer holds at most 16 MiB in memory. Tables that `base_directory` has too are hard
// links to those.
Task<absl::StatusOr<std::shared_ptr<Database>>> FetchVerifiedCheckpoint(
    RpcClient& client, Address address, std::filesystem::path directory, MetalogOptions options,
    BlockingPool& pool, std::filesystem::path base_directory = {});

}  // namespace stripeline::metalog
