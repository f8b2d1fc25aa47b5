#pragma once

#include <cstdint>

#include "proto/buckets.pb.h"
#include "proto/lifecycle.pb.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Where and how `meta` runs a method.
enum class MetaMethodKind : std::uint8_t {
  kQuery,        // Linearizable read on any replica.
  kScan,         // A query that may read thousands of records.
  kTransaction,  // Runs on the writer. Repeating it is harmless.
  kRecorded,     // A transaction whose response is stored and returned to every retry.
  kSoftState,    // Answered from the writer's memory.
};

constexpr bool IsReadOnly(MetaMethodKind kind) {
  return kind == MetaMethodKind::kQuery || kind == MetaMethodKind::kScan;
}

inline constexpr size_t kMaxShortQueryBytes = 2048;

// A query with a large body names many records, so it counts as a scan.
constexpr bool IsLongQuery(MetaMethodKind kind, size_t body_bytes) {
  return kind == MetaMethodKind::kScan || (IsReadOnly(kind) && body_bytes > kMaxShortQueryBytes);
}

// X(name, response, kind): proto::<name>Request is answered with proto::<response>.
// clang-format off
#define STRIPELINE_META_STATE_METHODS(X)                      \
  X(CreateBucket,      ObjectChangeResponse,     kRecorded)    \
  X(DeleteBucket,      ObjectChangeResponse,     kRecorded)    \
  X(CloseBucket,       ObjectChangeResponse,     kRecorded)    \
  X(ReopenBucket,      MetaAck,                  kTransaction) \
  X(CheckBucketEmpty,  ObjectChangeResponse,     kTransaction) \
  X(AddCopyIntent,     ObjectChangeResponse,     kRecorded)    \
  X(RemoveCopyIntents, ObjectChangeResponse,     kTransaction) \
  X(ListBuckets,       ListBucketsResponse,      kQuery)       \
  X(PutBucketSetting,  ObjectChangeResponse,     kRecorded)    \
  X(PollBuckets,       PollBucketsResponse,      kQuery)       \
  X(ReportTraffic,     MetaAck,                  kRecorded)    \
  X(ListBucketUsage,   ListBucketUsageResponse,  kScan)        \
  X(CountStoredObjects, MetaAck,                 kTransaction) \
  X(ResumeLifecycle,   ObjectChangeResponse,     kRecorded)    \
  X(ExpireRecords,     ExpireRecordsResponse,    kTransaction) \
  X(ResetExpirationClock, MetaAck,               kRecorded)    \
  X(GetExpirationStatus, GetExpirationStatusResponse, kScan)   \
  X(ListRetainedObjects, ListRetainedObjectsResponse, kScan)   \
  X(UndeleteObjects,   RetainedObjectOutcomes,   kRecorded)    \
  X(PurgeRetainedObjects, RetainedObjectOutcomes, kRecorded)   \
  X(OpenWrite,         MetaAck,                  kTransaction) \
  X(CommitWrite,       ObjectChangeResponse,     kRecorded)    \
  X(CommitAppends,     CommitAppendsResponse,    kRecorded)    \
  X(CommitBlocks,      MetaAck,                  kRecorded)    \
  X(SealBlocks,        LookupBlocksResponse,     kTransaction) \
  X(ListPackedBlocks,  ListPackedBlocksResponse, kScan)        \
  X(AbortWrite,        AbortWriteResponse,       kTransaction) \
  X(UpdateObject,      ObjectChangeResponse,     kRecorded)    \
  X(DeleteObjects,     ObjectChangeResponse,     kRecorded)    \
  X(LookupObject,      LookupObjectResponse,     kQuery)       \
  X(LookupObjects,     LookupObjectsResponse,    kQuery)       \
  X(LookupBlocks,      LookupBlocksResponse,     kQuery)       \
  X(LookupStripes,     LookupStripesResponse,    kQuery)       \
  X(ListObjects,       ListObjectsResponse,      kScan)        \
  X(CreateUpload,      ObjectChangeResponse,     kRecorded)    \
  X(CompleteUpload,    ObjectChangeResponse,     kRecorded)    \
  X(AbortUpload,       ObjectChangeResponse,     kRecorded)    \
  X(ListParts,         ListPartsResponse,        kScan)        \
  X(ListUploads,       ListUploadsResponse,      kScan)        \
  X(ReportReads,       MetaAck,                  kTransaction) \
  X(ReportBadCopies,   MetaAck,                  kTransaction) \
  X(RegisterNode,      RegisterNodeResponse,     kRecorded)    \
  X(ListNodeCopies,    ListCopiesResponse,       kScan)        \
  X(GetCopyDigests,    GetCopyDigestsResponse,   kScan)        \
  X(MigrateCopyDigests, MetaAck,                 kTransaction) \
  X(SkipPage,          SkipPageResponse,         kScan)        \
  X(PutScanProgress,   MetaAck,                  kTransaction) \
  X(GetScanProgress,   GetScanProgressResponse,  kScan)        \
  X(GetOldestDeletion, GetOldestDeletionResponse, kScan)       \
  X(IsCopyKnown,       IsCopyKnownResponse,      kQuery)       \
  X(ReconcileNode,     MetaAck,                  kTransaction) \
  X(OfferFiles,        OfferFilesResponse,       kTransaction) \
  X(SetNodeMode,       MetaAck,                  kRecorded)    \
  X(GetNode,           NodeRecord,               kQuery)       \
  X(AttachDisks,       RegisterNodeResponse,     kTransaction) \
  X(ChangeDisks,       MetaAck,                  kRecorded)    \
  X(SetMaintenance,    MetaAck,                  kRecorded)    \
  X(ConfirmManifests,  MetaAck,                  kTransaction) \
  X(GetSlotMap,        SlotMap,                  kQuery)       \
  X(GetGroupDirectory, GroupDirectory,           kQuery)       \
  X(PublishGroups,     MetaAck,                  kRecorded)    \
  X(GetGroupStatus,    GroupStatus,              kQuery)       \
  X(SyncGroup,         SyncGroupResponse,        kTransaction) \
  X(SetSlotTargets,    MetaAck,                  kRecorded)    \
  X(AdoptSlots,        MetaAck,                  kRecorded)    \
  X(ImportNames,       ImportNamesResponse,      kTransaction) \
  X(ApplyReleases,     MetaAck,                  kTransaction) \
  X(PutAccessKey,      MetaAck,                  kRecorded)    \
  X(ListAccessKeys,    ListAccessKeysResponse,   kQuery)       \
  X(ConfirmPolicy,     MetaAck,                  kRecorded)    \
  X(AcquireLease,      AcquireLeaseResponse,     kTransaction) \
  X(ReleaseLease,      MetaAck,                  kTransaction) \
  X(GetLease,          LeaseRecord,              kQuery)       \
  X(PutJob,            StoredJob,                kRecorded)    \
  X(DeleteJob,         MetaAck,                  kRecorded)    \
  X(ListJobs,          ListJobsResponse,         kScan)        \
  X(SetShareOverrides, MetaAck,                  kRecorded)    \
  X(SelectColdBlocks,  SelectColdBlocksResponse, kScan)        \
  X(OpenAttempts,      AttemptResults,           kTransaction) \
  X(CommitStripes,     AttemptResults,           kTransaction) \
  X(AbortAttempts,     AttemptResults,           kTransaction) \
  X(ListSpareStripes,  ListStripeIdsResponse,    kScan)        \
  X(ReclaimSpares,     ReclaimSparesResponse,    kTransaction) \
  X(ListHotBlocks,     ListBlocksResponse,       kScan)        \
  X(DropHotReplicas,   ReclaimSparesResponse,    kTransaction) \
  X(ListTombstones,    ListCopiesResponse,       kScan)        \
  X(PurgeCopies,       MetaAck,                  kTransaction) \
  X(UnfreezeDeletes,   MetaAck,                  kTransaction) \
  X(ListDamagedBlocks, ListBlocksResponse,       kScan)        \
  X(ScanPlacements,    PlacementPage,            kScan)        \
  X(ListColocatedBlocks, ListBlocksResponse,     kScan)        \
  X(IndexColocatedBlocks, MetaAck,               kTransaction) \
  X(CommitRepair,      AttemptResult,            kTransaction) \
  X(CommitRepairs,     AttemptResults,           kTransaction) \
  X(ListSparseStripes, ListStripesResponse,      kScan)        \
  X(MigrateCompactionIndex, MetaAck,             kTransaction) \
  X(ListSparseBlocks,  ListBlocksResponse,       kScan)        \
  X(LookupLiveRanges,  LookupLiveRangesResponse, kScan)        \
  X(CommitCompaction,  AttemptResult,            kTransaction) \
  X(SetCompacting,     MetaAck,                  kRecorded)    \
  X(RetireStripe,      MetaAck,                  kTransaction) \
  X(CollectGarbage,    CollectGarbageResponse,   kTransaction) \
  X(ListBlocks,        ListBlocksResponse,       kScan)        \
  X(ListStripes,       ListStripesResponse,      kScan)        \
  X(DumpObjects,       DumpObjectsResponse,      kScan)

