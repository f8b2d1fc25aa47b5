// Lookups and listings of buckets, objects and multipart uploads.

#include <algorithm>
#include <set>
#include <span>

#include "metadata/block_copies.h"
#include "metadata/completed_uploads.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/hot_replicas.h"
#include "metadata/limits.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/object_version.h"
#include "metadata/objects.h"
#include "metadata/policy.h"
#include "metadata/recovery.h"
#include "packing/block_origin.h"
#include "packing/object_page.h"

namespace stripeline::metadata {
namespace {

constexpr int kMaxLookupBlocks = 1024;
// A page of large objects ends early, which bounds the time spent decoding their records.
constexpr size_t kMaxListedValueBytes = 32 * kMiB;
// These bound the memory that a download or copy holds for its object's record.
constexpr size_t kMaxUnpagedRecordBytes = 16 * kKiB;
constexpr int kMaxPageExtentCount = 512;

struct RequestedRange {
  uint64_t offset = 0;
  uint64_t length = 0;  // 0 for the rest of the object.

  bool EndsBefore(uint64_t position) const {
    return length != 0 && position > offset && position - offset >= length;
  }
};

// `first_extent` is empty if the object is.
bool IsArchived(const Reader& state, const proto::Extent& first_extent) {
  if (first_extent.block_id().empty()) return false;
  const std::optional<proto::BlockRecord> block = state.FindCurrentBlock(first_extent.block_id());
  return block && IsArchivedAndCold(*block);
}

bool IsForeign(const Reader& state, const proto::Extent& first_extent) {
  return !first_extent.block_id().empty() && state.IsForeign(first_extent.block_id());
}

// Sets `object` and `page` of `response`. Returns `range`, or that of the requested part.
RequestedRange SetObjectPage(ObjectIndex index, const proto::LookupObjectRequest& request,
                             RequestedRange range, proto::LookupObjectResponse& response) {
  proto::ObjectRecord& object = *response.mutable_object();
  object = std::move(index.object);
  proto::ObjectPage& page = *response.mutable_page();
  page.set_part_count(index.parts.size());
  if (!index.extents.empty()) {
    *page.mutable_first_extent() = ParseRecord<proto::Extent>(index.extents.front().message);
  }
  if (request.part_number() != 0 && request.part_number() <= index.parts.size()) {
    for (const EncodedSegment& part : std::span(index.parts).first(request.part_number() - 1)) {
      page.set_part_offset(page.part_offset() + part.length);
    }
    const EncodedSegment& part = index.parts[request.part_number() - 1];
    *object.add_parts() = ParseRecord<proto::ObjectPart>(part.message);
    range = {.offset = page.part_offset(), .length = part.length};
  }
  if (request.max_block_count() == 0) return range;
  uint64_t extent_end = 0;
  for (const EncodedSegment& extent : index.extents) {
    if (range.EndsBefore(extent_end) || object.extents_size() == kMaxPageExtentCount) break;
    extent_end += extent.length;
    if (extent_end <= range.offset) {
      page.set_extent_offset(extent_end);
    } else {
      *object.add_extents() = ParseRecord<proto::Extent>(extent.message);
    }
  }
  return range;
}

// An absent block fails only this lookup. Aborting would stop each member that the client tries.
absl::Status AddRequestedBlocks(const Reader& state, const proto::LookupObjectRequest& request,
                                RequestedRange range, proto::LookupObjectResponse& response) {
  const auto max_block_count = std::min<int64_t>(request.max_block_count(), kMaxLookupBlocks);
  uint64_t extent_end = response.page().extent_offset();
  for (const proto::Extent& extent : response.object().extents()) {
    const uint64_t extent_begin = extent_end;
    extent_end += extent.length();
    if (extent_end <= range.offset) continue;
    if (range.EndsBefore(extent_begin) || response.blocks_size() >= max_block_count) break;
    std::optional<proto::BlockRecord> block = state.FindCurrentBlock(extent.block_id());
    if (!block && state.IsForeign(extent.block_id())) break;
    if (!block) {
      return absl::DataLossError("the object's block has no record: block_id=" +
                                 EncodeHex(extent.block_id()));
    }
    state.NoteLookup(*block);
    *response.add_blocks() = *std::move(block);
  }
  return absl::OkStatus();
}

void AddStripes(const Reader& state, proto::LookupObjectResponse& response) {
  std::set<std::string_view> stripe_ids;
  for (const proto::BlockRecord& block : response.blocks()) {
    if (!IsStriped(block) || !stripe_ids.insert(block.stripe_id()).second) continue;
    proto::StripeDetail& detail = *response.add_stripes();
    detail = state.GetStripeDetail(
        state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, block.stripe_id())));
    // Decoding does not need the owners, whose keys could multiply the size of the response.
    for (proto::BlockRecord& piece : *detail.mutable_pieces()) {
      piece.clear_bucket();
      piece.clear_key();
    }
  }
}

