#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metalog/log_entry.h"
#include "net/async.h"

namespace stripeline::metalog {

// The log of one generation in its etcd cluster, reached through the local member over gRPC.
//
// etcd holds a head key and the entries that are not acknowledged yet. Keys start with the
// generation, so a late request cannot touch the next cluster on the same port. Reads are
// linearizable. Used from one event loop; calls block threads of `pool`.
class EtcdLog {
 public:
  struct Tail {
    pb::Head head;
    int64_t revision = 0;  // Of the head; zero if nothing was appended yet.
    std::vector<std::string> entries;
  };

  struct Update {
    int64_t expected_revision = 0;
    pb::Head head;
    const std::string* entry = nullptr;  // At the head's position. Null only confirms the head.
    uint64_t commit_index = 0;           // Entries up to it are deleted.
    // Entries before it are known to be deleted. etcd visits each deleted key of a range until its
    // next compaction.
    uint64_t trimmed_index = 0;
  };

  static absl::StatusOr<std::unique_ptr<EtcdLog>> Connect(const ClusterConfig& config,
                                                          const ProcessConfig& self,
                                                          const std::string& ip_address,
                                                          uint64_t generation, BlockingPool& pool);
  ~EtcdLog();

  // Returns a Tail without entries.
  Task<absl::StatusOr<Tail>> ReadHead();
  Task<absl::StatusOr<Tail>> ReadTail();

  // Applies `update` if the head is still at the expected revision and returns its new revision.
  // Returns Aborted if another writer changed the head. After any other error the outcome is
  // unknown; repeating the call resolves it.
  Task<absl::StatusOr<int64_t>> Append(const Update& update);

  // Discards etcd's history before `revision`.
  Task<absl::Status> Compact(int64_t revision);

  // Returns OK if the local etcd member answers, with or without its peers.
  Task<absl::Status> PingMember();

 private:
  struct Channel;

  EtcdLog(std::unique_ptr<Channel> channel, uint64_t generation, BlockingPool& pool);

  Task<absl::StatusOr<Tail>> ReadRange(std::string range_end, Duration timeout);
  std::string MakeHeadKey() const { return prefix_ + "head"; }
  std::string MakeEntryKey(uint64_t index) const { return prefix_ + "log/" + EncodeIndex(index); }

  std::unique_ptr<Channel> channel_;
  std::string prefix_;
  BlockingPool& pool_;
};

}  // namespace stripeline::metalog
