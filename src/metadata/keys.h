#pragma once

// The keys of the metadata store. docs/metadata-format.md describes the layout.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace stripeline::metadata {

// The first byte of a key. Integers in keys are big-endian, so they sort numerically. Stores of
// version 0.2.1 may have entries under 'L', which nothing reads.
enum class Table : char {
  kSingleton = 'M',        // name -> ClusterRecord, CursorRecord, LeaseRecord or SpaceCounters
  kBucket = 'B',           // bucket -> BucketRecord
  kRetainedObject = '7',   // bucket, NUL, key, NUL, removal ID -> RetainedObjectRecord
  kExpirationQueue = '8',  // due time, age origin, key of the store -> nothing
  kBackfill = '9',         // See metadata/expiration_queue.cc.
  kBucketUsage = 'V',      // bucket, NUL, shard index -> BucketUsage
  kObject = 'o',           // bucket, NUL, key -> ObjectRecord
  kUpload = 'U',           // bucket, NUL, key, NUL, upload ID -> UploadRecord
  kPart = 'P',             // upload ID, part number -> PartRecord
  kRelease = 'z',          // first block ID, offset if packed -> ReleaseRecord
  kClosedUpload = 'Z',     // upload ID -> ClosedUploadRecord
  kCompletion = 'C',       // upload ID, bucket -> ObjectRecord, without extents and headers
  kCompletionQueue = 'E',  // Unix time, upload ID, bucket -> nothing
  kDeletedBucket = 'D',    // bucket -> nothing
  kCopyIntents = 'I',      // bucket, NUL, key -> CopyIntentsRecord
  kBlock = 'b',            // block ID -> BlockRecord
  kBlockReads = 'r',       // block ID -> BlockReadRecord
  kUnarchived = 'u',       // write sequence -> UnarchivedRecord
  kBacklog = 'm',          // write sequence -> UnarchivedRecord, without keys
  kDamaged = 'd',          // block ID -> nothing
  kHoles = 'h',            // block ID, segment offset -> HoleRecord
  kForward = 'f',          // original block ID -> ForwardRecord
  kSparseBlock = 'y',      // block ID -> nothing
  kTailBlock = 'T',        // block ID -> nothing
  kColocated = 'l',        // live copies in one rack, block ID -> nothing
  kCopy = 'c',             // node ID, copy ID -> CopyRecord
  kCopyDigest = 'j',       // node ID, first byte of a copy ID -> CopyDigest
  kScanProgress = 'F',     // name -> a message of proto/scans.proto
  kTombstone = 't',        // node ID, copy ID -> CopyRecord
  kStripe = 's',           // stripe ID -> StripeRecord
  kSpareStripe = 'q',      // stripe ID -> nothing
  kHotBlock = 'k',         // block ID -> nothing
  kSparseStripe = 'x',     // stripe ID -> nothing
  kCompactionIndex = 'S',  // order, gain rank or Unix time, block or stripe ID -> nothing
  kQuarantine = 'Q',       // node ID, copy ID -> nothing
  kQuarantineQueue = 'Y',  // start time, node ID, copy ID -> CopyRecord
  kAttemptOutput = 'X',    // node ID, copy ID -> nothing
  kProposal = 'O',         // node ID, copy ID -> OfferFilesRequest with one file
  kOperation = 'w',        // operation ID -> OperationRecord
  kListedCopy = 'p',       // operation ID, copy ID -> ListedCopyRecord
  kReservation = 'v',      // copy ID -> operation ID
  kPin = 'i',              // block ID -> attempt ID
  kOpenAttempt = 'a',      // epoch, operation ID -> nothing
  kExpiry = 'e',           // Unix time, operation ID -> nothing
  kResult = 'g',           // issue time, request ID -> the serialized response
  kNode = 'n',             // node ID -> NodeRecord
  kNodeName = 'N',         // name -> node ID
  kRack = 'R',             // rack ID -> RackRecord
  kAccessKey = 'A',        // access key -> AccessKeyRecord
  kJob = 'J',              // job ID -> StoredJob, without its counters
  kJobCounters = 'K',      // job ID -> JobCounters
  kGroup = 'G',            // group ID -> GroupRecord
  kRootChange = 'H',       // change number -> RootChangeRecord
  kNodeNotice = 'W',       // node ID -> NodeNotice
  kSlotClaims = '#',       // group ID -> SlotClaims
  kNameChange = '<',       // sequence -> NameChange
  kFinishedImport = '=',   // move ID -> ImportNamesResponse
  kReleaseOutbox = '>',    // owner's group ID, sequence -> QueuedRelease
};

