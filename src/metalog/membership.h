#pragma once

#include <memory>

#include "metalog/environment.h"
#include "metalog/etcd_log.h"
#include "metalog/etcd_process.h"
#include "metalog/writer.h"

namespace stripeline::metalog {

// This process's part in one generation: its etcd member, and the writer election.
//
// The election needs no lease. When the writer falls silent, members watch the log head and take
// over with a compare-and-swap once it has stopped changing. A mistaken takeover only costs time.
class Membership : public std::enable_shared_from_this<Membership> {
 public:
  Membership(Environment& environment, RpcClient& client, pb::Generation generation)
      : environment_(environment), client_(client), generation_(std::move(generation)) {}

  // Starts `etcd` as a member of the generation, and the election, which runs until Stop.
  Task<absl::Status> Start(EtcdProcess& etcd, Duration timeout);

  // Stops the writer before it returns.
  void Stop();

  const pb::Generation& generation() const { return generation_; }
  // Null unless this member is the writer or is taking over.
  const std::shared_ptr<Writer>& writer() const { return writer_; }
  // When the log head last changed, or the generation started.
  TimePoint GetLastProgressTime() const;
  // When the local etcd member was last known to work, even without its peers.
  TimePoint etcd_response_time() const { return etcd_response_time_; }
  // False while etcd_response_time() is that of the start.
  bool has_etcd_responded() const { return has_etcd_responded_; }

 private:
  Task<void> RunElection();
  Duration GetTakeoverDelay(const EtcdLog::Tail& tail) const;
  Task<absl::Status> TakeOver(int64_t observed_revision);
  Task<absl::Status> CheckThreeMembersJoined();
  Task<absl::Status> ApplyTail(EtcdLog::Tail& tail);

  Environment& environment_;
  RpcClient& client_;
  pb::Generation generation_;
  std::shared_ptr<EtcdLog> log_;
  std::shared_ptr<Writer> writer_;
  TimePoint last_progress_ = Clock::now();
  TimePoint stall_penalty_until_;
  TimePoint etcd_response_time_;
  bool has_etcd_responded_ = false;
  bool is_stopped_ = false;
};

}  // namespace stripeline::metalog
