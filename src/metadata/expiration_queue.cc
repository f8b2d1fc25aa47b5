#include "metadata/expiration_queue.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "metadata/expiration_clock.h"
#include "metadata/lifecycle_rules.h"
#include "metadata/object_codec.h"

namespace stripeline::metadata {
namespace {

constexpr uint32_t kBackfilledRecordsPerStep = 1000;
constexpr size_t kMaxBackfillKeyBytes = 256 * kKiB;
constexpr size_t kMaxListedBackfillCount = 10'000;
constexpr size_t kQueueKeyHeaderBytes = 1 + (2 * sizeof(int64_t));
// Scans start here, behind the deletion markers of all that has expired.
constexpr std::string_view kQueueStartKey = "Mexpiration_queue_start";
// The backfills take turns, so a small one does not wait for a large one.
constexpr std::string_view kLastBackfillKey = "Mlast_backfill";

std::string MakeQueueKey(const Deadline& deadline, std::string_view store_key) {
  return MakeKey(Table::kExpirationQueue, deadline.due_unix_ms, deadline.age_origin_unix_ms,
                 store_key);
}

// Its value is the store key at which the backfill of the keys under `store_prefix` continues.
std::string MakeBackfillKey(std::string_view store_prefix) {
  return MakeKey(Table::kBackfill, "cursor", store_prefix);
}

// Its value is the LifecycleConfiguration for which the backfills of `bucket` were last started.
std::string MakeAppliedRulesKey(std::string_view bucket) {
  return MakeKey(Table::kBackfill, "rules", bucket);
}

std::optional<Deadline> MakeDeadline(const std::optional<DueRule>& due, int64_t origin_unix_ms) {
  if (!due) return std::nullopt;
  return Deadline{.due_unix_ms = due->due_unix_ms, .age_origin_unix_ms = origin_unix_ms};
}

bool IsNeverLater(const proto::LifecycleRule::Trigger& left,
                  const proto::LifecycleRule::Trigger& right) {
  return left.time_case() == right.time_case() && left.days() <= right.days() &&
         left.date_unix_ms() <= right.date_unix_ms();
}

auto GetSizeFilter(const proto::LifecycleRule& rule) {
  return std::tuple(rule.has_size_greater_than(), rule.size_greater_than(),
                    rule.has_size_less_than(), rule.size_less_than());
}

// Returns the store prefixes whose entries for `applied` may be too late for `lifecycle`.
std::set<std::string> ListUncoveredPrefixes(std::string_view bucket,
                                            const proto::LifecycleConfiguration& applied,
                                            const proto::LifecycleConfiguration& lifecycle) {
  // The entries that fell due during a suspension were dropped.
  const bool is_comparable = applied.day_ms() == lifecycle.day_ms() &&
                             applied.recovery_number() == lifecycle.recovery_number();
  std::set<std::string> prefixes;
  for (const proto::LifecycleRule& rule : lifecycle.rules()) {
    bool needs_objects = rule.is_enabled() && rule.has_expiration();
    bool needs_uploads = rule.is_enabled() && rule.has_upload_abort();
    for (const proto::LifecycleRule& old_rule : applied.rules()) {
      if (!is_comparable || !old_rule.is_enabled() ||
          !rule.prefix().starts_with(old_rule.prefix()) ||
          GetSizeFilter(rule) != GetSizeFilter(old_rule)) {
        continue;
      }
      needs_objects &= !IsNeverLater(old_rule.expiration(), rule.expiration());
      needs_uploads &= !IsNeverLater(old_rule.upload_abort(), rule.upload_abort());
    }
    if (needs_objects) prefixes.insert(MakeObjectKey(bucket, rule.prefix()));
    if (needs_uploads) prefixes.insert(MakeKey(Table::kUpload, bucket, kSeparator, rule.prefix()));
  }
  return prefixes;
}

}  // namespace

std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::ObjectRecord& object) {
  const int64_t origin_unix_ms = GetAgeOrigin(object);
  return MakeDeadline(FindExpiration(state.GetBucketRules(bucket).lifecycle, object.key(),
                                     object.size(), origin_unix_ms),
                      origin_unix_ms);
}

std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::UploadRecord& upload) {
  const int64_t origin_unix_ms = GetAgeOrigin(upload);
  return MakeDeadline(
      FindUploadAbort(state.GetBucketRules(bucket).lifecycle, upload.key(), origin_unix_ms),
      origin_unix_ms);
}

std::optional<Deadline> FindDeadline(Transaction& state, std::string_view bucket,
                                     const proto::RetainedObjectRecord& retained) {
  const int64_t retention_ms =
      std::max(retained.retention_ms(), state.GetBucketRules(bucket).retention_ms);
  return Deadline{.due_unix_ms = retained.age_origin_unix_ms() + retention_ms,
                  .age_origin_unix_ms = GetAgeOrigin(retained.object())};
}

void AddQueueEntry(Transaction& state, std::string_view store_key,
                   const std::optional<Deadline>& deadline) {
  if (!deadline) return;
  // A group that a split has added may receive retained objects of a bucket without settings.
  StartExpirationClock(state);
  // The start of the queue may have passed any time up to the clock's.
  const int64_t clock_unix_ms = state.GetCursors().expiration_clock_unix_ms();
  Deadline queued = *deadline;
  if (queued.due_unix_ms <= clock_unix_ms) {
    queued.due_unix_ms = clock_unix_ms + ToMilliseconds(kOverdueDelay);
  }
  state.PutBytes(MakeQueueKey(queued, store_key));
}