// Whether the root passes the key's table on to the other groups. See metadata/root_copy.h.
constexpr bool IsSharedKey(std::string_view key) {
  const auto table = static_cast<Table>(key.front());
  return table == Table::kAccessKey || table == Table::kBucket || table == Table::kJob ||
         table == Table::kNodeName || table == Table::kRack || table == Table::kNode;
}

inline constexpr std::string_view kSeparator{"\0", 1};

inline void AppendKeyPart(std::string& key, std::string_view part) { key.append(part); }

template <std::unsigned_integral Integer>
void AppendKeyPart(std::string& key, Integer part) {
  for (int shift = 8 * (static_cast<int>(sizeof(Integer)) - 1); shift >= 0; shift -= 8) {
    key.push_back(static_cast<char>(part >> shift));
  }
}

// Unix times before 1970 sort as 0.
inline void AppendKeyPart(std::string& key, int64_t unix_ms) {
  AppendKeyPart(key, static_cast<uint64_t>(unix_ms < 0 ? 0 : unix_ms));
}

// Returns the key, or key prefix, that consists of `parts` in `table`.
template <typename... Parts>
std::string MakeKey(Table table, const Parts&... parts) {
  std::string key(1, static_cast<char>(table));
  (AppendKeyPart(key, parts), ...);
  return key;
}

// Returns the integer at the start of `bytes`.
template <std::unsigned_integral Integer>
Integer DecodeKeyInteger(std::string_view bytes) {
  Integer value = 0;
  for (const char byte : bytes.substr(0, sizeof(Integer))) {
    value = (value << 8U) | static_cast<unsigned char>(byte);
  }
  return value;
}

// Returns the ID with which `key` ends.
inline std::string GetTrailingId(std::string_view key) {
  return std::string(key.substr(key.size() - kIdSizeBytes));
}

// Returns the bucket in a key that starts with a table, a bucket and NUL.
inline std::string_view GetKeyBucket(std::string_view key) {
  return key.substr(1, key.find(kSeparator) - 1);
}

inline std::string MakeObjectKey(std::string_view bucket, std::string_view key) {
  return MakeKey(Table::kObject, bucket, kSeparator, key);
}

inline std::string MakeUploadKey(std::string_view bucket, std::string_view key,
                                 std::string_view upload_id) {
  return MakeKey(Table::kUpload, bucket, kSeparator, key, kSeparator, upload_id);
}

inline constexpr std::string_view kClusterKey = "Mcluster";
inline constexpr std::string_view kCursorKey = "Mcursors";
inline constexpr std::string_view kLeaseKey = "Mlease";
// Only in a root that was configured with several groups: its SlotMap and latest RootPosition.
inline constexpr std::string_view kSlotMapKey = "Mslot_map";
inline constexpr std::string_view kRootPositionKey = "Mroot_position";
// Only in the other groups: a GroupMembership.
inline constexpr std::string_view kMembershipKey = "Mmembership";
// The SlotSet that this group owns. Absent in a cluster of one group.
inline constexpr std::string_view kOwnedSlotsKey = "Mowned_slots";
inline constexpr std::string_view kSlotStateKey = "Mslot_state";
// Only in the source of a move: an OutgoingMove, its latest ImportNamesRequest and, until the
// handover, its SlotSet.
inline constexpr std::string_view kOutgoingMoveKey = "Mslot_move";
inline constexpr std::string_view kOutgoingBatchKey = "Mslot_batch";
inline constexpr std::string_view kMovingSlotsKey = "Mslot_moving";

// The space counters are the sum of several records; see Reader::GetSpace.
inline constexpr uint8_t kSpaceShardCount = 16;
inline std::string MakeSpaceKey(uint8_t shard_index) {
  return shard_index == 0 ? "Mspace" : MakeKey(Table::kSingleton, "space", shard_index);
}

}  // namespace stripeline::metadata
