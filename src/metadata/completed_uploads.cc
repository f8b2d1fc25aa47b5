#include "metadata/completed_uploads.h"

#include <algorithm>
#include <string>
#include <vector>

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxExpiredCount = 1000;

}  // namespace

void RecordCompletion(Transaction& state, std::string_view bucket,
                      const proto::ObjectRecord& object) {
  proto::ObjectRecord completion;
  completion.set_key(object.key());
  completion.set_upload_id(object.upload_id());
  completion.set_size(object.size());
  completion.set_etag(object.etag());
  *completion.mutable_attributes()->mutable_checksums() = object.attributes().checksums();
  *completion.mutable_parts() = object.parts();
  const std::string key = MakeKey(Table::kCompletion, object.upload_id(), bucket);
  state.Put(key, completion);
  QueueCompletionExpiry(state, key);
}

void QueueCompletionExpiry(Transaction& state, std::string_view store_key) {
  const int64_t unix_ms =
      std::max(state.now_unix_ms(), state.GetCursors().first_completion_unix_ms());
  state.PutBytes(MakeKey(Table::kCompletionQueue, unix_ms, store_key.substr(1)));
}

std::optional<proto::ObjectRecord> FindCompletion(const Reader& state, std::string_view bucket,
                                                  std::string_view key,
                                                  std::string_view upload_id) {
  if (upload_id.size() != kIdSizeBytes) return std::nullopt;
  auto completion = state.Find<proto::ObjectRecord>(MakeKey(Table::kCompletion, upload_id, bucket));
  if (completion && completion->key() != key) return std::nullopt;
  return completion;
}

bool ExpireCompletions(Transaction& state) {
  proto::CursorRecord& cursors = state.GetCursors();
  const std::vector<std::string> keys = state.ListKeys(
      MakeKey(Table::kCompletionQueue, cursors.first_completion_unix_ms()),
      MakeKey(Table::kCompletionQueue, state.now_unix_ms() - ToMilliseconds(kCompletionRetention)),
      kMaxExpiredCount);
  for (const std::string& key : keys) {
    const std::string_view entry = std::string_view(key).substr(1);
    cursors.set_first_completion_unix_ms(static_cast<int64_t>(DecodeKeyInteger<uint64_t>(entry)));
    state.Delete(MakeKey(Table::kCompletion, entry.substr(sizeof(uint64_t))));
    state.Delete(key);
  }
  return keys.size() == kMaxExpiredCount;
}

}  // namespace stripeline::metadata
