#include "metadata/pins.h"

#include <optional>
#include <utility>

#include "metadata/block_copies.h"
#include "metadata/blocks.h"

namespace stripeline::metadata {

absl::Status PinBlocks(Transaction& state, proto::OperationRecord& attempt,
                       const google::protobuf::RepeatedPtrField<std::string>& block_ids) {
  if (!attempt.pinned_block_ids().empty()) return absl::OkStatus();
  for (const std::string& block_id : block_ids) {
    const std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
    if (!block || !IsArchivable(*block)) {
      return absl::FailedPreconditionError(absl::StrCat("block_id=", EncodeHex(block_id),
                                                        " was deleted or archived after planning"));
    }
  }
  for (const std::string& block_id : block_ids) {
    state.PutBytes(MakeKey(Table::kPin, block_id), attempt.operation_id());
  }
  *attempt.mutable_pinned_block_ids() = block_ids;
  return absl::OkStatus();
}

void UnpinBlocks(Transaction& state, proto::OperationRecord& attempt) {
  for (const std::string& block_id : attempt.pinned_block_ids()) {
    std::string key = MakeKey(Table::kPin, block_id);
    if (state.store().Get(key) != attempt.operation_id()) continue;
    state.Delete(std::move(key));
    const std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
    if (block && block->deleted() && !IsStriped(*block)) {
      EraseBlock(state, *block, proto::TOMBSTONE_OBJECT_DELETED);
    }
  }
  attempt.clear_pinned_block_ids();
}

}  // namespace stripeline::metadata
