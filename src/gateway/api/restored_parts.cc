#include "gateway/api/restored_parts.h"

#include <algorithm>
#include <string>
#include <utility>

#include "gateway/s3/error.h"
#include "gateway/storage/object_reader.h"
#include "metadata/block_copies.h"

namespace stripeline::gateway {
namespace {

// Returns whether every copy of the block is known to be gone, and none can still be adopted.
Task<absl::StatusOr<bool>> IsBlockLost(Backend& backend, std::string block_id) {
  proto::LookupBlocksRequest request;
  request.add_block_ids(std::move(block_id));
  request.set_follow_forwarding(true);
  CO_ASSIGN_OR_RETURN(const auto found, co_await backend.meta().Call(std::move(request)));
  CO_ASSIGN_OR_RETURN(const bool are_deletes_frozen,
                      co_await backend.cluster_monitor().AreDeletesFrozen());
  const auto is_damaged = [](const auto& copy) { return copy.state() == proto::COPY_DAMAGED; };
  co_return !are_deletes_frozen &&
      std::ranges::all_of(found.blocks(), [&](const proto::BlockRecord& block) {
        return !IsStriped(block) && std::ranges::all_of(block.copies(), is_damaged);
      });
}

}  // namespace

Task<absl::Status> VerifyRestoredParts(Backend& backend,
                                       std::vector<const proto::PartRecord*> parts) {
  proto::LookupObjectResponse last_bytes;
  std::vector<uint32_t> part_numbers;  // Of each extent.
  for (const proto::PartRecord* part : parts) {
    for (const proto::Extent& extent : part->extents()) {
      if (extent.length() == 0) continue;
      proto::Extent& last_byte = *last_bytes.mutable_object()->add_extents();
      last_byte.set_block_id(extent.block_id());
      last_byte.set_offset(extent.offset() + extent.length() - 1);
      last_byte.set_length(1);
      part_numbers.push_back(part->part_number());
    }
  }
  ObjectReader reader(backend, last_bytes, 0, part_numbers.size());
  for (int index = 0; index < last_bytes.object().extents_size(); ++index) {
    const absl::Status status = (co_await reader.ReadNextSlice()).status();
    if (status.ok()) continue;
    const std::string message =
        absl::StrCat("part_number=", part_numbers[index],
                     " predates a restore of the metadata and is unreadable: ", status.message());
    CO_ASSIGN_OR_RETURN(
        const bool is_lost,
        co_await IsBlockLost(backend, last_bytes.object().extents(index).block_id()));
    // Clients abort the upload after InvalidPart, and retry after Unavailable.
    if (is_lost || absl::IsNotFound(status)) co_return MakeS3Error(kInvalidPart, message);
    co_return absl::UnavailableError(message);
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline::gateway
