#include "metalog/follower.h"

#include <spdlog/spdlog.h>

#include <iterator>
#include <utility>

#include "metalog/checkpoint_transfer.h"
#include "metalog/voter_calls.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kIdleInterval = 200ms;
constexpr Duration kCheckpointRetryDelay = 1s;
constexpr Duration kCaughtUpDuration = 2s;
constexpr Duration kNoQuorumTimeout = 2s;
// A source with a working etcd usually becomes the writer sooner.
constexpr Duration kBaseFetchDelay = 1s;

std::vector<std::string> TakeEntries(google::protobuf::RepeatedPtrField<std::string>& entries) {
  return {std::move_iterator(entries.begin()), std::move_iterator(entries.end())};
}

}  // namespace

Task<void> Follower::Run() {
  WriterTracker& tracker = environment_.tracker;
  while (true) {
    const ProcessConfig* writer = tracker.FindLiveWriter();
    const ProcessConfig* source = writer != nullptr ? writer : FindBaseSource();
    if (source == nullptr || source->name == environment_.self.name) {
      if (source != nullptr) is_replay_finished_.Set();
      co_await tracker.WaitForChange(kIdleInterval);
      continue;
    }
    const absl::Status status = co_await (writer != nullptr ? Fetch(*source) : FetchBase(*source));
    if (!status.ok()) {
      spdlog::debug("fetch from {} failed: {}", source->name, status.ToString());
      co_await tracker.WaitForChange(kRetryDelay);
    }
  }
}

void Follower::NoteJoined(const pb::Generation& generation) {
  joined_generation_ = generation;
  join_time_ = Clock::now();
}

bool Follower::IsWriterServing(uint64_t generation) const {
  return generation == writer_generation_ && no_quorum_since_ == TimePoint::max() &&
         Clock::now() - response_time_ < kWriterTimeout;
}

bool Follower::IsWriterStalled() const {
  return response_time_ - kNoQuorumTimeout > no_quorum_since_;
}

void Follower::RecordWriterState(const pb::FetchLogResponse& response) {
  const bool has_quorum = response.commit_index() != 0 && !response.lacks_quorum();
  if (has_quorum || writer_generation_ != response.writer().generation()) {
    no_quorum_since_ = TimePoint::max();
  }
  writer_generation_ = response.writer().generation();
  response_time_ = Clock::now();
  if (!has_quorum) no_quorum_since_ = std::min(no_quorum_since_, response_time_);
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
  RecordWriterState(response);
  const uint64_t generation = response.writer().generation();
  if (response.needs_checkpoint()) {
    // The writer has either trimmed the next entry or never had the replica's last one.
    co_return co_await CopyCheckpoint(
        writer, generation,
        request.position().index() >= response.commit_index() && request.position().index() != 0);
  }
  replica.NoteCommitted(MakeLogIndex(generation, response.commit_index()));

  if (!response.entries().empty()) {
    CO_RETURN_IF_ERROR(co_await ApplyEntries(writer, request.position(),
                                             TakeEntries(*response.mutable_entries()), generation,
                                             generation));
  }
  if (replica.position().generation() == generation &&
      replica.position().index() >= response.commit_index()) {
    caught_up_until_ = Clock::now() + kCaughtUpDuration;
    is_replay_finished_.Set();
  }
  co_return absl::OkStatus();
}

// Returns null unless the replica is a member that should fetch its generation's base.
const ProcessConfig* Follower::FindBaseSource() const {
  const Replica& replica = environment_.replica;
  const bool is_due = replica.member_generation() == joined_generation_.number() &&
                      IsBefore(replica.position(), joined_generation_.base()) &&
                      Clock::now() - join_time_ >= kBaseFetchDelay;
  return is_due ? environment_.config.FindProcess(joined_generation_.source()) : nullptr;
}

// The base ends in an earlier generation, so syncing it acknowledges and commits nothing.
Task<absl::Status> Follower::FetchBase(const ProcessConfig& source) {
  const uint64_t generation = joined_generation_.number();
  pb::FetchBaseRequest request;
  *request.mutable_position() = environment_.replica.position();
  *request.mutable_base() = joined_generation_.base();
  CO_ASSIGN_OR_RETURN(pb::FetchBaseResponse response,
                      co_await client_.Call<pb::FetchBaseResponse>(source.address, request,
                                                                   {.timeout = kFetchTimeout}));
  const pb::Position& base = request.base();
  if (response.entries().empty()) {
    co_return co_await CopyCheckpoint(source, base.generation(),
                                      request.position().index() >= base.index());
  }
  co_return co_await ApplyEntries(source, request.position(),
                                  TakeEntries(*response.mutable_entries()), generation,
                                  base.generation());
}

