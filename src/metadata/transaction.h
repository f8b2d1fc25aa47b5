#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "metadata/bucket_rules.h"
#include "metadata/node_cache.h"
#include "metadata/reader.h"
#include "proto/buckets.pb.h"

namespace stripeline::metadata {

inline constexpr Duration kDefaultWriteTimeout = 10min;
// How long results and finished operations are kept for retries. It also bounds how far a
// client's clock may be behind the writer's. If it were longer than the write timeout, each scan
// of the expiry queue would first pass the deletion markers of the writes in between.
inline constexpr Duration kResultRetention = kDefaultWriteTimeout;

// Everything outside the store on which a transaction may depend.
struct Environment {
  int64_t now_unix_ms = 0;
  uint32_t group_id = 0;  // Of the metadata group that the store belongs to.
  // An open write that is not touched for this long is aborted.
  Duration write_timeout = kDefaultWriteTimeout;
  // How long an unknown file stays on its disk. `meta` takes it from the configuration.
  Duration quarantine_duration{};
  // The failure detector. It may be wrong: it only ever defers or refuses a change.
  std::function<bool(NodeId)> is_node_alive = [](NodeId) { return true; };
  std::function<bool(NodeId, DiskIndex)> is_disk_serving = [](NodeId, DiskIndex) { return true; };
  std::function<proto::NodeStatus(NodeId)> get_node_status = [](NodeId) {
    proto::NodeStatus status;
    status.set_alive(true);
    status.set_reported(true);
    return status;
  };
  // Shared by consecutive transactions, whose results do not depend on it.
  mutable NodeCache node_cache;
};

// One metadata transaction. Counters are accumulated in memory and written by Finish.
class Transaction : public Reader {
 public:
  Transaction(KeyValueTransaction& store, const Environment& environment, std::string request_id)
      : Reader(store),
        store_(store),
        environment_(environment),
        request_id_(std::move(request_id)) {}

  const Environment& environment() const { return environment_; }
  int64_t now_unix_ms() const { return environment_.now_unix_ms; }
  const std::string& request_id() const { return request_id_; }

  // Whether the cluster has several metadata groups.
  bool is_partitioned() const { return is_partitioned_; }
  void set_partitioned(bool is_partitioned) { is_partitioned_ = is_partitioned; }
  // Whether RequireCurrentRoot would fail the transaction.
  bool is_root_unreachable() const { return is_root_unreachable_; }
  void set_root_unreachable(bool is_unreachable) { is_root_unreachable_ = is_unreachable; }

  void Put(std::string_view key, const google::protobuf::Message& record) {
    PutBytes(std::string(key), record.SerializeAsString());
  }
  void PutBytes(std::string key, std::string value = {}) {
    NoteWrite(key, value);
    store_.Put(std::move(key), std::move(value));
  }
  void Delete(std::string key) {
    NoteWrite(key, /*value=*/{});
    store_.Delete(std::move(key));
  }
  // For code that takes a plain store. Its writes are not counted, and are no changes of the root.
  KeyValueTransaction& mutable_store() { return store_; }
  // Counts a key each time that it is written.
  size_t written_bytes() const { return written_bytes_; }

  proto::CursorRecord& GetCursors();

  // Adds `delta` to a field of the space counters, such as kObjectCountFieldNumber.
  void AddSpace(int field_number, int64_t delta) { space_deltas_[field_number] += delta; }

  // Adds to the usage of `bucket`. Call CountObject of metadata/objects.h instead.
  void AddBucketUsage(std::string_view bucket, int64_t object_count, int64_t object_bytes);
  void AddSpaceDeltas(const proto::SpaceCounters& deltas, int64_t sign);
  // Returns the changes of the space counters so far, which then have no effect.
  proto::SpaceCounters TakeSpaceDeltas();

  // Makes the counters of this transaction go to a shard that depends on its request ID.
  void SpreadSpaceCounters() {
    space_shard_index_ = static_cast<uint8_t>(request_id_.back()) % kSpaceShardCount;
  }

  // Returns the counters of a job. Changes are dropped if there is no such job.
  proto::JobCounters& GetJobCounters(const std::string& job_id);

  // As GetNode, cached. Not after this transaction has changed a node record.
  absl::StatusOr<const proto::NodeRecord*> GetCachedNode(NodeId node_id);

  // Cached, and valid until this transaction writes a shared table.
  const BucketRules& GetBucketRules(std::string_view bucket);
  // As Reader::HasBucket, from the same cache.
  bool HasBucket(std::string_view bucket) {
    return GetBucketRules(bucket).is_open || Reader::HasBucket(bucket);
  }

  // As ComputeObjectVersion, cached until this transaction changes the object.
  std::string GetObjectVersion(std::string_view bucket, std::string_view key);

  // True if the copy's node and disk count toward durability right now.
  bool IsCopyAvailable(const proto::BlockCopy& copy);

  // The tombstones that it has made and not handed out. See metadata/deletion_rule.h.
  std::vector<proto::CopyRecord>& new_tombstones() { return new_tombstones_; }

  // Numbers the writes to shared tables so far as one change. See metadata/root_changes.h.
  void FinishRootChange();
  void Finish();

 private:
  void NoteWrite(const std::string& key, std::string_view value);
  void WriteSpaceCounters();

  KeyValueTransaction& store_;
  const Environment& environment_;
  std::string request_id_;
  size_t written_bytes_ = 0;
  std::optional<proto::CursorRecord> cursors_;
  absl::flat_hash_map<int, int64_t> space_deltas_;
  uint8_t space_shard_index_ = 0;
  std::map<std::string, proto::BucketUsage, std::less<>> usage_deltas_;
  std::map<std::string, proto::JobCounters> job_counters_;
  std::map<std::string, BucketRules, std::less<>> bucket_rules_;
  absl::flat_hash_map<std::string, std::string> object_versions_;  // By store key.
  std::vector<std::string> shared_keys_;                           // That it has written.
  bool is_partitioned_ = false;
  bool is_root_unreachable_ = false;
  bool is_node_cache_valid_ = false;
  std::vector<proto::CopyRecord> new_tombstones_;
};

}  // namespace stripeline::metadata
