#include "metadata/transaction.h"

#include <algorithm>

#include "metadata/bucket_usage.h"
#include "metadata/disk_state.h"
#include "metadata/expiration_queue.h"
#include "metadata/maintenance.h"
#include "metadata/name_changes.h"
#include "metadata/object_version.h"
#include "metadata/root_changes.h"

namespace stripeline::metadata {

void Transaction::NoteWrite(const std::string& key, std::string_view value) {
  written_bytes_ += key.size() + value.size();
  object_versions_.erase(key);
  if (IsSharedKey(key)) {
    shared_keys_.push_back(key);
    bucket_rules_.clear();
  }
  RecordNameChange(*this, key, value);
  InvalidateCache(key);
}

void Transaction::AddSpaceDeltas(const proto::SpaceCounters& deltas, int64_t sign) {
  const google::protobuf::Descriptor& type = *proto::SpaceCounters::descriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    AddSpace(type.field(index)->number(),
             sign * proto::SpaceCounters::GetReflection()->GetInt64(deltas, type.field(index)));
  }
}

proto::SpaceCounters Transaction::TakeSpaceDeltas() {
  proto::SpaceCounters deltas;
  for (const auto& [field_number, delta] : std::exchange(space_deltas_, {})) {
    AddToSpaceCounter(deltas, field_number, delta);
  }
  return deltas;
}

proto::CursorRecord& Transaction::GetCursors() {
  if (!cursors_) cursors_ = GetOrDefault<proto::CursorRecord>(kCursorKey);
  return *cursors_;
}

proto::JobCounters& Transaction::GetJobCounters(const std::string& job_id) {
  const auto [entry, is_new] = job_counters_.try_emplace(MakeKey(Table::kJobCounters, job_id));
  if (!is_new) return entry->second;
  if (auto counters = Find<proto::JobCounters>(entry->first)) {
    entry->second = *std::move(counters);
  } else if (!job_id.empty()) {
    PreferCurrentRoot();
  }
  return entry->second;
}

absl::StatusOr<const proto::NodeRecord*> Transaction::GetCachedNode(NodeId node_id) {
  if (!std::exchange(is_node_cache_valid_, true)) environment_.node_cache.Validate(*this);
  return environment_.node_cache.GetNode(*this, node_id);
}

const BucketRules& Transaction::GetBucketRules(std::string_view bucket) {
  const auto entry = bucket_rules_.find(bucket);
  if (entry != bucket_rules_.end()) return entry->second;
  return bucket_rules_.emplace(bucket, ReadBucketRules(*this, bucket)).first->second;
}

std::string Transaction::GetObjectVersion(std::string_view bucket, std::string_view key) {
  const auto [entry, is_new] = object_versions_.try_emplace(MakeObjectKey(bucket, key));
  if (is_new) entry->second = ComputeObjectVersion(*this, bucket, key);
  return entry->second;
}

bool Transaction::IsCopyAvailable(const proto::BlockCopy& copy) {
  const NodeId node_id = copy.node_id();
  const absl::StatusOr<const proto::NodeRecord*> node = GetCachedNode(node_id);
  return node.ok() && (*node)->reconciled() && environment_.is_node_alive(node_id) &&
         GetMaintenanceRemainingMs(**node, now_unix_ms()) == 0 &&
         GetDiskMode(**node, copy.disk_index()) != proto::DISK_RETIRED &&
         !AwaitsComparison(**node, copy.disk_index()) &&
         environment_.is_disk_serving(node_id, copy.disk_index());
}

void Transaction::AddBucketUsage(std::string_view bucket, int64_t object_count,
                                 int64_t object_bytes) {
  proto::BucketUsage& delta = usage_deltas_[std::string(bucket)];
  delta.set_object_count(delta.object_count() + object_count);
  delta.set_object_bytes(delta.object_bytes() + object_bytes);
}

void Transaction::FinishRootChange() {
  std::vector<std::string> keys = std::exchange(shared_keys_, {});
  for (const std::string_view key : keys) {
    if (key.starts_with(static_cast<char>(Table::kBucket))) NoteBucketChange(*this, key.substr(1));
  }
  if (!keys.empty()) RecordRootChange(*this, std::move(keys));
}

void Transaction::Finish() {
  FinishRootChange();
  if (cursors_ && cursors_->SerializeAsString() != store_.Get(kCursorKey).value_or("")) {
    Put(kCursorKey, *cursors_);
  }
  for (const auto& [key, counters] : job_counters_) {
    if (Contains(key)) Put(key, counters);
  }
  if (std::ranges::any_of(space_deltas_, [](const auto& entry) { return entry.second != 0; })) {
    WriteSpaceCounters();
  }
  for (const auto& [bucket, delta] : usage_deltas_) {
    AddToUsageShard(*this, bucket, space_shard_index_, delta);
  }
}

void Transaction::WriteSpaceCounters() {
  const std::string key = MakeSpaceKey(space_shard_index_);
  auto space = GetOrDefault<proto::SpaceCounters>(key);
  for (const auto& [field_number, delta] : space_deltas_) {
    AddToSpaceCounter(space, field_number, delta);
  }
  Put(key, space);
}

}  // namespace stripeline::metadata
