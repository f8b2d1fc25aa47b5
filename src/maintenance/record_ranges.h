#pragma once

#include <functional>
#include <set>
#include <string>

#include "maintenance/fsck.h"

namespace stripeline {

// A part of one listing.
struct RecordRange {
  proto::FsckProgress::RecordPosition begin;
  std::string end_token;  // Empty at the end of the listing.
};

using RangeCheck = std::function<Task<absl::Status>(const RecordRange&, FsckReport&)>;

// Splits the blocks, stripes and objects of `group` into ranges, from its position in the progress,
// and runs `check` on several at once. Their findings enter the report and the progress in order.
Task<absl::Status> CheckRecordRanges(FsckContext& context, GroupId group,
                                     const std::set<std::string>& buckets, RangeCheck check);

}  // namespace stripeline
