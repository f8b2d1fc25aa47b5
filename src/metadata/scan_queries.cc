// What fsck and the scrub need to run in parallel and to resume.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "metadata/handlers.h"
#include "metadata/holes.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxProgressNameBytes = 64;
constexpr size_t kMaxProgressBytes = 3 * kMiB;
// A page starts no further object after this many random reads.
constexpr size_t kMaxBlockLookupsPerPage = 4'000;

// Decides from the records alone that an object can be read.
class ObjectFilter {
 public:
  ObjectFilter(const Reader& state, const proto::DumpObjectsRequest& request)
      : state_(state),
        bitmap_(request.readable_node_bitmap()),
        unreadable_disks_(request.unreadable_disks().begin(), request.unreadable_disks().end()) {}

  bool IsReadable(const proto::ObjectRecord& object) {
    return !bitmap_.empty() && std::ranges::all_of(object.extents(), [&](const auto& extent) {
      return ContainsExtent(GetReadableRanges(extent.block_id()), extent);
    });
  }

  bool IsOverBudget() const { return ranges_.size() >= kMaxBlockLookupsPerPage; }

 private:
  bool IsCopyReadable(const proto::BlockCopy& copy) const {
    const size_t index = copy.node_id() / 8;
    return copy.state() != proto::COPY_DAMAGED && index < bitmap_.size() &&
           (static_cast<uint8_t>(bitmap_[index]) & (1U << (copy.node_id() % 8))) != 0 &&
           !unreadable_disks_.contains((copy.node_id() * 256) + copy.disk_index());
  }

  // By the offsets of extents.
  const ByteRanges& GetReadableRanges(const std::string& block_id) {
    const auto [entry, is_new] = ranges_.try_emplace(block_id);
    if (!is_new) return entry->second;
    const auto block = state_.FindCurrentBlock(block_id);
    if (block && std::ranges::any_of(block->copies(),
                                     [&](const auto& copy) { return IsCopyReadable(copy); })) {
      entry->second = OriginMap::FromBlock(*block).MapFromStored(ListLiveRanges(state_, *block));
    }
    return entry->second;
  }

  const Reader& state_;
  const std::string& bitmap_;
  const absl::flat_hash_set<uint32_t> unreadable_disks_;
  absl::flat_hash_map<std::string, ByteRanges> ranges_;  // By block ID.
};

}  // namespace

absl::StatusOr<proto::DumpObjectsResponse> DumpObjects(const Reader& state,
                                                       const proto::DumpObjectsRequest& request) {
  ObjectFilter filter(state, request);
  proto::DumpObjectsResponse response;
  response.set_owned_slots(state.EncodeOwnedSlots());
  const std::string prefix =
      MakeKey(request.is_retained() ? Table::kRetainedObject : Table::kObject, request.bucket(),
              kSeparator);
  const auto add_object = [&](std::string_view key, std::string_view value) {
    if (!OwnsName(state, key)) return;
    if (filter.IsOverBudget()) {
      if (response.next_page_token().empty())
        *response.mutable_next_page_token() = key.substr(prefix.size());
      return;
    }
    proto::ObjectRecord object = request.is_retained()
                                     ? ParseRecord<proto::RetainedObjectRecord>(value).object()
                                     : DecodeObject(key, value);
    if (filter.IsReadable(object)) {
      response.set_omitted_count(response.omitted_count() + 1);
    } else {
      *response.add_objects() = std::move(object);
    }
  };
  std::string next_page_token = state.ScanPage(prefix, request.page_token(), request.limit(),
                                               add_object, request.end_token());
  if (response.next_page_token().empty()) response.set_next_page_token(std::move(next_page_token));
  return response;
}

absl::StatusOr<proto::SkipPageResponse> SkipPage(const Reader& state,
                                                 const proto::SkipPageRequest& request) {
  std::string prefix;
  switch (request.listing()) {
    case proto::SkipPageRequest::BLOCKS:
      prefix = MakeKey(Table::kBlock);
      break;
    case proto::SkipPageRequest::STRIPES:
      prefix = MakeKey(Table::kStripe);
      break;
    case proto::SkipPageRequest::OBJECTS:
      prefix = MakeObjectKey(request.bucket(), "");
      break;
    case proto::SkipPageRequest::RETAINED_OBJECTS:
      prefix = MakeKey(Table::kRetainedObject, request.bucket(), kSeparator);
      break;
    default:
      return absl::InvalidArgumentError(absl::StrCat("unknown listing=", request.listing()));
  }
  proto::SkipPageResponse response;
  response.set_next_page_token(state.ScanPage(prefix, request.page_token(), request.limit(),
                                              [](std::string_view, std::string_view) {}));
  return response;
}

absl::StatusOr<proto::MetaAck> PutScanProgress(Transaction& state,
                                               const proto::PutScanProgressRequest& request) {
  RETURN_IF_ERROR(CheckCount("name", request.name().size(), kMaxProgressNameBytes));
  RETURN_IF_ERROR(CheckCount("progress", request.progress().size(), kMaxProgressBytes));
  std::string key = MakeKey(Table::kScanProgress, request.name());
  if (!request.progress().empty()) {
    state.PutBytes(std::move(key), request.progress());
  } else if (state.Contains(key)) {
    state.Delete(std::move(key));
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::GetScanProgressResponse> GetScanProgress(
    const Reader& state, const proto::GetScanProgressRequest& request) {
  proto::GetScanProgressResponse response;
  response.set_progress(
      state.store().Get(MakeKey(Table::kScanProgress, request.name())).value_or(""));
  return response;
}

}  // namespace stripeline::metadata
