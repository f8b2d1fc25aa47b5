#pragma once

// A group that was rolled back may delete a name that another group now serves. So a release that
// could concern another group waits in an outbox until meta/release_sender.h has had this group's
// history checked:
//
// - that of a *foreign* extent, whose block another group owns, and
// - during a move of this group's slots, every release. It is *held* until the destination has
//   applied a later batch, or has promised never to serve the slots.

#include <optional>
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

// Returns the groups for which releases are queued.
std::vector<GroupId> ListReleaseOwners(const Reader& state);

struct ReleasePage {
  proto::ApplyReleasesRequest request;
  std::vector<uint64_t> sequences;  // Of the entries that it covers, discarded ones included.
};

// Returns the first releases for `owner` that precede `end_sequence`.
ReleasePage ReadReleasePage(const Reader& state, GroupId owner, uint64_t end_sequence);

// Removes the entries of a page, which `owner` has applied.
void RemoveReleases(Transaction& state, GroupId owner, const std::vector<uint64_t>& sequences);

}  // namespace stripeline::metadata
