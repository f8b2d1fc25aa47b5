#include "metadata/closed_uploads.h"

#include <optional>
#include <string>
#include <vector>

#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxRemovedKeys = 1000;
constexpr size_t kMaxWrittenBytes = 512 * kKiB;

// Calls `remove` for the keys under `prefix` for which the transaction has room. If some remain,
// stores `queue_key`.
void RemoveOrEnqueue(Transaction& state, const std::string& prefix, std::string queue_key,
                     absl::FunctionRef<void(const std::string&)> remove) {
  size_t removed_count = 0;
  for (const std::string& key : state.ListKeys(prefix, GetPrefixEnd(prefix), kMaxRemovedKeys + 1)) {
    if (removed_count++ == kMaxRemovedKeys || state.written_bytes() > kMaxWrittenBytes) {
      state.PutBytes(std::move(queue_key));
      return;
    }
    remove(key);
  }
}

void ReleaseParts(Transaction& state, std::string_view upload_id) {
  RemoveOrEnqueue(state, MakeKey(Table::kPart, upload_id), MakeKey(Table::kClosedUpload, upload_id),
                  [&](const std::string& key) {
                    ReleaseExtents(state, state.Get<proto::PartRecord>(key).extents());
                    state.Delete(key);
                  });
}

void RemoveUpload(Transaction& state, const std::string& upload_key) {
  state.Delete(upload_key);
  ReleaseParts(state, GetTrailingId(upload_key));
}

// Deletes the first key of `queue`, and returns it without the table's byte.
std::optional<std::string> PopQueueEntry(Transaction& state, Table queue) {
  const std::vector<std::string> keys =
      state.ListKeys(MakeKey(queue), GetPrefixEnd(MakeKey(queue)), 1);
  if (keys.empty()) return std::nullopt;
  state.Delete(keys.front());
  return keys.front().substr(1);
}

}  // namespace

void CloseUpload(Transaction& state, std::string_view bucket, std::string_view key,
                 std::string_view upload_id) {
  RemoveUpload(state, MakeUploadKey(bucket, key, upload_id));
}

void CloseUploadsOfBucket(Transaction& state, std::string_view bucket) {
  RemoveOrEnqueue(state, MakeKey(Table::kUpload, bucket, kSeparator),
                  MakeKey(Table::kDeletedBucket, bucket),
                  [&](const std::string& key) { RemoveUpload(state, key); });
}

bool CollectClosedUploads(Transaction& state) {
  if (const auto bucket = PopQueueEntry(state, Table::kDeletedBucket)) {
    // A writer of an earlier release may have created the bucket again.
    if (!state.HasBucket(*bucket)) CloseUploadsOfBucket(state, *bucket);
    return true;
  }
  const auto upload_id = PopQueueEntry(state, Table::kClosedUpload);
  if (upload_id) ReleaseParts(state, *upload_id);
  return upload_id.has_value();
}

}  // namespace stripeline::metadata
