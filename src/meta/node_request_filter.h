#pragma once

#include "base/status.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Rewrites the body of a request from a storage node's certificate without its unknown fields,
// which the metadata would store, and without the kept_runs of its offers, which makes them
// proposals (metadata/replacement_proposals.h). Returns InvalidArgument for a body that is
// malformed or has too many fields to be parsed quickly.
absl::Status FilterNodeRequest(proto::MetaRequest& request);

}  // namespace stripeline
