#pragma once

// The source's side of a move of hash slots (models/slot_move.pml); slot_imports.cc has the other,
// and meta/slot_mover.h runs the steps.
//
// The source copies the slots' names in *batches*, while it serves them and logs their changes. It
// stores each batch before it sends it, under a random ID that the next one names, so neither side
// can take a batch of a lost history for its own. The *handover* gives up the slots and stores the
// last batch, which makes the destination their owner. Blocks stay where they are.
//
// A step fails with Aborted unless `move` is still the stored one.

#include <optional>
#include <string>
#include <vector>

#include "metadata/transaction.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {

// Returns the lowest group that is the target of an owned slot, unless moves must wait.
std::optional<GroupId> FindMoveDestination(const Reader& state);

// Starts to move all slots whose target is that group, and stores an empty first batch.
absl::Status StartMove(Transaction& state);

// Returns what to send for `move`: its stored batch or, if it must not continue, its cancellation.
proto::ImportNamesRequest MakeImportRequest(const Reader& state, const proto::OutgoingMove& move);

struct NameBatch {
  google::protobuf::RepeatedPtrField<proto::ImportNamesRequest::Record> records;
  proto::NameCursor cursor;  // After the batch.
  uint64_t end_change_sequence = 0;
  bool is_complete = false;  // The destination then has every name of this state.
};

// Reads the batch that follows the stored one. It may read tens of thousands of records.
absl::StatusOr<NameBatch> ReadNextBatch(const Reader& state, const proto::OutgoingMove& move);

// These two need the destination to have applied the stored batch.
absl::Status StoreBatch(Transaction& state, const proto::OutgoingMove& move,
                        const NameBatch& batch);
// Call it only once the nodes have witnessed StartMove. It is StoreBatch if too many names have
// changed for one batch. Returns FailedPrecondition while a bucket is being deleted.
absl::Status HandOverSlots(Transaction& state, const proto::OutgoingMove& move);

// Returns the buckets that a deletion has closed. A group that has applied the deletion before it
// gets the slots would keep their uploads.
std::vector<proto::BucketRecord> ListClosedBuckets(const Reader& state);

// Handles a `response` to MakeImportRequest that shows neither the stored batch nor its predecessor
// as the last one of a running import. It ends the move or, after an unnoticed rollback, begins a
// recovery.
absl::Status EndMove(Transaction& state, const proto::OutgoingMove& move,
                     const proto::ImportNamesResponse& response);

void SetDelayCause(Transaction& state, const std::string& cause);

}  // namespace stripeline::metadata
