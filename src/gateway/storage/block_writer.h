#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "coding/fingerprint.h"
#include "gateway/storage/backend.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// Streams one new block to three nodes. A replica that fails is written again on another node, from
// memory if the block is a single slice and otherwise from a replica that succeeded, so a block is
// never buffered whole. See journal/write-path.md.
//
// Shared with its pending requests.
class BlockWriter : public std::enable_shared_from_this<BlockWriter> {
 public:
  BlockWriter(Backend& backend, const OpenedBlock& opened, uint64_t length);

  uint64_t GetRemainingBytes() const { return length_ - digester_.length(); }

  // Starts sending the next slice, which is kSliceBytes long unless it is the last one. Holds
  // `bytes` until the nodes have answered. Fails if no replica is left to recover from.
  absl::Status AppendSlice(const SharedBytes& bytes);

  // After the last slice: returns the block once three nodes have synced it.
  Task<absl::StatusOr<proto::WrittenBlock>> Finish();

 private:
  struct Replica {
    proto::CopyLocation location;
    absl::Status status;
    int pending_count = 0;
    std::optional<uint64_t> synced_incarnation;
    DiskIndex disk_index = 0;  // Once it is synced.
  };

  proto::WritePieceRequest MakeRequest(uint64_t offset, std::string_view bytes) const;
  void StartSend(Replica& replica, proto::WritePieceRequest request, SharedBytes bytes);
  Task<void> WaitForPendingAtMost(int pending_count);
  Task<absl::Status> WriteReplacement();
  Task<absl::Status> CopyFromSyncedReplicas(Replica& replica);
  proto::WrittenBlock DescribeBlock() const;
  absl::Status GetLastError() const;

  Backend& backend_;
  const WriteId write_id_;
  const BlockId block_id_ = BlockId::Generate();
  const uint64_t length_;
  const uint64_t placement_seed_;
  PieceDigester digester_;
  SharedBytes only_slice_;        // Set if the block is a single slice.
  std::deque<Replica> replicas_;  // Failed ones stay, so that their nodes are not chosen again.
  Condition answered_;
};

}  // namespace stripeline::gateway
