#include "gateway/api/restored_parts.h"

#include "gateway/s3/error.h"
#include "gateway/storage/object_reader.h"

namespace stripeline::gateway {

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
  for (const uint32_t part_number : part_numbers) {
    const absl::Status status = (co_await reader.ReadNextSlice()).status();
    if (status.ok()) continue;
    co_return MakeS3Error(
        kInvalidPart, absl::StrCat("the part is unreadable since a restore of the metadata; upload "
                                   "it again: part_number=",
                                   part_number, ": ", status.message()));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline::gateway