#define STRIPELINE_META_SOFT_STATE_METHODS(X)                 \
  X(NodeHeartbeat,     NodeHeartbeatResponse,    kSoftState)   \
  X(CatchUpWithRoot,   MetaAck,                  kSoftState)   \
  X(GetReadRates,      GetReadRatesResponse,     kSoftState)   \
  X(TakePopularBlocks, TakePopularBlocksResponse, kSoftState)  \
  X(GetNodeTable,      NodeTablePage,            kScan)        \
  X(GetClusterView,    ClusterView,              kSoftState)
// clang-format on

// Pairs a request type with its `Response` type and its `kKind`.
template <typename Request>
struct MetaMethod;

#define STRIPELINE_DEFINE_META_METHOD(name, response, kind)       \
  template <>                                                     \
  struct MetaMethod<proto::name##Request> {                       \
    using Response = proto::response;                             \
    static constexpr MetaMethodKind kKind = MetaMethodKind::kind; \
  };
STRIPELINE_META_STATE_METHODS(STRIPELINE_DEFINE_META_METHOD)
STRIPELINE_META_SOFT_STATE_METHODS(STRIPELINE_DEFINE_META_METHOD)
#undef STRIPELINE_DEFINE_META_METHOD

template <typename Request>
using MetaResponseOf = typename MetaMethod<Request>::Response;

}  // namespace stripeline
