#include "metadata/closed_uploads.h"

#include <optional>
#include <string>
#include <vector>

#include "metadata/deletion_rule.h"
#include "metadata/expiration_queue.h"
#include "metadata/name_tables.h"
#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxRemovedKeys = 1000;
constexpr size_t kMaxWrittenBytes = 512 * kKiB;

// Calls `remove` for those of `keys` for which the transaction has room, at most kMaxRemovedKeys.
// If some remain, returns false.
bool RemoveKeys(Transaction& state, const std::vector<std::string>& keys,
                absl::FunctionRef<void(const std::string&)> remove) {
  size_t removed_count = 0;
  for (const std::string& key : keys) {
    if (removed_count++ == kMaxRemovedKeys || state.written_bytes() > kMaxWrittenBytes) {
      return false;
    }
    remove(key);
  }
  return true;
}

void ReleaseParts(Transaction& state, std::string_view upload_id, bool is_expired) {
  const auto release_part = [&](const std::string& key) {
    const auto part = state.Get<proto::PartRecord>(key);
    ReleaseExtents(state, part.extents(), GetUnconfirmedSince(state, part, is_expired));
    state.Delete(key);
  };
  const std::string prefix = MakeKey(Table::kPart, upload_id);
  const auto keys = state.ListKeys(prefix, GetPrefixEnd(prefix), kMaxRemovedKeys + 1);
  if (RemoveKeys(state, keys, release_part)) return;
  proto::ClosedUploadRecord record;
  record.set_is_expired(is_expired);
  state.Put(MakeKey(Table::kClosedUpload, upload_id), record);
}

void RemoveUpload(Transaction& state, const std::string& upload_key, bool is_expired) {
  if (const auto upload = state.Find<proto::UploadRecord>(upload_key)) {
    RemoveQueueEntry(state, upload_key, FindDeadline(state, GetKeyBucket(upload_key), *upload));
  }
  state.Delete(upload_key);
  ReleaseParts(state, GetTrailingId(upload_key), is_expired);
}

struct QueueEntry {
  std::string id;  // The key without the table's byte.
  std::string value;
};

// Deletes and returns the first entry of `queue`.
std::optional<QueueEntry> PopQueueEntry(Transaction& state, Table queue) {
  const std::vector<std::string> keys =
      state.ListKeys(MakeKey(queue), GetPrefixEnd(MakeKey(queue)), 1);
  if (keys.empty()) return std::nullopt;
  QueueEntry entry{.id = keys.front().substr(1),
                   .value = state.store().Get(keys.front()).value_or("")};
  state.Delete(keys.front());
  return entry;
}

}  // namespace

void CloseUpload(Transaction& state, std::string_view bucket, std::string_view key,
                 std::string_view upload_id, bool is_expired) {
  RemoveUpload(state, MakeUploadKey(bucket, key, upload_id), is_expired);
}

void CloseUploadsOfBucket(Transaction& state, std::string_view bucket) {
  const auto remove_upload = [&](const std::string& key) {
    RemoveUpload(state, key, /*is_expired=*/false);
  };
  const std::string prefix = MakeKey(Table::kUpload, bucket, kSeparator);
  if (!RemoveKeys(state, ListOwnedNames(state, prefix, kMaxRemovedKeys + 1), remove_upload)) {
    state.PutBytes(MakeKey(Table::kDeletedBucket, bucket));
  }
}

bool CollectClosedUploads(Transaction& state) {
  if (const auto bucket = PopQueueEntry(state, Table::kDeletedBucket)) {
    // A writer of an earlier release may have created the bucket again.
    if (!state.HasBucket(bucket->id)) CloseUploadsOfBucket(state, bucket->id);
    return true;
  }
  const auto upload = PopQueueEntry(state, Table::kClosedUpload);
  if (!upload) return false;
  ReleaseParts(state, upload->id,
               ParseRecord<proto::ClosedUploadRecord>(upload->value).is_expired());
  return true;
}

}  // namespace stripeline::metadata
