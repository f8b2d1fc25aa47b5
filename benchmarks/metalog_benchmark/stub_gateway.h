#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "client/meta_groups.h"
#include "gateway/storage/foreign_blocks.h"
#include "gateway/storage/group_committer.h"
#include "net/async.h"

namespace stripeline {

// Makes the metadata calls of a gateway's GETs and PUTs, through the gateway's own batching. It
// transfers no object bytes, so its blocks have no files. Used from one event loop.
class StubGateway {
 public:
  // `nodes` must be serving, and must outlive the gateway. Requests need the slot map of meta().
  StubGateway(const Executor& executor, const TlsContext& tls, const ClusterConfig& config,
              const std::vector<proto::NodeRecord>& nodes);

  // Returns DataLoss unless the stored object has the key, size and ETag of `expected`.
  Task<absl::Status> GetObject(const proto::ObjectRecord& expected);
  Task<absl::Status> PutObject(const proto::ObjectRecord& object);

  MetaGroups& meta() { return meta_; }

 private:
  // What a gateway has for each metadata group.
  struct Group {
    Group(const Executor& executor, MetaClient& client)
        : meta(client), committer(executor, client) {}

    MetaClient& meta;
    gateway::GroupCommitter committer;
    std::optional<proto::WrittenBlock> block;
    Semaphore block_mutex{1};
  };

  Task<ChangeResult> PutInGroup(Group& group, const proto::ObjectRecord& object);
  Task<absl::StatusOr<proto::WrittenBlock>> OpenBlock(MetaClient& meta);
  Task<absl::StatusOr<proto::CommitAppendsRequest>> AppendObject(Group& group,
                                                                 const proto::ObjectRecord& object);

  const std::vector<proto::NodeRecord>& nodes_;
  MetaGroups meta_;
  std::deque<Group> groups_;
  std::vector<gateway::LookupBatcher> lookups_{kMaxGroupCount};
  gateway::ForeignBlockCache foreign_block_cache_;
  gateway::ForeignBlockResolver foreign_blocks_;
};

}  // namespace stripeline
