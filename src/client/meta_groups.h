#pragma once

#include <memory>
#include <vector>

#include "client/bucket_deletion.h"
#include "client/conflicts.h"
#include "client/group_batches.h"
#include "client/merged_listings.h"
#include "client/meta_client.h"
#include "net/async.h"

namespace stripeline {

// A method whose group follows from its request. See metadata/method_scope.h.
template <typename Request>
concept RoutedRequest = RootRequest<Request> || KeyRequest<Request> || IdRequest<Request> ||
                        IdBatchRequest<Request> || BucketWideRequest<Request>;

// The clients of all metadata groups (journal/metadata-groups.md):
//
//   co_await groups.Call(lookup);                 // The group follows from the request.
//   co_await groups.group(group).Call(request);   // The records of one group,
//   co_await groups.CallAll(request);             // or of each.
//
// Used from one event loop. It must outlive its pending calls.
class MetaGroups {
 public:
  MetaGroups(const Executor& executor, const TlsContext& tls, const ClusterConfig& config);
  MetaGroups(const MetaGroups&) = delete;
  MetaGroups& operator=(const MetaGroups&) = delete;

  GroupId group_count() const { return static_cast<GroupId>(clients_.size()); }
  MetaClient& root() { return clients_[kRootGroup]; }
  // `group` must be below group_count().
  MetaClient& group(GroupId group) { return clients_.at(group); }
  const MetaClient& group(GroupId group) const { return clients_.at(group); }

  // Returns the owner of a block, copy, stripe, write or attempt, or FailedPrecondition if the
  // configuration lacks that group.
  absl::StatusOr<GroupId> FindIdGroup(std::string_view id) const {
    return FindOwnerGroup(id, group_count());
  }

  // Reads the root's slot map, unless it is known or there is one group. Call does so by itself.
  Task<absl::Status> LoadSlotMap(Duration timeout = kDefaultMetaTimeout);
  // Returns the owner of an object and its uploads. Needs the slot map. Thread-safe.
  GroupId GetKeyGroup(std::string_view bucket, std::string_view key) const;
  // Returns the number of slots of each group. Needs the slot map.
  std::vector<uint32_t> CountSlots() const;

  // Uses one slot map and, as MetaClient::ShareKnownMark, one mark of each group with `other`.
  void ShareState(const MetaGroups& other);

  // As MetaClient::Call on a single group that holds everything: it merges listings, and ends
  // conflicts (client/conflicts.h). The parts of a batch run concurrently, and the response is in
  // request order. If one part fails, so does the call, although other parts may have taken effect.
  template <RoutedRequest Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(Request request,
                                                     Duration timeout = kDefaultMetaTimeout) {
    if constexpr (!RootRequest<Request>) {
      if (group_count() > 1) return CallOwners(std::move(request), timeout);
    }
    return root().Call(std::move(request), timeout);
  }

  // Returns one part for each group that owns an item of `request`, for a caller whose other parts
  // must not wait for a group that is down.
  template <IdBatchRequest Request>
  absl::StatusOr<std::vector<BatchPart<Request>>> SplitByGroup(Request request) const {
    return SplitBatch(std::move(request), group_count());
  }

  // Sends `request` to all groups concurrently. Returns their results by group.
  template <typename Request>
    requires(!RoutedRequest<Request>)
  Task<std::vector<absl::StatusOr<MetaResponseOf<Request>>>> CallAll(
      const Request& request, Duration timeout = kDefaultMetaTimeout) {
    std::vector<Task<absl::StatusOr<MetaResponseOf<Request>>>> calls;
    calls.reserve(clients_.size());
    for (MetaClient& client : clients_) calls.push_back(client.Call(request, timeout));
    return WhenAll(std::move(calls));
  }

  // As MetaClient::VisitPages, for one group after another. Ends at the first error.
  template <typename Request, typename Visitor>
    requires(!RoutedRequest<Request>)
  Task<absl::Status> VisitPages(Request request, Visitor visit,
                                Duration timeout = kDefaultMetaTimeout) {
    for (MetaClient& client : clients_) {
      CO_RETURN_IF_ERROR(co_await client.VisitPages(request, std::ref(visit), timeout));
    }
    co_return absl::OkStatus();
  }

 private:
  struct SlotMap;

  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> CallOwners(Request request, Duration timeout) {
    if constexpr (IdBatchRequest<Request>) {
      CO_ASSIGN_OR_RETURN(auto parts, SplitByGroup(std::move(request)));
      std::vector<Task<absl::StatusOr<MetaResponseOf<Request>>>> calls;
      calls.reserve(parts.size());
      for (const auto& part : parts) calls.push_back(group(part.group).Call(part.request, timeout));
      co_return JoinBatch(parts, co_await WhenAll(std::move(calls)));
    } else if constexpr (IdRequest<Request>) {
      CO_ASSIGN_OR_RETURN(const GroupId owner, FindIdGroup(GetRoutingId(request)));
      co_return co_await group(owner).Call(std::move(request), timeout);
    } else if constexpr (std::same_as<Request, proto::DeleteBucketRequest>) {
      co_return co_await DeleteBucketInAllGroups(*this, std::move(request));
    } else {
      CO_RETURN_IF_ERROR(co_await LoadSlotMap(timeout));
      if constexpr (BucketWideRequest<Request>) {
        co_return co_await MergeListings(*this, std::move(request), timeout);
      } else {
        MetaClient& owner = group(GetKeyGroup(request.bucket(), GetRoutingKey(request)));
        const auto send = [&] { return owner.Call(request, timeout); };
        if constexpr (std::same_as<Request, proto::CommitWriteRequest>) {
          co_return co_await CommitWriteAcrossGroups(*this, request, send);
        } else if constexpr (std::same_as<MetaResponseOf<Request>, proto::ObjectChangeResponse>) {
          co_return co_await RepeatAfterConflicts(*this, request.bucket(), send);
        } else {
          co_return co_await owner.Call(std::move(request), timeout);
        }
      }
    }
  }

  std::vector<MetaClient> clients_;
  std::shared_ptr<SlotMap> slot_map_;
};

}  // namespace stripeline