// A listing of a table whose keys are `table_prefix`, an object key and a fixed-length suffix.
struct Listing {
  std::string table_prefix;
  size_t suffix_length = 0;
  std::string prefix;
  std::string delimiter;
  std::string after_key;  // Common prefixes up to this one are left out.
  std::string begin;      // The first store key that may be returned.
  uint32_t max_count = 0;
};

struct ListingPage {
  std::vector<std::string> common_prefixes;
  bool is_truncated = false;
  std::string last_name;  // The last key or common prefix.
};

// Returns the common prefix that `key` rolls up into, or an empty string.
std::string_view FindCommonPrefix(const Listing& listing, std::string_view key) {
  if (listing.delimiter.empty()) return {};
  const size_t position = key.find(listing.delimiter, listing.prefix.size());
  if (position == std::string_view::npos) return {};
  return key.substr(0, position + listing.delimiter.size());
}

// Seeks past each common prefix, so the cost depends on the page and not on the keys under it.
ListingPage ScanListing(
    const Reader& state, const Listing& listing,
    absl::FunctionRef<void(std::string_view store_key, std::string_view value)> add_entry) {
  ListingPage page;
  uint32_t remaining_count = std::min(listing.max_count, kMaxListEntryCount);
  if (remaining_count == 0 || state.GetOwnedSlots().empty()) return page;
  const std::string end = GetPrefixEnd(listing.table_prefix + listing.prefix);
  std::string next_begin = std::max(listing.begin, listing.table_prefix + listing.prefix);
  size_t value_bytes = 0;

  const auto visit = [&](std::string_view store_key, std::string_view value) {
    if (!OwnsName(state, store_key)) return true;
    std::string_view key = store_key.substr(listing.table_prefix.size());
    key.remove_suffix(listing.suffix_length);
    const std::string common_prefix(FindCommonPrefix(listing, key));
    if (common_prefix.empty() || common_prefix > listing.after_key) {
      page.is_truncated = remaining_count == 0 || value_bytes >= kMaxListedValueBytes;
      if (page.is_truncated) return false;
      --remaining_count;
      page.last_name = common_prefix.empty() ? key : common_prefix;
      if (common_prefix.empty()) {
        value_bytes += value.size();
        add_entry(store_key, value);
        return true;
      }
      page.common_prefixes.push_back(common_prefix);
    }
    next_begin = GetPrefixEnd(listing.table_prefix + common_prefix);
    return false;
  };
  while (next_begin < end) state.store().Scan(std::exchange(next_begin, end), end, visit);
  return page;
}

template <typename Response>
void SetListingPage(const Reader& state, ListingPage& page, Response& response) {
  response.set_owned_slots(state.EncodeOwnedSlots());
  for (std::string& prefix : page.common_prefixes) response.add_common_prefixes(std::move(prefix));
  response.set_truncated(page.is_truncated);
}

template <typename Response>
Response MakeResponse(proto::ObjectOutcome outcome) {
  Response response;
  response.set_outcome(outcome);
  return response;
}

}  // namespace

