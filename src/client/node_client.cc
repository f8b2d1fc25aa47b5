#include "client/node_client.h"

#include <algorithm>
#include <utility>

#include "coding/checksum.h"
#include "coding/range_checksum.h"
#include "proto/node.pb.h"

namespace stripeline {

Task<absl::StatusOr<PieceBytes>> ReadPieceRange(RpcClient& client, Address node, PieceRange range,
                                                CallOptions options) {
  proto::ReadPieceRequest request;
  request.set_copy_id(range.copy_id.ToBytes());
  request.set_offset(range.offset);
  request.set_length(range.length);
  request.set_disk_index(range.disk_index);
  request.set_block_id(range.block_id.ToBytes());
  request.set_max_wait_us(std::min<int64_t>(range.max_wait / 1us, UINT32_MAX));
  ByteBuffer bytes;
  options.response_buffer = &bytes;
  CO_ASSIGN_OR_RETURN(auto response, co_await client.Call<proto::ReadPieceResponse>(
                                         std::move(node), request, std::move(options)));
  if (response.busy_us() > 0) co_return PieceBytes{.disk_time = response.busy_us() * 1us};
  if (bytes.size() != range.length) {
    co_return absl::DataLossError(absl::StrFormat(
        "ReadPieceRange: the piece ends before the range: copy_id=%s offset=%d length=%d",
        range.copy_id.ToHex(), range.offset, range.length));
  }
  CO_RETURN_IF_ERROR(
      VerifyTrimmedChunks(range.block_id, range.offset, bytes, response.chunk_checksums()));
  co_return PieceBytes{.bytes = std::move(bytes), .disk_time = response.disk_us() * 1us};
}

Task<absl::Status> WriteWholePiece(RpcClient& client, Address node, CopyId copy_id,
                                   BlockId block_id, std::string_view contents,
                                   CallOptions options) {
  proto::WritePieceRequest request;
  request.set_copy_id(copy_id.ToBytes());
  request.set_block_id(block_id.ToBytes());
  request.set_length(contents.size());
  for (uint64_t offset = 0; offset == 0 || offset < contents.size(); offset += kMaxPiecePartBytes) {
    const std::string_view part = contents.substr(offset, kMaxPiecePartBytes);
    request.set_offset(offset);
    request.set_chunk_checksums(ComputeChunkChecksums(block_id, offset, part));
    options.payload = std::string(part);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await client.Call<proto::WritePieceResponse>(node, request, options));
    if (response.durable()) co_return absl::OkStatus();
  }
  co_return absl::AbortedError(
      absl::StrFormat("WriteWholePiece: the node dropped earlier parts: node=%s copy_id=%s",
                      node.ToString(), copy_id.ToHex()));
}

}  // namespace stripeline
