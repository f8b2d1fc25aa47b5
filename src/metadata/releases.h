#pragma once

// The release of the data of deleted and overwritten objects and parts.

#include "metadata/transaction.h"

namespace stripeline::metadata {

using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

// Releases extents that no object or part uses any more, with their frame headers. Beyond a bounded
// number, the work is left in the release queue. A nonzero `unconfirmed_since_unix_ms` is for
// MarkUnconfirmedRelease.
void ReleaseExtents(Transaction& state, const Extents& extents,
                    int64_t unconfirmed_since_unix_ms = 0);

// Releases one record of the queue. Returns false if it is empty.
bool ReleaseQueuedExtents(Transaction& state);

}  // namespace stripeline::metadata
