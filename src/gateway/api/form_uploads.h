#pragma once

#include "gateway/api/call.h"

namespace stripeline::gateway {

// Checks `call.form`, whose signature is verified, against its policy. Then gives `call` the key
// and the headers of the equivalent PutObject.
absl::Status ApplyForm(Call& call, absl::Time now);

}  // namespace stripeline::gateway
