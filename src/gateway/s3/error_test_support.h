#pragma once

#include <string>

#include "gateway/s3/error.h"

namespace stripeline::gateway {

// Returns the S3 error code that a client would receive for `status`, or "OK".
inline std::string GetErrorCode(const absl::Status& status) {
  return status.ok() ? "OK" : ToS3Error(status).code;
}

}  // namespace stripeline::gateway
