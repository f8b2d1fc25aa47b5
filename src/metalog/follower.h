#pragma once

#include <map>
#include <string>
#include <vector>

#include "metalog/environment.h"

namespace stripeline::metalog {

// Copies the writer's log into the replica, or a checkpoint where the log does not suffice. Voters
// and read replicas run the same loop; it idles while this process is the writer.
//
// In a generation without a writer, a member copies the base from the source instead. Only a holder
// of the base can take over, and the source may be unable to use etcd.
class Follower {
 public:
  // `client` is the tracker's. Checkpoints use connections of their own, which survive a change of
  // writer.
  Follower(Environment& environment, RpcClient& client, const TlsContext& tls)
      : environment_(environment), client_(client), checkpoint_client_(environment.executor, tls) {}

  // Never returns.
  Task<void> Run();

  // Records that the replica has just become a member of `generation`.
  void NoteJoined(const pb::Generation& generation);

  // True if the replica recently held everything that the writer had acknowledged.
  bool IsCaughtUp() const { return Clock::now() < caught_up_until_; }
  bool is_downloading() const { return is_downloading_; }
  // True if the writer of `generation` has just reported a commit quorum.
  bool IsWriterServing(uint64_t generation) const;
  // True if the writers of one generation have reported none for seconds.
  bool IsWriterStalled() const;

 private:
  void RecordWriterState(const pb::FetchLogResponse& response);
  Task<absl::Status> Fetch(const ProcessConfig& writer);
  const ProcessConfig* FindBaseSource() const;
  Task<absl::Status> FetchBase(const ProcessConfig& source);
  Task<absl::Status> ApplyEntries(const ProcessConfig& source, pb::Position position,
                                  std::vector<std::string> entries, uint64_t generation,
                                  uint64_t checkpoint_generation);
  Task<const ProcessConfig*> ChooseCheckpointSource(const ProcessConfig& writer,
                                                    uint64_t generation);
  Task<absl::Status> CopyCheckpoint(const ProcessConfig& writer, uint64_t generation,
                                    bool is_diverged);
  // Keeps every voter from trimming the entries that follow the checkpoint, until the replica has
  // replayed them. Any voter may be the writer by then.
  Task<void> PinLogsUntilCaughtUp();
  void SendLogPins(const pb::RetainLogRequest& request);

  Environment& environment_;
  RpcClient& client_;
  RpcClient checkpoint_client_;
  TimePoint caught_up_until_;
  pb::Generation joined_generation_;
  TimePoint join_time_;
  // These describe the responses of the writers of `writer_generation_`.
  uint64_t writer_generation_ = 0;
  TimePoint response_time_;
  TimePoint no_quorum_since_ = TimePoint::max();
  bool is_downloading_ = false;
  bool is_pinning_logs_ = false;
  Event is_replay_finished_;
  std::map<std::string, int> failure_counts_;  // By source, since the last installed checkpoint.
};

// Handles a FetchBaseRequest. The hash in `request.base` also identifies the cluster.
Task<absl::StatusOr<pb::FetchBaseResponse>> ServeBase(Environment& environment,
                                                      pb::FetchBaseRequest request);

}  // namespace stripeline::metalog
