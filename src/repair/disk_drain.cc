#include "repair/disk_drain.h"

#include <utility>

namespace stripeline {

void DiskDrain::StartScan() {
  has_copies_ = false;
  remaining_ids_.clear();
}

void DiskDrain::AddCopy(const proto::CopyRecord& copy) {
  if (!copy.block_id().empty()) {
    has_copies_ |= copy.disk_index() == index_;
  } else if (is_first_scan_ || awaited_ids_.contains(copy.copy_id())) {
    remaining_ids_.insert(copy.copy_id());
  }
}

bool DiskDrain::FinishScan() {
  is_first_scan_ = false;
  awaited_ids_ = std::exchange(remaining_ids_, {});
  return has_copies_ || !awaited_ids_.empty();
}

}  // namespace stripeline
