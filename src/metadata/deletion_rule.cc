#include "metadata/deletion_rule.h"

namespace stripeline::metadata {

absl::Status CheckTombstoneEpoch(uint64_t sender_epoch, uint64_t latest_epoch) {
  if (sender_epoch == latest_epoch) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("DeleteCopies: epoch=", sender_epoch, " is not the latest, ", latest_epoch));
}

bool IsTombstoneCertain(const proto::DeleteCondition& condition, int64_t contact_start_unix_ms,
                        uint64_t file_length) {
  return file_length <= condition.max_length() || contact_start_unix_ms < condition.since_unix_ms();
}

}  // namespace stripeline::metadata
