#pragma once

#include <absl/time/time.h>

#include "base/status.h"
#include "gateway/http/message.h"
#include "gateway/s3/signature.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {

// Checks a Signature Version 2 in the Authorization header or in the query.
absl::Status AuthenticateVersion2(SecretFinder find_secret, const HttpRequest& request,
                                  const Target& target, absl::Time now);

}  // namespace stripeline::gateway
