#pragma once

#include "gateway/api/call.h"

namespace stripeline::gateway {

// Runs `operation`, which returns an XML document, and sends its result. If that takes long, the
// client first gets status 200 and then whitespace, so that its read timeout does not expire; the
// document, or an error document, follows. S3 does the same, and its SDKs expect it of copies.
Task<absl::Status> SendWithKeepAlive(Call& call, Task<absl::StatusOr<HttpResponse>> operation);

}  // namespace stripeline::gateway
