#pragma once

// The results of completed multipart uploads. They answer the retry of a completion whose object
// has since been replaced or deleted.

#include <optional>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// The longest validity of a signed request.
inline constexpr Duration kCompletionRetention = 7 * 24h;

// Stores the key, upload ID, size, etag, checksums and parts of `object`.
void RecordCompletion(Transaction& state, std::string_view bucket,
                      const proto::ObjectRecord& object);

// Has the completion under `store_key` deleted after kCompletionRetention.
void QueueCompletionExpiry(Transaction& state, std::string_view store_key);

std::optional<proto::ObjectRecord> FindCompletion(const Reader& state, std::string_view bucket,
                                                  std::string_view key, std::string_view upload_id);

// Deletes a bounded number of expired records. Returns true if there may be more.
bool ExpireCompletions(Transaction& state);

}  // namespace stripeline::metadata