absl::StatusOr<proto::ListBucketsResponse> ListBuckets(const Reader& state,
                                                       const proto::ListBucketsRequest& request) {
  proto::ListBucketsResponse response;
  const std::string key = MakeKey(Table::kBucket, request.bucket());
  if (request.bucket().empty()) {
    response.set_next_page_token(state.ListPage(key, request, *response.mutable_buckets()));
  } else if (auto bucket = state.Find<proto::BucketRecord>(key)) {
    *response.add_buckets() = *std::move(bucket);
  }
  return response;
}

absl::StatusOr<proto::LookupObjectResponse> LookupObject(
    const Reader& state, const proto::LookupObjectRequest& request) {
  proto::LookupObjectResponse response;
  if (auto completion =
          FindCompletion(state, request.bucket(), request.key(), request.completed_upload_id())) {
    *response.mutable_object() = *std::move(completion);
    return response;
  }
  const std::optional<std::string> value =
      FindEncodedObject(state, request.bucket(), request.key());
  if (!value) {
    return MakeResponse<proto::LookupObjectResponse>(state.HasBucket(request.bucket())
                                                         ? proto::OBJECT_NO_SUCH_KEY
                                                         : proto::OBJECT_NO_SUCH_BUCKET);
  }
  const std::string store_key = MakeObjectKey(request.bucket(), request.key());
  RequestedRange range{.offset = request.offset(), .length = request.length()};
  if (request.allows_partial() && value->size() > kMaxUnpagedRecordBytes) {
    range = SetObjectPage(IndexObject(store_key, *value), request, range, response);
  } else {
    *response.mutable_object() = DecodeObject(store_key, *value);
  }
  RETURN_IF_ERROR(AddRequestedBlocks(state, request, range, response));
  const proto::Extent& first_extent = GetFirstExtent(response);
  const bool has_first_block =
      !response.blocks().empty() && GetOriginalId(response.blocks(0)) == first_extent.block_id();
  response.set_archived(has_first_block ? IsArchivedAndCold(response.blocks(0))
                                        : IsArchived(state, first_extent));
  response.set_is_first_block_foreign(!has_first_block && IsForeign(state, first_extent));
  response.set_may_expire(MayExpireObjects(state, request.bucket()));
  if (response.object().attributes().is_public()) {
    // A gateway learns of a suspended policy only at its next poll.
    response.set_is_acl_suspended(AreObjectAclsSuspended(state) || IsPolicySuspended(state));
  }
  if (request.with_stripes()) AddStripes(state, response);
  if (request.with_version()) {
    response.set_version(ComputeObjectVersion(state, request.bucket(), request.key()));
  }
  return response;
}

absl::StatusOr<proto::LookupObjectsResponse> LookupObjects(
    const Reader& state, const proto::LookupObjectsRequest& request) {
  constexpr size_t kMaxResponseBytes = 32 * kKiB;
  RETURN_IF_ERROR(CheckCount("lookups", request.lookups_size(), kMaxBatchedLookupCount));
  proto::LookupObjectsResponse response;
  size_t response_bytes = 0;
  for (const proto::LookupObjectRequest& lookup : request.lookups()) {
    if (!state.OwnsKey(lookup.bucket(), lookup.key())) {
      response.add_results()->set_outcome(proto::OBJECT_MOVED);
      continue;
    }
    const Reader lookup_state = state;
    absl::StatusOr<proto::LookupObjectResponse> result = LookupObject(lookup_state, lookup);
    // One that must wait for the root is repeated alone.
    if (!result.ok() ||
        (lookup_state.root_need() != RootNeed::kNone && state.Contains(kMembershipKey)))
      break;
    response_bytes += result->ByteSizeLong();
    *response.add_results() = *std::move(result);
    if (response_bytes >= kMaxResponseBytes) break;
  }
  return response;
}

