#include "client/merged_listings.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "client/meta_groups.h"
#include "metadata/hot_replicas.h"
#include "metadata/limits.h"
#include "metadata/slots.h"

namespace stripeline {
namespace {

// A group's count among the next entries is binomial. Fetching this many standard deviations above
// its mean makes a second round trip rare.
constexpr double kFetchMarginDeviations = 3;

// What differs between the two listings.
struct ObjectListing {
  using Request = proto::ListObjectsRequest;
  using Response = proto::ListObjectsResponse;

  static uint32_t GetLimit(const Request& request) { return request.max_keys(); }
  static void SetLimit(Request& request, uint32_t limit) { request.set_max_keys(limit); }
  static auto& GetRecords(Response& page) { return *page.mutable_objects(); }
  static std::string_view GetSuffix(const proto::ListedObject& /*object*/) { return {}; }
  static void ContinueAfter(const Response& page, Request& request) {
    request.set_start_after(page.next_start_after());
  }
  static void SetEnd(std::string_view name, std::string_view /*suffix*/, Response& page) {
    page.set_next_start_after(std::string(name));
  }
};

struct UploadListing {
  using Request = proto::ListUploadsRequest;
  using Response = proto::ListUploadsResponse;

  static uint32_t GetLimit(const Request& request) { return request.max_uploads(); }
  static void SetLimit(Request& request, uint32_t limit) { request.set_max_uploads(limit); }
  static auto& GetRecords(Response& page) { return *page.mutable_uploads(); }
  static std::string_view GetSuffix(const proto::UploadRecord& upload) {
    return upload.upload_id();
  }
  static void ContinueAfter(const Response& page, Request& request) {
    request.set_after_key(page.next_after_key());
    request.set_after_upload_id(page.next_after_upload_id());
  }
  static void SetEnd(std::string_view name, std::string_view suffix, Response& page) {
    page.set_next_after_key(std::string(name));
    page.set_next_after_upload_id(std::string(suffix));
  }
};

// A k-way merge of the groups' listings, which fetches from each only its expected part of the
// page.
template <typename Listing>
class ListingMerge {
  using Request = Listing::Request;
  using Response = Listing::Response;
  using Record =
      std::remove_reference_t<decltype(Listing::GetRecords(std::declval<Response&>()))>::value_type;

 public:
  ListingMerge(MetaGroups& groups, const Request& request, Duration timeout)
      : groups_(groups),
        timeout_(timeout),
        limit_(std::min(Listing::GetLimit(request), kMaxListEntryCount)) {
    const std::vector<uint32_t> slot_counts = groups.CountSlots();
    for (GroupId group = 0; group < groups.group_count(); ++group) {
      // The root's answer tells whether the bucket exists.
      if (group != kRootGroup && (slot_counts[group] == 0 || limit_ == 0)) continue;
      sources_.push_back({.group = group,
                          .request = request,
                          .slot_fraction = static_cast<double>(slot_counts[group]) / kSlotCount});
    }
  }

  // Covers the answers of Run, unless the bucket is absent or no entry was requested.
  const SlotCoverage& coverage() const { return coverage_; }

  Task<absl::StatusOr<Response>> Run() {
    if (sources_.size() == 1) {
      CO_ASSIGN_OR_RETURN(response_, co_await groups_.root().Call(sources_[0].request, timeout_));
      coverage_.AddAnswer(kRootGroup, response_.owned_slots());
      co_return std::move(response_);
    }
    do {
      std::vector<Task<absl::Status>> fetches;
      for (Source& source : sources_) {
        if (NeedsFetch(source)) fetches.push_back(Fetch(source));
      }
      for (const absl::Status& status : co_await WhenAll(std::move(fetches))) {
        CO_RETURN_IF_ERROR(status);
      }
      while (count_ < limit_ && !std::ranges::any_of(sources_, &Source::IsStarved)) {
        if (!TakeFirstEntry()) co_return std::move(response_);
      }
    } while (count_ < limit_ && response_.outcome() == proto::OBJECT_OK);

    response_.set_truncated(std::ranges::any_of(
        sources_, [](const Source& source) { return source.has_more || !source.entries.empty(); }));
    if (response_.truncated()) Listing::SetEnd(last_name_, last_suffix_, response_);
    co_return std::move(response_);
  }

 private:
  // Points into a page of its source.
  struct Entry {
    std::string_view name;
    std::string_view suffix;
    Record* record = nullptr;  // Null for a common prefix.

    auto GetOrder() const { return std::pair(name, suffix); }
  };

  struct Source {
    GroupId group = 0;
    Request request;  // For its next page.
    double slot_fraction = 0;
    std::deque<Response> pages;
    std::deque<Entry> entries;
    uint32_t taken_count = 0;
    bool has_more = true;

    bool IsStarved() const { return has_more && entries.empty(); }
  };

  // A common prefix can be in every group, so the entries so far correct the slots' estimate.
  double EstimateRemainingCount(const Source& source) const {
    const double fraction =
        count_ == 0 ? source.slot_fraction : static_cast<double>(source.taken_count) / count_;
    return fraction * (limit_ - count_);
  }

  bool NeedsFetch(const Source& source) const {
    return source.IsStarved() || (source.has_more && static_cast<double>(source.entries.size()) <
                                                         EstimateRemainingCount(source));
  }

