#pragma once

// The XML form of a bucket's lifecycle configuration.

#include <absl/strings/string_view.h>

#include "base/status.h"
#include "gateway/http/message.h"
#include "proto/lifecycle.pb.h"

namespace stripeline::gateway {

// Returns NotImplemented for a rule that cannot be honored in full. Leaves `day_ms` unset.
absl::StatusOr<proto::LifecycleConfiguration> ParseLifecycleDocument(absl::string_view text);

HttpResponse FormatLifecycleDocument(const proto::LifecycleConfiguration& lifecycle);

}  // namespace stripeline::gateway
