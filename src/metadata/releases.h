#pragma once

// The release of the data of deleted and overwritten objects and parts. With several groups, some
// releases first wait in metadata/release_outbox.h.

#include <optional>

#include "metadata/transaction.h"

namespace stripeline::metadata {

using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

// Releases extents that no object or part uses any more, with their frame headers. Beyond a bounded
// number, the work is left in the release queue. `unconfirmed_since_unix_ms` is for
// MarkUnconfirmedRelease.
// If they belong to several objects, it releases at least one extent for each at once: the queue is
// slower than mass deletes arrive.
void ReleaseExtents(Transaction& state, const Extents& extents,
                    std::optional<int64_t> unconfirmed_since_unix_ms = std::nullopt,
                    size_t object_count = 1);

// As ReleaseExtents, but leaves all the work in the queue.
void QueueUnconfirmedExtents(Transaction& state, const Extents& extents, int64_t since_unix_ms);

// Releases one record of the queue. Returns false if it is empty.
bool ReleaseQueuedExtents(Transaction& state);

}  // namespace stripeline::metadata
