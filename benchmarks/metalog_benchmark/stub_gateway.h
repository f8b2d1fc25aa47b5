#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/meta_client.h"
#include "gateway/storage/group_committer.h"
#include "gateway/storage/lookup_batcher.h"
#include "net/async.h"

namespace stripeline {

// Makes the metadata calls of a gateway's GETs and PUTs, through the gateway's own batching. It
// transfers no object bytes, so its blocks have no files. Used from one event loop.
class StubGateway {
 public:
  // `nodes` must be serving, and must outlive the gateway.
  StubGateway(const Executor& executor, const TlsContext& tls, const ClusterConfig& config,
              const std::vector<proto::NodeRecord>& nodes)
      : nodes_(nodes), meta_(executor, tls, config), committer_(executor, meta_) {}

  // Returns DataLoss unless the stored object has the key, size and ETag of `expected`.
  Task<absl::Status> GetObject(const proto::ObjectRecord& expected);
  Task<absl::Status> PutObject(const proto::ObjectRecord& object);

  MetaClient& meta() { return meta_; }

 private:
  Task<absl::StatusOr<proto::WrittenBlock>> OpenBlock();
  Task<absl::StatusOr<proto::CommitAppendsRequest>> AppendObject(const proto::ObjectRecord& object);

  const std::vector<proto::NodeRecord>& nodes_;
  MetaClient meta_;
  gateway::LookupBatcher lookups_;
  gateway::GroupCommitter committer_;
  std::optional<proto::WrittenBlock> block_;
  Semaphore block_mutex_{1};
};

}  // namespace stripeline
