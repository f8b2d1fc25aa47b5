#pragma once

// A group that was rolled back may delete a name that another group now serves. So a release that
// could concern another group waits in an outbox until meta/release_sender.h has had this group's
// history checked:
//
// - that of a *foreign* extent, whose block another group owns, and
// - during a move of this group's slots, every release. It is *held* until the destination has
//   applied a later batch, or has promised never to serve the slots.
//
// A restore of the owner loses the releases that it has applied since the backup, and no name is
// left to repeat them. So sent entries stay for a while, and every recovery sends them again.

#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns whether the release of `extent` must go through the outbox.
bool MustQueueRelease(const Reader& state, const proto::Extent& extent);

// All extents of `record` have `owner`.
void QueueRelease(Transaction& state, GroupId owner, proto::ReleaseRecord record);

// Keeps the extents of all queued releases for good, because another group may need them.
void DiscardQueuedReleases(Transaction& state);

// Returns the sequence number of the first release that is held or not yet queued.
uint64_t GetReleaseEnd(const Reader& state);

// Returns the groups for which releases are unsent.
std::vector<GroupId> ListReleaseOwners(const Reader& state);

struct ReleasePage {
  proto::ApplyReleasesRequest request;
  uint64_t end_sequence = 0;  // After the last entry, which may be discarded. 0 without one.
  uint32_t recovery_number = 0;
};

// Returns the first unsent releases for `owner` that precede `end_sequence`.
ReleasePage ReadReleasePage(const Reader& state, GroupId owner, uint64_t end_sequence);

// Records that `owner` has applied `page`, and removes old entries.
void ConfirmReleases(Transaction& state, GroupId owner, const ReleasePage& page);

}  // namespace stripeline::metadata
