#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string_view>

#include "net/rpc.h"
#include "node/node_context.h"
#include "proto/node.pb.h"
#include "store/piece_appender.h"

namespace stripeline {

// Serves AppendPieceRequest and knows which copies are open. Used from the customer loop.
class AppendService {
 public:
  explicit AppendService(NodeContext& context) : context_(context) {}

  Task<absl::StatusOr<proto::AppendPieceResponse>> AppendPiece(proto::AppendPieceRequest request,
                                                               ServerCall& call);

  // These free the copies' descriptors and end their appends.
  void CloseCopies(std::span<const CopyId> copy_ids);
  void CloseIdleCopies(TimePoint now);

 private:
  struct OpenCopy {
    IndexedDisk disk;
    // Used only in jobs, by the holder of `turn`. Null before the first append.
    std::shared_ptr<std::unique_ptr<PieceAppender>> appender;
    Semaphore turn{1};
    absl::Status status;  // Of the last append.
    TimePoint last_append_time;
  };

  absl::StatusOr<std::shared_ptr<OpenCopy>> FindOrOpenCopy(CopyId copy_id, uint64_t offset,
                                                           uint64_t expected_length);
  // Closes the least recently used copies. Their gateways continue in new blocks.
  void EvictOldestCopies();

  NodeContext& context_;
  absl::flat_hash_map<CopyId, std::shared_ptr<OpenCopy>> open_copies_;
};

}  // namespace stripeline
