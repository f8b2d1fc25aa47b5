#pragma once

// Customer I/O on storage nodes. The other requests of proto/node.proto need no wrapper: send them
// with RpcClient::Call to the node's address plus the port offset of their traffic class.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "base/status.h"
#include "coding/piece_limits.h"
#include "net/rpc.h"
#include "net/task.h"

namespace stripeline {

// A range of a copy. It must lie within the piece.
struct PieceRange {
  CopyId copy_id;
  BlockId block_id;
  uint64_t offset = 0;
  uint64_t length = 0;  // At most kMaxPieceReadBytes.
  DiskIndex disk_index = 0;
  // If positive, the node declines the read if its disk expects to be busy for longer.
  Duration max_wait{};
};

struct PieceBytes {
  std::optional<ByteBuffer> bytes;  // Absent if the read was declined.
  Duration disk_time{};             // What the read took on its disk, or would have had to wait.
};

// Returns exactly the requested bytes, verified against their write-time checksums. NotFound if the
// copy is absent, DataLoss if it is corrupt or too short.
Task<absl::StatusOr<PieceBytes>> ReadPieceRange(RpcClient& client, Address node, PieceRange range,
                                                CallOptions options = {});

// Stores `contents` as a new copy. Returns OK only once the node has synced it. For a piece that is
// not in memory at once, send WritePieceRequest parts directly.
Task<absl::Status> WriteWholePiece(RpcClient& client, Address node, CopyId copy_id,
                                   BlockId block_id, std::string_view contents,
                                   CallOptions options = {});

}  // namespace stripeline
