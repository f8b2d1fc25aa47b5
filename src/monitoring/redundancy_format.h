#pragma once

#include <string>
#include <utility>
#include <vector>

#include "proto/archiver.pb.h"

namespace stripeline {

bool HasMissingCopies(const proto::RedundancyReport& report);
bool IsRedundancyFull(const proto::RedundancyReport& report);
proto::RedundancyReport::Progress GetRepairProgress(const proto::RedundancyReport& report);

// Returns a text such as "12 blocks and 3 stripes degraded".
std::string DescribeRedundancy(const proto::RedundancyReport& report);

// Returns a text such as "1.2 GiB to move at 5.0 MiB/s, about 4m".
std::string DescribeProgress(const proto::RedundancyReport::Progress& progress, const char* verb);

// Returns a title and such a text for repair, and for drains and rebalancing if they have work.
std::vector<std::pair<std::string, std::string>> DescribeBacklogs(
    const proto::RedundancyReport& report);

}  // namespace stripeline
