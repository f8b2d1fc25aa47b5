#pragma once

// The objects, uploads and retained objects of a group that will be due, in order of their time.
// So expiration reads only what expires. An entry is a hint: expiration.cc checks the record
// against the current rules, and drops or postpones the entry. Each record that has a due time has
// an entry at or before it, unless a *backfill*, which a new or shorter rule starts, has yet to
// reach it. See journal/lifecycle-rules.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// For a record that is due when it is queued, as under a new rule. By then the gateways have the
// rule, and announce the expiration.
inline constexpr Duration kOverdueDelay = 3s;

struct Deadline {
  int64_t due_unix_ms = 0;
  // Orders the entries of one midnight, so that the frames of a block are released together.
  int64_t age_origin_unix_ms = 0;
};

// Return when the record is due by the current settings of `bucket`, whether suspended or not.
std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::ObjectRecord& object);
std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::UploadRecord& upload);
std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::RetainedObjectRecord& retained);

// For the record at `store_key`. Without a deadline they do nothing.
void AddQueueEntry(Transaction& state, std::string_view store_key,
                   const std::optional<Deadline>& deadline);
void RemoveQueueEntry(Transaction& state, std::string_view store_key,
                      const std::optional<Deadline>& deadline);

// As AddQueueEntry, for a record in its stored form. Ignores tables in which nothing expires.
void ScheduleExpiration(Transaction& state, std::string_view store_key, std::string_view value);

// Returns the store keys of at most `max_count` entries that are due at `unix_ms`, each with the
// key of its entry.
struct QueueEntry {
  std::string queue_key;
  std::string store_key;
};
std::vector<QueueEntry> ListDueEntries(const Reader& state, int64_t unix_ms, size_t max_count);

// Stores that no entry precedes `queue_key` or, in the second form, is due at `unix_ms`.
void SetQueueStart(Transaction& state, std::string_view queue_key);
void SetQueueStart(Transaction& state, int64_t unix_ms);

// Starts the clock and the backfills that a change of the record of `bucket` requires.
void NoteBucketChange(Transaction& state, std::string_view bucket);

// As HasRemovalRules of metadata/lifecycle_rules.h, without reading the bucket's record.
bool MayExpireObjects(const Reader& state, std::string_view bucket);

// Continues a backfill. Returns the number of records that it has read, or nullopt if there is
// none.
std::optional<uint32_t> ContinueBackfill(Transaction& state);

std::vector<std::string> ListBackfillingBuckets(const Reader& state);

}  // namespace stripeline::metadata
