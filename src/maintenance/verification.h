#pragma once

// Reading copies in full on their nodes and comparing them with their block records.

#include <string>
#include <vector>

#include "client/meta_client.h"
#include "dispatch/control_channel.h"
#include "proto/node.pb.h"
#include "repair/repair_step.h"

namespace stripeline {

struct BadCopy {
  proto::SourceCopy source;
  std::string cause;
};

// Returns the live and spare copies of a page of at most 10,000 entries of the copy index.
Task<absl::StatusOr<std::vector<ExpectedCopy>>> LookupExpectedCopies(
    MetaClient& meta, const proto::ListCopiesResponse& page);

proto::VerifyCopiesRequest MakeVerifyRequest(std::span<const ExpectedCopy> copies);

// For one copy that may be damaged. GetIntactRanges reads the response.
proto::VerifyCopiesRequest MakeScanRequest(const ExpectedCopy& copy);
// FindBadCopies must have accepted `response`.
ByteRanges GetIntactRanges(const ExpectedCopy& copy, const proto::VerifyCopiesResponse& response);

// Allows for a slow, busy disk.
Duration GetVerifyTimeout(const proto::VerifyCopiesRequest& request);

Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(ControlChannel& channel, NodeId node,
                                                               proto::VerifyCopiesRequest request);

// Returns the copies that are absent or corrupt, or an error if the node could not check one.
absl::StatusOr<std::vector<BadCopy>> FindBadCopies(std::span<const ExpectedCopy> copies,
                                                   const proto::VerifyCopiesResponse& response);

// Returns a request for each of `copies`, which are parities, whose stripe still exists.
Task<absl::StatusOr<std::vector<proto::AddManifestRequest>>> LookupManifests(
    MetaClient& meta, std::span<const ExpectedCopy> copies);

// Returns a request for each parity that `response` reports to lack its manifest. FindBadCopies
// must have accepted `response`.
Task<absl::StatusOr<std::vector<proto::AddManifestRequest>>> LookupMissingManifests(
    MetaClient& meta, std::span<const ExpectedCopy> copies,
    const proto::VerifyCopiesResponse& response);

// Removes the copies that `meta` has tombstoned since they were listed: their files may be gone.
Task<absl::Status> RemoveDeletedCopies(MetaClient& meta, NodeId node, std::vector<BadCopy>& copies);

Task<absl::Status> ReportBadCopy(MetaClient& meta, NodeId node, std::string copy_id,
                                 std::string cause);

}  // namespace stripeline
