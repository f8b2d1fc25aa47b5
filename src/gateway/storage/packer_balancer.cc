#include "gateway/storage/packer_balancer.h"

#include <functional>

namespace stripeline::gateway {

PackerBalancer::Assignment::Assignment(PackerBalancer& balancer, size_t packer_index,
                                       uint64_t payload_bytes)
    : packer_index_(packer_index),
      load_bytes_(payload_bytes + kWriteOverheadBytes),
      packer_load_(balancer.load_bytes_[packer_index]) {
  packer_load_ += load_bytes_;
}

PackerBalancer::Assignment PackerBalancer::AssignWrite(std::string_view bucket,
                                                       std::string_view upload_id,
                                                       uint64_t payload_bytes) {
  return {*this, ChoosePacker(bucket, upload_id), payload_bytes};
}

size_t PackerBalancer::ChoosePacker(std::string_view bucket, std::string_view upload_id) const {
  const size_t packer_count = load_bytes_.size();
  const std::hash<std::string_view> hash;
  if (!upload_id.empty()) return hash(upload_id) % packer_count;
  const size_t first_index = hash(bucket) % packer_count;
  size_t least_loaded_index = first_index;
  for (size_t offset = 0; offset < packer_count; ++offset) {
    const size_t index = (first_index + offset) % packer_count;
    if (load_bytes_[index] < kFullLoadBytes) return index;
    if (load_bytes_[index] < load_bytes_[least_loaded_index]) least_loaded_index = index;
  }
  return least_loaded_index;
}

}  // namespace stripeline::gateway
