#pragma once

#include <spdlog/async.h>

#include <filesystem>
#include <memory>
#include <string_view>

#include "gateway/api/call.h"

namespace stripeline::gateway {

// Writes one line of JSON for each request to rotated files, on a thread of its own. If the disk
// falls behind, it drops the oldest lines and delays no request. Thread-safe.
class AccessLog {
 public:
  static absl::StatusOr<std::unique_ptr<AccessLog>> Open(const std::filesystem::path& path);

  void Write(const Call& call, std::string_view operation, std::string_view error_code,
             Duration duration) const;
  size_t GetDroppedLineCount() const;

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace stripeline::gateway
