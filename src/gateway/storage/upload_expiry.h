#pragma once

#include "base/clock.h"
#include "client/meta_groups.h"
#include "net/task.h"

namespace stripeline::gateway {

// Returns when `upload` was created or last received a part.
int64_t GetLastActivityUnixMs(const proto::ListPartsResponse& upload);

// Aborts the multipart uploads that have received no part for `expiry`, which frees their parts.
// Every gateway runs this, and a random few of `gateway_count` scan in each interval. `meta` must
// outlive it.
Task<void> ExpireUploadsForever(MetaGroups& meta, Duration expiry, size_t gateway_count);

}  // namespace stripeline::gateway