  Task<absl::Status> Fetch(Source& source) {
    const double mean = EstimateRemainingCount(source);
    const auto needed_count =
        std::min(limit_ - count_,
                 static_cast<uint32_t>(mean + (kFetchMarginDeviations * std::sqrt(mean)) + 3));
    Listing::SetLimit(source.request, needed_count - source.entries.size());
    CO_ASSIGN_OR_RETURN(Response fetched,
                        co_await groups_.group(source.group).Call(source.request, timeout_));
    // Another group that lacks the bucket has yet to learn of it, and so has none of its keys.
    if (source.group == kRootGroup) response_.set_outcome(fetched.outcome());
    coverage_.AddAnswer(source.group, fetched.owned_slots());
    Response& page = source.pages.emplace_back(std::move(fetched));
    source.has_more = page.truncated();
    Listing::ContinueAfter(page, source.request);

    auto prefix = page.common_prefixes().begin();
    const auto add_prefixes_before = [&](const Record* record) {
      for (; prefix != page.common_prefixes().end() && (!record || *prefix < record->key());
           ++prefix) {
        source.entries.push_back({.name = *prefix});
      }
    };
    for (Record& record : Listing::GetRecords(page)) {
      add_prefixes_before(&record);
      source.entries.push_back(
          {.name = record.key(), .suffix = Listing::GetSuffix(record), .record = &record});
    }
    add_prefixes_before(nullptr);
    co_return absl::OkStatus();
  }

  // Moves the lowest entry to the response. Returns false if there is none.
  bool TakeFirstEntry() {
    const Entry* lowest = nullptr;
    for (const Source& source : sources_) {
      if (source.entries.empty()) continue;
      const Entry& entry = source.entries.front();
      if (lowest == nullptr || entry.GetOrder() < lowest->GetOrder()) lowest = &entry;
    }
    if (lowest == nullptr || response_.outcome() != proto::OBJECT_OK) return false;
    const Entry first = *lowest;
    for (Source& source : sources_) {
      if (source.entries.empty() || source.entries.front().GetOrder() != first.GetOrder()) continue;
      source.entries.pop_front();
      ++source.taken_count;
    }
    if (++count_ == limit_) {
      last_name_ = first.name;
      last_suffix_ = first.suffix;
    }
    if (first.record != nullptr) {
      Listing::GetRecords(response_).Add(std::move(*first.record));
    } else {
      response_.add_common_prefixes(std::string(first.name));
    }
    return true;
  }

  MetaGroups& groups_;
  const Duration timeout_;
  const uint32_t limit_;
  std::deque<Source> sources_;
  SlotCoverage coverage_;
  Response response_;
  uint32_t count_ = 0;  // Of the response's entries.
  std::string last_name_;
  std::string last_suffix_;
};

// Repeats the merge while slots move between its answers.
template <typename Listing>
Task<absl::StatusOr<typename Listing::Response>> ListAllSlots(MetaGroups& groups,
                                                              typename Listing::Request request,
                                                              Duration timeout) {
  for (const TimePoint deadline = Clock::now() + timeout;;) {
    ListingMerge<Listing> merge(groups, request, timeout);
    CO_ASSIGN_OR_RETURN(auto page, co_await merge.Run());
    if (page.outcome() != proto::OBJECT_OK || Listing::GetLimit(request) == 0 ||
        merge.coverage().IsComplete()) {
      co_return page;
    }
    CO_RETURN_IF_ERROR(
        co_await FindSlotOwners(groups, merge.coverage().ListDoubtfulSlots(), deadline));
  }
}

// Only the owner of a moved object's first block knows whether it is archived.
Task<absl::Status> MarkArchivedObjects(MetaGroups& groups, proto::ListObjectsResponse& page,
                                       Duration timeout) {
  absl::flat_hash_map<std::string, bool> is_archived;
  proto::LookupBlocksRequest request;
  request.set_follow_forwarding(true);
  for (const proto::ListedObject& object : page.objects()) {
    const std::string& block_id = object.foreign_block_id();
    if (!block_id.empty() && is_archived.emplace(block_id, false).second)
      request.add_block_ids(block_id);
  }
  if (is_archived.empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto found, co_await groups.Call(std::move(request), timeout));
  for (const auto& block : found.blocks())
    is_archived[GetOriginalId(block)] = IsArchivedAndCold(block);
  for (proto::ListedObject& object : *page.mutable_objects()) {
    if (is_archived[object.foreign_block_id()]) object.set_archived(true);
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<proto::ListObjectsResponse>> MergeListings(MetaGroups& groups,
                                                               proto::ListObjectsRequest request,
                                                               Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto page,
                      co_await ListAllSlots<ObjectListing>(groups, std::move(request), timeout));
  CO_RETURN_IF_ERROR(co_await MarkArchivedObjects(groups, page, timeout));
  co_return page;
}

Task<absl::StatusOr<proto::ListUploadsResponse>> MergeListings(MetaGroups& groups,
                                                               proto::ListUploadsRequest request,
                                                               Duration timeout) {
  return ListAllSlots<UploadListing>(groups, std::move(request), timeout);
}

}  // namespace stripeline
