#pragma once

#include <algorithm>
#include <string_view>
#include <utility>

#include "proto/meta.pb.h"

namespace stripeline {

// Puts the oldest job first.
inline void SortJobsByAge(proto::ListJobsResponse& response) {
  std::ranges::sort(*response.mutable_jobs(), {}, [](const proto::StoredJob& job) {
    return std::pair<int64_t, std::string_view>(job.created_at_unix_ms(), job.job_id());
  });
}

}  // namespace stripeline
