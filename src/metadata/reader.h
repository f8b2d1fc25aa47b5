#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "metadata/key_value.h"
#include "metadata/keys.h"
#include "metadata/limits.h"
#include "metadata/slot_set.h"
#include "proto/meta.pb.h"

namespace stripeline::metadata {

inline constexpr int kMaxPageEntries = 10'000;
inline constexpr size_t kMaxPageValueBytes = 4 * kMiB;

// Aborts on a malformed value: the store checksums what it holds, so that is a bug.
template <typename Record>
Record ParseRecord(std::string_view value) {
  Record record;
  STRIPELINE_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
  return record;
}

// Receives each block whose location a query returns for a read.
using LookupObserver = std::function<void(const proto::BlockRecord&)>;

enum class RootNeed : uint8_t { kNone, kPreferred, kRequired };

// Typed access to a consistent view of the store, which must outlive the reader.
class Reader {
 public:
  explicit Reader(const KeyValueReader& store, const LookupObserver* observer = nullptr)
      : store_(store), observer_(observer) {}

  void NoteLookup(const proto::BlockRecord& block) const {
    if (observer_ != nullptr) (*observer_)(block);
  }

  const KeyValueReader& store() const { return store_; }
  bool Contains(std::string_view key) const { return store_.Get(key).has_value(); }

  template <typename Record>
  std::optional<Record> Find(std::string_view key) const {
    const std::optional<std::string> value = store_.Get(key);
    if (!value) return std::nullopt;
    return ParseRecord<Record>(*value);
  }

  // For a record that an index or another record refers to. Aborts if it is absent.
  template <typename Record>
  Record Get(std::string_view key) const {
    const std::optional<std::string> value = store_.Get(key);
    STRIPELINE_CHECK(value.has_value());
    return ParseRecord<Record>(value.value_or(""));
  }

  // For singletons, which start empty.
  template <typename Record>
  Record GetOrDefault(std::string_view key) const {
    return ParseRecord<Record>(store_.Get(key).value_or(""));
  }

  // Returns the records whose keys start with `prefix`, in key order.
  template <typename Record>
  std::vector<Record> List(std::string_view prefix, size_t max_count = SIZE_MAX) const {
    std::vector<Record> records;
    store_.ScanPrefix(prefix, [&](std::string_view, std::string_view value) {
      records.push_back(ParseRecord<Record>(value));
      return records.size() < max_count;
    });
    return records;
  }

  // Returns up to `max_count` keys in [begin, end).
  std::vector<std::string> ListKeys(std::string_view begin, std::string_view end,
                                    size_t max_count) const;

  // Visits one page of the entries under `prefix` and returns the next page's token. A page ends
  // at `limit` entries or, to bound the response, at a few MiB of values. The last page ends
  // before `end_token`, if that is not empty.
  std::string ScanPage(const std::string& prefix, const std::string& page_token, uint32_t limit,
                       absl::FunctionRef<void(std::string_view key, std::string_view value)> visit,
                       const std::string& end_token = {}) const;

  // Adds the records under `prefix` to `records`: one page if request.is_paged(), and otherwise
  // all. Returns the next page's token.
  template <typename Request, typename Record>
  std::string ListPage(const std::string& prefix, const Request& request,
                       google::protobuf::RepeatedPtrField<Record>& records) const {
    std::string page_token = request.page_token();
    do {
      page_token = ScanPage(prefix, page_token, kMaxListEntryCount,
                            [&](std::string_view, std::string_view value) {
                              records.Add(ParseRecord<Record>(value));
                            });
    } while (!request.is_paged() && !page_token.empty());
    return page_token;
  }

  // An object's record can have megabytes, which take long to decode and, once released, fill a
  // transaction. A request that names many objects stops when they exceed a budget.
  void AddDecodedObjectBytes(size_t byte_count) const { decoded_object_bytes_ += byte_count; }
  bool IsOverObjectBudget() const { return decoded_object_bytes_ > 512 * kKiB; }

