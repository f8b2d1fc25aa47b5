#include "metadata/bucket_usage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "metadata/bucket_settings.h"
#include "metadata/handlers.h"
#include "metadata/object_codec.h"
#include "metadata/slot_state.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kCountedObjectsPerStep = 2000;

std::string GetObjectsEndKey() { return GetPrefixEnd(MakeKey(Table::kObject)); }

bool AreAllObjectsCounted(const Reader& state) {
  return state.GetOrDefault<proto::CursorRecord>(kCursorKey).counted_objects_end_key() ==
         GetObjectsEndKey();
}

bool SharesSlots(const Reader& state) {
  const proto::SlotMoveStatus moves = GetSlotMoveStatus(state);
  return moves.has_outgoing() || moves.incoming_slot_count() > 0 || moves.purged_slot_count() > 0 ||
         moves.superseded_slot_count() > 0;
}

}  // namespace

void AddUsage(proto::BucketUsage& usage, const proto::BucketUsage& addition) {
  usage.set_object_count(usage.object_count() + addition.object_count());
  usage.set_object_bytes(usage.object_bytes() + addition.object_bytes());
  usage.set_read_request_count(usage.read_request_count() + addition.read_request_count());
  usage.set_write_request_count(usage.write_request_count() + addition.write_request_count());
  usage.set_egress_bytes(usage.egress_bytes() + addition.egress_bytes());
  usage.set_ingress_bytes(usage.ingress_bytes() + addition.ingress_bytes());
}

void AddToUsageShard(Transaction& state, std::string_view bucket, uint8_t shard_index,
                     const proto::BucketUsage& delta) {
  if (delta.ByteSizeLong() == 0) return;
  const std::string key = MakeKey(Table::kBucketUsage, bucket, kSeparator, shard_index);
  auto usage = state.GetOrDefault<proto::BucketUsage>(key);
  AddUsage(usage, delta);
  state.Put(key, usage);
}

void RemoveBucketUsage(Transaction& state, std::string_view bucket) {
  const std::string prefix = MakeKey(Table::kBucketUsage, bucket, kSeparator);
  proto::BucketUsage total;
  for (const auto& shard : state.List<proto::BucketUsage>(prefix)) AddUsage(total, shard);
  if (total.object_count() != 0) return;
  for (std::string& key : state.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX)) {
    state.Delete(std::move(key));
  }
}

bool IsObjectCountDue(const Reader& state) {
  return !AreAllObjectsCounted(state) && RequireUpgradedCluster(state, "counters").ok();
}

absl::StatusOr<proto::MetaAck> CountStoredObjects(
    Transaction& state, const proto::CountStoredObjectsRequest& /*request*/) {
  if (!IsObjectCountDue(state)) return proto::MetaAck();
  proto::CursorRecord& cursors = state.GetCursors();
  std::string end_key = GetObjectsEndKey();
  size_t object_count = 0;
  state.store().Scan(std::max(MakeKey(Table::kObject), cursors.counted_objects_end_key()),
                     GetObjectsEndKey(), [&](std::string_view key, std::string_view value) {
                       if (object_count++ == kCountedObjectsPerStep || state.IsOverObjectBudget()) {
                         end_key = key;
                         return false;
                       }
                       state.AddDecodedObjectBytes(value.size());
                       const auto size = static_cast<int64_t>(DecodeObject(key, value).size());
                       state.AddBucketUsage(GetKeyBucket(key), /*object_count=*/1, size);
                       return true;
                     });
  cursors.set_counted_objects_end_key(end_key);
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> ReportTraffic(Transaction& state,
                                             const proto::ReportTrafficRequest& request) {
  RETURN_IF_ERROR(CheckCount("buckets", request.buckets_size(), kMaxListEntryCount));
  RETURN_IF_ERROR(RequireUpgradedCluster(state, "counters"));
  for (const proto::BucketUsage& traffic : request.buckets()) {
    if (!state.Contains(MakeKey(Table::kBucket, traffic.bucket()))) continue;
    AddToUsageShard(state, traffic.bucket(), /*shard_index=*/0, traffic);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::ListBucketUsageResponse> ListBucketUsage(
    const Reader& state, const proto::ListBucketUsageRequest& request) {
  proto::ListBucketUsageResponse response;
  response.set_is_complete(AreAllObjectsCounted(state) && !SharesSlots(state));
  auto& buckets = *response.mutable_buckets();
  const auto add_shard = [&](std::string_view key, std::string_view value) {
    if (buckets.empty() || buckets.rbegin()->bucket() != GetKeyBucket(key)) {
      buckets.Add()->set_bucket(std::string(GetKeyBucket(key)));
    }
    AddUsage(*buckets.rbegin(), ParseRecord<proto::BucketUsage>(value));
  };
  std::string token = state.ScanPage(
      MakeKey(Table::kBucketUsage), request.page_token(),
      std::max<uint32_t>(ClampPageLimit(request.limit()), 2 * kSpaceShardCount), add_shard);
  // The shards of one bucket add up only within one snapshot.
  if (!token.empty()) {
    token = buckets.rbegin()->bucket();
    buckets.RemoveLast();
  }
  response.set_next_page_token(token);
  return response;
}

}  // namespace stripeline::metadata
