#include "gateway/storage/extent_reader.h"

#include <utility>

namespace stripeline::gateway {
namespace {

Task<absl::StatusOr<ByteBuffer>> ReadExtentSlice(Backend& backend,
                                                 std::shared_ptr<const ExtentBlock> block,
                                                 uint64_t offset, uint64_t length,
                                                 InFlightLimiter::Permit permit) {
  while (const auto stored_offset = block->origin_map.FindStoredOffset(offset, length)) {
    auto bytes = co_await ReadSlice(backend, block->location, *stored_offset, length,
                                    std::exchange(permit, nullptr));
    if (!absl::IsNotFound(bytes.status()) || block->location->is_speculative) co_return bytes;
    proto::LookupBlocksRequest request;
    request.add_block_ids(block->original_id);
    request.set_follow_forwarding(true);
    CO_ASSIGN_OR_RETURN(const auto found, co_await backend.meta().Call(std::move(request)));
    if (found.blocks().empty() || found.blocks(0).block_id() == block->location->block.block_id())
      break;
    block = std::make_shared<ExtentBlock>(found.blocks(0), block->location->is_cached);
  }
  co_return absl::NotFoundError(absl::StrCat("ReadExtentSlice: the range is deleted: block_id=",
                                             EncodeHex(block->original_id), " offset=", offset));
}

Task<void> FillSlice(std::shared_ptr<PendingSlice> slice, Task<absl::StatusOr<ByteBuffer>> read) {
  slice->bytes = co_await std::move(read);
  slice->finished.Set();
}

}  // namespace

ExtentBlock::ExtentBlock(proto::BlockRecord block, bool is_cached)
    : original_id(GetOriginalId(block)),
      origin_map(OriginMap::FromBlock(block)),
      location(std::make_shared<BlockLocation>(
          BlockLocation{.block = std::move(block), .is_cached = is_cached})) {}

std::shared_ptr<PendingSlice> StartExtentRead(Backend& backend,
                                              std::shared_ptr<const ExtentBlock> block,
                                              uint64_t offset, uint64_t length,
                                              InFlightLimiter::Permit permit) {
  auto slice = std::make_shared<PendingSlice>();
  SpawnNow(backend.executor(), FillSlice(slice, ReadExtentSlice(backend, std::move(block), offset,
                                                                length, std::move(permit))));
  return slice;
}

}  // namespace stripeline::gateway
