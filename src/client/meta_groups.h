#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "client/bucket_deletion.h"
#include "client/conflicts.h"
#include "client/group_batches.h"
#include "client/merged_listings.h"
#include "client/meta_client.h"
#include "client/moved_slots.h"
#include "net/async.h"

namespace stripeline {

class ClusterViewWatcher;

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

  // Thread-safe. It grows only in LoadNewGroups.
  GroupId group_count() const;
  MetaClient& root() { return clients_.front(); }
  // `group` must be below group_count().
  MetaClient& group(GroupId group) {
    if (group >= clients_.size()) CreateClients(group + 1);
    return clients_[group];
  }

  // Adds the groups that the root has published (client/group_discovery.h), also for the objects
  // that share this one's state. Only one of those may call it.
  Task<absl::Status> LoadNewGroups(Duration timeout = kDefaultMetaTimeout);
  // Calls LoadNewGroups whenever the view of `watcher` has more groups.
  Task<void> FollowNewGroups(ClusterViewWatcher& watcher);
  // Calls `visit` for each group now, and for each new one before group_count() includes it.
  void ForEachGroup(std::function<void(GroupId)> visit);

  // Returns the owner of a block, copy, stripe, write or attempt, or FailedPrecondition if the
  // configuration lacks that group.
  absl::StatusOr<GroupId> FindIdGroup(std::string_view id) const {
    return FindOwnerGroup(id, group_count());
  }

  // Reads the root's slot map, unless it is known or there is one group. Call does so by itself.
  Task<absl::Status> LoadSlotMap(Duration timeout = kDefaultMetaTimeout);
  // Returns a slot map that `group` has read after this call began, and takes over what that group
  // knows best: all if it is the root. Concurrent calls share requests.
  Task<absl::StatusOr<std::shared_ptr<const proto::SlotMap>>> ReloadSlotMap(
      GroupId group, Duration timeout = kDefaultMetaTimeout);
  // Return the last known owner of a slot, or of an object and its uploads. It may answer
  // OBJECT_MOVED. These need the slot map, and are thread-safe.
  GroupId GetSlotOwner(SlotIndex slot) const;
  GroupId GetKeyGroup(std::string_view bucket, std::string_view key) const {
    return group_count() == 1 ? kRootGroup : GetSlotOwner(GetKeySlot(bucket, key));
  }
  // Returns the number of slots of each of kMaxGroupCount groups. Needs the slot map.
  std::vector<uint32_t> CountSlots() const;

  // Uses one list of groups, one slot map and, as MetaClient::ShareKnownMark, one mark of each
  // group with `other`. Call it before any other method.
  void ShareState(const MetaGroups& other);

  // As MetaClient::Call on a single group that holds everything: it merges listings, follows moved
  // slots, and ends conflicts (client/conflicts.h). The parts of a batch run concurrently, and the
  // response is in request order. If one part fails, so does the call, although other parts may
  // have taken effect.
  template <RoutedRequest Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(Request request,
                                                     Duration timeout = kDefaultMetaTimeout) {
    if constexpr (KeyRequest<Request> || BucketWideRequest<Request>) {
      // Even the only known group may have given slots away.
      return CallNameOwners(std::move(request), timeout);
    } else {
      if constexpr (!RootRequest<Request>) {
        if (group_count() > 1) return CallIdOwners(std::move(request), timeout);
      }
      return root().Call(std::move(request), timeout);
    }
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
    calls.reserve(group_count());
    for (GroupId id = 0; id < group_count(); ++id)
      calls.push_back(group(id).Call(request, timeout));
    return WhenAll(std::move(calls));
  }

  // As MetaClient::VisitPages, for one group after another. Ends at the first error.
  template <typename Request, typename Visitor>
    requires(!RoutedRequest<Request>)
  Task<absl::Status> VisitPages(Request request, Visitor visit,
                                Duration timeout = kDefaultMetaTimeout) {
    for (GroupId id = 0; id < group_count(); ++id) {
      CO_RETURN_IF_ERROR(co_await group(id).VisitPages(request, std::ref(visit), timeout));
    }
    co_return absl::OkStatus();
  }

 private:
  struct SharedState;

  // The latest slot map that this object has read from one group.
  struct LoadedMap {
    std::shared_ptr<const proto::SlotMap> map;
    uint64_t request_number = 0;  // Of `map`.
    uint64_t request_count = 0;
    bool is_pending = false;
    Condition answered;
  };

  void CreateClients(GroupId group_count);
  bool IsSlotMapLoaded() const;

  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> CallIdOwners(Request request, Duration timeout) {
    if constexpr (IdBatchRequest<Request>) {
      CO_ASSIGN_OR_RETURN(auto parts, SplitByGroup(std::move(request)));
      std::vector<Task<absl::StatusOr<MetaResponseOf<Request>>>> calls;
      calls.reserve(parts.size());
      for (const auto& part : parts) calls.push_back(group(part.group).Call(part.request, timeout));
      co_return JoinBatch(parts, co_await WhenAll(std::move(calls)));
    } else {
      CO_ASSIGN_OR_RETURN(const GroupId owner, FindIdGroup(GetRoutingId(request)));
      co_return co_await group(owner).Call(std::move(request), timeout);
    }
  }

  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> CallNameOwners(Request request, Duration timeout) {
    if (!IsSlotMapLoaded()) CO_RETURN_IF_ERROR(co_await LoadSlotMap(timeout));
    if constexpr (std::same_as<Request, proto::DeleteBucketRequest>) {
      co_return co_await DeleteBucketInAllGroups(*this, std::move(request));
    } else if constexpr (BucketWideRequest<Request>) {
      co_return co_await MergeListings(*this, std::move(request), timeout);
    } else if constexpr (std::same_as<Request, proto::DeleteObjectsRequest>) {
      co_return co_await DeleteAtKeyOwners(*this, std::move(request), timeout);
    } else if constexpr (std::same_as<Request, proto::CommitWriteRequest>) {
      co_return co_await CommitAtKeyOwner(
          *this, request, [&](GroupId owner) { return group(owner).Call(request, timeout); });
    } else {
      for (const TimePoint deadline = Clock::now() + timeout;;) {
        const auto send = [&] {
          return group(GetKeyGroup(request.bucket(), request.key())).Call(request, timeout);
        };
        absl::StatusOr<MetaResponseOf<Request>> response;
        if constexpr (std::same_as<MetaResponseOf<Request>, proto::ObjectChangeResponse>) {
          response = co_await RepeatAfterConflicts(*this, request.bucket(), send);
        } else {
          response = co_await send();
        }
        if (!IsMoved(response)) co_return response;
        std::vector<SlotIndex> slots(1, GetKeySlot(request.bucket(), request.key()));
        CO_RETURN_IF_ERROR(co_await FindSlotOwners(*this, std::move(slots), deadline));
      }
    }
  }

  const Executor executor_;
  const TlsContext tls_;
  std::shared_ptr<SharedState> state_;
  std::deque<MetaClient> clients_;  // Those of new groups are created at their first use.
  std::map<GroupId, LoadedMap> loaded_maps_;
  std::vector<std::function<void(GroupId)>> group_visitors_;
};

}  // namespace stripeline
