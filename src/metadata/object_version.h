#pragma once

// Versions by which a copy, which reads in one step and commits in another, detects a change of its
// source. An etag does not suffice: it ignores the attributes and checksums.

#include <string>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the SHA-256 of the object's stored record, or an empty string if there is none. Archival,
// repair and compaction do not change that record.
std::string ComputeObjectVersion(const Reader& state, std::string_view bucket,
                                 std::string_view key);

// Returns whether `request` has a source that was replaced or deleted. A source in another group
// is checked by its intent instead (metadata/conflicts.h).
template <typename Request>
bool IsSourceChanged(Transaction& state, const Request& request) {
  const proto::SourceVersion& source = request.source();
  return request.has_source() && source.intent_id().empty() &&
         state.GetObjectVersion(source.bucket(), source.key()) != source.version();
}

}  // namespace stripeline::metadata