absl::StatusOr<proto::ListObjectsResponse> ListObjects(const Reader& state,
                                                       const proto::ListObjectsRequest& request) {
  if (!state.HasBucket(request.bucket())) {
    return MakeResponse<proto::ListObjectsResponse>(proto::OBJECT_NO_SUCH_BUCKET);
  }
  const Listing listing{
      .table_prefix = MakeObjectKey(request.bucket(), ""),
      .prefix = request.prefix(),
      .delimiter = request.delimiter(),
      .after_key = request.start_after(),
      .begin = MakeObjectKey(request.bucket(), request.start_after()) + '\0',
      .max_count = request.max_keys(),
  };
  proto::ListObjectsResponse response;
  ListingPage page = ScanListing(state, listing, [&](std::string_view key, std::string_view value) {
    const proto::ObjectRecord object = DecodeObject(key, value);
    proto::ListedObject& listed = *response.add_objects();
    listed.set_key(object.key());
    listed.set_size(object.size());
    listed.set_etag(object.etag());
    listed.set_modified_at_unix_ms(object.modified_at_unix_ms());
    listed.set_storage_class(object.attributes().storage_class());
    if (const proto::Extent& extent = GetFirstExtent(object); IsForeign(state, extent)) {
      listed.set_foreign_block_id(extent.block_id());
    } else {
      listed.set_archived(IsArchived(state, extent));
    }
  });
  SetListingPage(state, page, response);
  if (page.is_truncated) response.set_next_start_after(page.last_name);
  return response;
}

absl::StatusOr<proto::ListUploadsResponse> ListUploads(const Reader& state,
                                                       const proto::ListUploadsRequest& request) {
  if (!state.HasBucket(request.bucket())) {
    return MakeResponse<proto::ListUploadsResponse>(proto::OBJECT_NO_SUCH_BUCKET);
  }
  const Listing listing{
      .table_prefix = MakeKey(Table::kUpload, request.bucket(), kSeparator),
      .suffix_length = kSeparator.size() + kIdSizeBytes,
      .prefix = request.prefix(),
      .delimiter = request.delimiter(),
      .after_key = request.after_key(),
      .begin = GetPrefixEnd(
          MakeUploadKey(request.bucket(), request.after_key(), request.after_upload_id())),
      .max_count = request.max_uploads(),
  };
  proto::ListUploadsResponse response;
  ListingPage page = ScanListing(state, listing, [&](std::string_view, std::string_view value) {
    auto upload = ParseRecord<proto::UploadRecord>(value);
    upload.mutable_attributes()->clear_headers();
    upload.mutable_attributes()->clear_user_metadata();
    *response.add_uploads() = upload;  // A move would retain the memory of the cleared fields.
  });
  SetListingPage(state, page, response);
  if (page.is_truncated) {
    response.set_next_after_key(page.last_name);
    if (!response.uploads().empty() && response.uploads().rbegin()->key() == page.last_name) {
      response.set_next_after_upload_id(response.uploads().rbegin()->upload_id());
    }
  }
  return response;
}

absl::StatusOr<proto::ListPartsResponse> ListParts(const Reader& state,
                                                   const proto::ListPartsRequest& request) {
  auto response = MakeResponse<proto::ListPartsResponse>(
      CheckUploadExists(state, request.bucket(), request.key(), request.upload_id()));
  if (response.outcome() != proto::OBJECT_OK) return response;
  *response.mutable_upload() = state.Get<proto::UploadRecord>(
      MakeUploadKey(request.bucket(), request.key(), request.upload_id()));
  if (request.max_parts() == 0) return response;
  const uint32_t recovery_number = ReadRecoveryNumber(state);
  state.store().Scan(
      MakeKey(Table::kPart, request.upload_id(), request.after_part_number()) + '\0',
      GetPrefixEnd(MakeKey(Table::kPart, request.upload_id())),
      [&](std::string_view, std::string_view value) {
        response.set_truncated(std::cmp_equal(response.parts_size(), request.max_parts()));
        if (response.truncated()) return false;
        proto::PartRecord& part = *response.add_parts();
        part = ParseRecord<proto::PartRecord>(value);
        if (!request.with_restored_extents() || part.recovery_number() == recovery_number) {
          part.clear_extents();
        }
        return true;
      });
  return response;
}

}  // namespace stripeline::metadata