// Applies the `entries` that `source` has after the index of `position`, fenced by `generation`. If
// the logs diverge, copies a checkpoint that ends in `checkpoint_generation` instead.
Task<absl::Status> Follower::ApplyEntries(const ProcessConfig& source, pb::Position position,
                                          std::vector<std::string> entries, uint64_t generation,
                                          uint64_t checkpoint_generation) {
  Replica& replica = environment_.replica;
  const absl::Status applied =
      environment_.CheckReplicaStatus(co_await replica.Apply(generation, std::move(entries)));
  // The position also changes when this process takes over in the meantime.
  if (absl::IsFailedPrecondition(applied) && IsSamePosition(position, replica.position())) {
    co_return co_await CopyCheckpoint(source, checkpoint_generation, /*is_diverged=*/true);
  }
  co_return applied;
}

// Returns the voter with the fewest failed transfers, preferably the writer. Every log that ends in
// `generation` is a prefix of the writer's.
Task<const ProcessConfig*> Follower::ChooseCheckpointSource(const ProcessConfig& writer,
                                                            uint64_t generation) {
  const ProcessConfig* source = &writer;
  if (failure_counts_[writer.name] == 0) co_return source;
  const std::vector<pb::MemberStatus> voters =
      co_await ProbeVoters(environment_.config, checkpoint_client_);
  for (const pb::MemberStatus& voter : voters) {
    if (voter.position().generation() == generation &&
        IsBefore(environment_.replica.position(), voter.position()) &&
        failure_counts_[voter.name()] < failure_counts_[source->name]) {
      source = environment_.config.FindProcess(voter.name());
    }
  }
  co_return source;
}

Task<absl::Status> Follower::CopyCheckpoint(const ProcessConfig& writer, uint64_t generation,
                                            bool is_diverged) {
  Replica& replica = environment_.replica;
  is_downloading_ = true;
  is_replay_finished_.Reset();
  if (!is_pinning_logs_) SpawnNow(environment_.executor, PinLogsUntilCaughtUp());
  const ProcessConfig& source = *co_await ChooseCheckpointSource(writer, generation);
  spdlog::info("copying a checkpoint from {}: local_position={} is_diverged={}", source.name,
               FormatPosition(replica.position()), is_diverged);
  const std::filesystem::path path = replica.directory().MakeDatabasePath();
  auto database = co_await FetchVerifiedCheckpoint(checkpoint_client_, source.address, path,
                                                   replica.options(), environment_.pool);
  absl::Status status = database.status();
  if (status.ok()) {
    status = environment_.CheckReplicaStatus(
        co_await replica.InstallCheckpoint(generation, *std::move(database), is_diverged));
  } else {
    ++failure_counts_[source.name];
    co_await environment_.pool.Run([&] { RemoveRecursively(path).IgnoreError(); });
  }
  is_downloading_ = false;
  if (status.ok()) {
    failure_counts_.clear();
    environment_.metrics.checkpoints_installed.Increment();
    spdlog::info("installed a checkpoint at {}", FormatPosition(replica.position()));
  } else {
    spdlog::warn("checkpoint from {} failed: {}", source.name, status.ToString());
    co_await Sleep(kCheckpointRetryDelay);
  }
  co_return status;
}

Task<void> Follower::PinLogsUntilCaughtUp() {
  is_pinning_logs_ = true;
  while (!is_replay_finished_.is_set()) {
    pb::RetainLogRequest request;
    request.set_index(is_downloading_ ? 0 : environment_.replica.position().index());
    SendLogPins(request);
    co_await is_replay_finished_.WaitFor(kLogPinRenewalInterval);
  }
  SendLogPins({});
  is_pinning_logs_ = false;
}

void Follower::SendLogPins(const pb::RetainLogRequest& request) {
  static constexpr auto kSend = [](RpcClient& client, Address address,
                                   pb::RetainLogRequest pin) -> Task<void> {
    // The next renewal, or the pin's expiry, covers a failure.
    (co_await client.Call<pb::RetainLogResponse>(std::move(address), std::move(pin))).IgnoreError();
  };
  for (const ProcessConfig& meta : environment_.config.metas) {
    if (!meta.is_voter || meta.name == environment_.self.name) continue;
    // At once, so that it precedes the request for a checkpoint on the connection.
    SpawnNow(environment_.executor, kSend(checkpoint_client_, meta.address, request));
  }
}

Task<absl::StatusOr<pb::FetchBaseResponse>> ServeBase(Environment& environment,
                                                      pb::FetchBaseRequest request) {
  if (!IsSamePosition(environment.replica.position(), request.base())) {
    co_return absl::UnavailableError(
        absl::StrFormat("FetchBase: base=%s position=%s", FormatPosition(request.base()),
                        FormatPosition(environment.replica.position())));
  }
  const std::shared_ptr<Database> database = environment.replica.database();
  uint64_t index = request.position().index();
  std::vector<std::string> entries =
      co_await environment.pool.Run([&] { return database->ReadLog(index + 1, kFetchBytes); });
  pb::FetchBaseResponse response;
  for (std::string& entry : entries) {
    if (++index > request.base().index()) break;  // The log has grown during the read.
    response.add_entries(std::move(entry));
  }
  co_return response;
}

}  // namespace stripeline::metalog
