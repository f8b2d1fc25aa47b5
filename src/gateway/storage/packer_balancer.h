#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace stripeline::gateway {

// Chooses the event loop whose packer takes a write. An append and its transaction cost about the
// same whatever they carry, so a bucket's writes share one packer until that one has enough work
// for large batches. See journal/packing.md. Thread-safe.
class PackerBalancer {
 public:
  static constexpr uint64_t kFullLoadBytes = kMiB;
  // What the metadata of a write adds to the load.
  static constexpr uint64_t kWriteOverheadBytes = 4 * kKiB;

  // Counts a write as load of one packer. The balancer must outlive it.
  class Assignment {
   public:
    Assignment(PackerBalancer& balancer, size_t packer_index, uint64_t payload_bytes);
    Assignment(const Assignment&) = delete;
    Assignment& operator=(const Assignment&) = delete;
    ~Assignment() { packer_load_ -= load_bytes_; }

    size_t packer_index() const { return packer_index_; }

   private:
    const size_t packer_index_;
    const uint64_t load_bytes_;
    std::atomic<uint64_t>& packer_load_;
  };

  explicit PackerBalancer(size_t packer_count) : load_bytes_(packer_count) {}

  // All writes with one non-empty `upload_id` get the same packer, so that they fill the same
  // blocks.
  Assignment AssignWrite(std::string_view bucket, std::string_view upload_id,
                         uint64_t payload_bytes);

 private:
  size_t ChoosePacker(std::string_view bucket, std::string_view upload_id) const;

  std::vector<std::atomic<uint64_t>> load_bytes_;  // By packer index.
};

}  // namespace stripeline::gateway