void RemoveQueueEntry(Transaction& state, std::string_view store_key,
                      const std::optional<Deadline>& deadline) {
  if (deadline) state.Delete(MakeQueueKey(*deadline, store_key));
}

void ScheduleExpiration(Transaction& state, std::string_view store_key, std::string_view value) {
  const auto schedule = [&](const auto& record) {
    AddQueueEntry(state, store_key, FindDeadline(state, GetKeyBucket(store_key), record));
  };
  const auto table = static_cast<Table>(store_key.front());
  if (table == Table::kRetainedObject) schedule(ParseRecord<proto::RetainedObjectRecord>(value));
  if (table == Table::kUpload) schedule(ParseRecord<proto::UploadRecord>(value));
  if (table == Table::kObject &&
      !state.GetBucketRules(GetKeyBucket(store_key)).lifecycle.rules().empty()) {
    schedule(DecodeObject(store_key, value));
  }
}

std::vector<QueueEntry> ListDueEntries(const Reader& state, int64_t unix_ms, size_t max_count) {
  const std::string begin =
      state.store().Get(kQueueStartKey).value_or(MakeKey(Table::kExpirationQueue));
  const std::string end = MakeKey(Table::kExpirationQueue, unix_ms + 1);
  std::vector<QueueEntry> entries;
  if (begin >= end) return entries;
  for (const std::string& key : state.ListKeys(begin, end, max_count)) {
    entries.push_back({.queue_key = key, .store_key = key.substr(kQueueKeyHeaderBytes)});
  }
  return entries;
}

void SetQueueStart(Transaction& state, std::string_view queue_key) {
  state.PutBytes(std::string(kQueueStartKey), std::string(queue_key));
}

void SetQueueStart(Transaction& state, int64_t unix_ms) {
  SetQueueStart(state, MakeKey(Table::kExpirationQueue, unix_ms + 1));
}

void NoteBucketChange(Transaction& state, std::string_view bucket) {
  const BucketRules& rules = state.GetBucketRules(bucket);
  const bool has_rules = HasRemovalRules(rules.lifecycle);
  if (has_rules || rules.retention_ms > 0) StartExpirationClock(state);
  const std::string key = MakeAppliedRulesKey(bucket);
  const std::optional<std::string> applied = state.store().Get(key);
  if (!has_rules) {
    if (applied) state.Delete(key);
    return;
  }
  std::string value = rules.lifecycle.SerializeAsString();
  if (applied == value) return;
  std::string outer_prefix;
  for (const std::string& prefix : ListUncoveredPrefixes(
           bucket, ParseRecord<proto::LifecycleConfiguration>(applied.value_or("")),
           rules.lifecycle)) {
    if (!outer_prefix.empty() && prefix.starts_with(outer_prefix)) continue;
    outer_prefix = prefix;
    state.PutBytes(MakeBackfillKey(prefix));
  }
  state.PutBytes(key, std::move(value));
}

bool MayExpireObjects(const Reader& state, std::string_view bucket) {
  return state.Contains(MakeAppliedRulesKey(bucket));
}

std::optional<uint32_t> ContinueBackfill(Transaction& state) {
  const std::string backfills = MakeBackfillKey("");
  const std::string end = GetPrefixEnd(backfills);
  std::vector<std::string> keys =
      state.ListKeys(state.store().Get(kLastBackfillKey).value_or(backfills) + '\0', end, 1);
  if (keys.empty()) keys = state.ListKeys(backfills, end, 1);
  if (keys.empty()) return std::nullopt;
  state.PutBytes(std::string(kLastBackfillKey), keys.front());
  const std::string prefix = keys.front().substr(backfills.size());
  std::vector<std::pair<std::string, std::string>> records;
  std::string next_key;
  size_t key_bytes = 0;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    if (records.size() == kBackfilledRecordsPerStep || key_bytes > kMaxBackfillKeyBytes ||
        (!records.empty() && state.IsOverObjectBudget())) {
      next_key = key;
      return false;
    }
    key_bytes += key.size();
    state.AddDecodedObjectBytes(value.size());
    records.emplace_back(key, value);
    return true;
  };
  if (HasRemovalRules(state.GetBucketRules(GetKeyBucket(prefix)).lifecycle)) {
    state.store().Scan(std::max(prefix, state.store().Get(keys.front()).value_or("")),
                       GetPrefixEnd(prefix), add_record);
  }
  for (const auto& [key, value] : records) ScheduleExpiration(state, key, value);
  if (next_key.empty()) {
    state.Delete(keys.front());
  } else {
    state.PutBytes(keys.front(), std::move(next_key));
  }
  return records.size();
}

std::vector<std::string> ListBackfillingBuckets(const Reader& state) {
  const std::string backfills = MakeBackfillKey("");
  std::set<std::string> buckets;
  for (const std::string& key :
       state.ListKeys(backfills, GetPrefixEnd(backfills), kMaxListedBackfillCount)) {
    buckets.emplace(GetKeyBucket(std::string_view(key).substr(backfills.size())));
  }
  return {buckets.begin(), buckets.end()};
}

}  // namespace stripeline::metadata