  std::optional<proto::BlockRecord> FindBlock(std::string_view block_id) const {
    return Find<proto::BlockRecord>(MakeKey(Table::kBlock, block_id));
  }
  // Returns the block that holds the extents which name `block_id`, with its kept_runs. Only the
  // own ID of a merged block gives those of all its originals.
  std::optional<proto::BlockRecord> FindCurrentBlock(std::string_view block_id) const;
  void AddKeptRuns(proto::BlockRecord& block) const;
  proto::BlockRecord GetBlock(std::string_view block_id) const {
    return Get<proto::BlockRecord>(MakeKey(Table::kBlock, block_id));
  }
  std::optional<proto::StripeRecord> FindStripe(std::string_view stripe_id) const {
    return Find<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id));
  }
  std::optional<proto::CopyRecord> FindCopy(NodeId node_id, std::string_view copy_id) const {
    return Find<proto::CopyRecord>(MakeKey(Table::kCopy, node_id, copy_id));
  }
  bool HasBucket(std::string_view bucket) const {
    const auto record = Find<proto::BucketRecord>(MakeKey(Table::kBucket, bucket));
    if (!record) RequireCurrentRoot();
    // Its deletion may have taken effect.
    if (record && !record->closing_id().empty()) PreferCurrentRoot();
    return record.has_value();
  }

  // A group's copy of the root's tables may lag (metadata/root_copy.h). A handler calls one of
  // these if its result would then be wrong. That result is discarded, and the request runs again
  // once the group has caught up. If the root is unreachable, the request fails after the first,
  // and keeps its result after the second. Neither has any effect in the root.
  void RequireCurrentRoot() const { root_need_ = RootNeed::kRequired; }
  void PreferCurrentRoot() const { root_need_ = std::max(root_need_, RootNeed::kPreferred); }
  // Returns `status`, a check of a node's record or health, and prefers the root if it has failed.
  absl::Status ConfirmNodeError(absl::Status status) const {
    if (!status.ok()) PreferCurrentRoot();
    return status;
  }
  RootNeed root_need() const { return root_need_; }

  GroupId GetGroup() const;
  // A store also holds names of other slots. See metadata/name_tables.h.
  const SlotSet& GetOwnedSlots() const { return LoadOwnership().slots; }
  bool OwnsAllSlots() const { return LoadOwnership().is_full; }
  bool OwnsKey(std::string_view bucket, std::string_view key) const;
  // For the `owned_slots` of a response.
  std::string EncodeOwnedSlots() const { return store_.Get(kOwnedSlotsKey).value_or(""); }
  // Returns whether another group owns the block of an extent, so that this store lacks its record.
  bool IsForeign(std::string_view block_id) const;
  // Returns the slots whose names this group is copying to another, if any.
  const std::optional<SlotSet>& GetMovingSlots() const;

  // Returns InvalidArgument for an unknown node.
  absl::StatusOr<proto::NodeRecord> GetNode(NodeId node_id) const;
  proto::StripeDetail GetStripeDetail(proto::StripeRecord stripe) const;
  proto::SpaceCounters GetSpace() const;
  bool AreDeletesFrozen() const;
  // Returns PermissionDenied unless `epoch` is that of the current lease.
  absl::Status CheckEpoch(uint64_t epoch) const;

 protected:
  // Call it after a write of `key`.
  void InvalidateCache(std::string_view key) {
    if (key == kOwnedSlotsKey) ownership_.reset();
    if (key == kMovingSlotsKey) moving_slots_.reset();
    if (key == kMembershipKey) group_.reset();
  }

 private:
  struct Ownership {
    SlotSet slots;
    bool is_full = false;
  };

  const Ownership& LoadOwnership() const;

  mutable std::optional<GroupId> group_;
  mutable std::optional<Ownership> ownership_;
  mutable std::optional<std::optional<SlotSet>> moving_slots_;
  const KeyValueReader& store_;
  const LookupObserver* observer_;
  mutable size_t decoded_object_bytes_ = 0;
  mutable RootNeed root_need_ = RootNeed::kNone;
};

// Adds the record of its one disk to a node that version 0.1.0 stored.
void AddImplicitDisk(proto::NodeRecord& node);

// Adds `delta` to a field of `space`, such as kObjectCountFieldNumber.
void AddToSpaceCounter(proto::SpaceCounters& space, int field_number, int64_t delta);
void AddSpaceCounters(proto::SpaceCounters& space, const proto::SpaceCounters& addition);

// Returns `limit`, or kMaxPageEntries if it is 0 or larger.
uint32_t ClampPageLimit(uint32_t limit);

// Return InvalidArgument, naming `field`.
absl::Status CheckId(std::string_view field, std::string_view id);
absl::Status CheckCount(std::string_view field, size_t count, size_t max_count);

}  // namespace stripeline::metadata
