#pragma once

#include <absl/time/time.h>

#include "base/status.h"
#include "config/cluster_config.h"
#include "gateway/http/message.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {

// Checks a Signature Version 2 in the Authorization header or in the query.
absl::Status AuthenticateVersion2(const Credentials& credentials, const HttpRequest& request,
                                  const Target& target, absl::Time now);

}  // namespace stripeline::gateway
