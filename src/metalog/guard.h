#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metalog/environment.h"
#include "metalog/follower.h"
#include "metalog/membership.h"
#include "metalog/recovery_quorum.h"
#include "metalog/rejoin_throttle.h"

namespace stripeline::metalog {

// Keeps old and empty disks from deciding anything.
//
// A generation is one etcd cluster, made of the processes that promised it. A restarted process
// belongs to none: it follows the writer without voting, and once it has caught up it asks the
// writer for a new generation that includes it. With no writer that can commit, the voters propose
// one as soon as CheckRecoveryQuorum allows. A read replica only uses the guard to find the writer.
class Guard {
 public:
  Guard(Environment& environment, Follower& follower, const TlsContext& tls, RpcServer& server);

  // Never returns.
  Task<void> Run();

  // Null unless this process belongs to a generation.
  const std::shared_ptr<Membership>& membership() const { return membership_; }
  // Null unless this process is the writer or is taking over.
  std::shared_ptr<Writer> GetLocalWriter() const;

 private:
  pb::MemberStatus GetStatus() const;
  bool IsActive() const;
  bool IsGenerationServing() const;
  bool RequestsGeneration() const;
  bool ShouldRetryProposal() const;
  void Leave();

  void SuperviseMembership();
  void SuperviseWriter();
  Task<void> DetectReplacement();
  Task<void> ProbeAndPropose();
  Task<void> RequestRejoin(std::string writer_name, std::vector<pb::MemberStatus> voters);
  void ExtendRejoinBackoff();
  void DelayRejoinAfterStartFailure();
  void LogThrottledWarning(const absl::Status& status);
  absl::Status CheckOwnCluster(const std::vector<pb::MemberStatus>& voters) const;
  void FindWriter(const std::vector<pb::MemberStatus>& voters);
  bool ShouldDefer(const std::vector<pb::MemberStatus>& voters);
  RecoveryMode GetRecoveryMode(const std::vector<pb::MemberStatus>& voters);
  Task<absl::StatusOr<pb::Generation>> Propose(std::vector<pb::MemberStatus> voters,
                                               RecoveryMode mode);

  Task<absl::StatusOr<pb::DrainWriterResponse>> HandleDrain(std::string proposer_name);
  Task<absl::StatusOr<pb::MemberStatus>> HandlePromise(pb::PromiseRequest request);
  Task<absl::StatusOr<pb::StartGenerationResponse>> HandleStart(pb::StartGenerationRequest request);
  Task<absl::StatusOr<pb::Generation>> HandleForceRecovery();
  Task<absl::StatusOr<pb::Generation>> HandleRejoin(pb::RejoinRequest request);

  Environment& environment_;
  Follower& follower_;
  RpcClient client_;
  std::string incarnation_;
  std::string voter_set_;
  EtcdProcess etcd_;
  std::shared_ptr<Membership> membership_;
  Semaphore mutex_{1};  // Serializes changes of membership.
  Semaphore rejoin_mutex_{1};
  RejoinThrottle rejoin_throttle_;
  TimePoint start_time_ = Clock::now();

  uint64_t failed_generation_ = 0;   // The last proposal that found no quorum of promises.
  int start_failure_count_ = 0;      // Consecutive ones, with no rejoin request between them.
  bool awaits_first_entry_ = false;  // Of the last generation that it joined.
  // Multiplies the timeouts of a start. It doubles with each generation that gets no entry.
  int timeout_factor_ = 1;
  // Doubles with each proposal that fails by this timeout, until there is a writer.
  Duration promise_timeout_;
  size_t unreachable_refusal_count_ = 0;  // Consecutive NotFound responses to rejoin requests.
  TimePoint next_rejoin_time_;
  Duration rejoin_backoff_;
  TimePoint deferring_since_ = TimePoint::max();
  TimePoint one_absent_since_ = TimePoint::max();
  TimePoint next_replacement_probe_time_;
  TimePoint next_warning_time_;
};

}  // namespace stripeline::metalog
