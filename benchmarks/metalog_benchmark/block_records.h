#pragma once

#include <cstdint>
#include <string>

#include "config/cluster_config.h"

namespace stripeline {

struct BlockRecordEntry {
  std::string key;
  std::string value;
};

// Returns the record `index` of `record_count`, of a 64 MiB block with three copies. IDs are
// pseudo-random and spread evenly over the key space in index order. Indexes from `record_count` on
// get IDs in random order.
BlockRecordEntry MakeBlockRecord(uint64_t index, uint64_t record_count);

// Appends the first `record_count` records to the log of the stopped replica `process`.
absl::Status LoadBlockRecords(const ClusterConfig& config, const ProcessConfig& process,
                              uint64_t record_count);

}  // namespace stripeline
