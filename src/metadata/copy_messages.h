#pragma once

// Builds the messages that name one copy in a request to the metadata service.

#include <cstdint>
#include <string>
#include <utility>

#include "base/ids.h"
#include "proto/meta.pb.h"
#include "proto/node.pb.h"

namespace stripeline {

inline proto::CopyLocation MakeCopyLocation(NodeId node_id, std::string copy_id) {
  proto::CopyLocation location;
  location.set_copy_id(std::move(copy_id));
  location.set_node_id(node_id);
  return location;
}

// Returns a node's `report` on `copy`, a SourceCopy or an OutputCopy, in the form that commits
// take.
template <typename Copy>
proto::VerifiedCopy MakeVerifiedCopy(const Copy& copy, NodeId node_id, uint64_t incarnation,
                                     const proto::CopyReport& report) {
  proto::VerifiedCopy verified;
  verified.set_block_id(copy.block_id());
  verified.set_copy_id(copy.copy_id());
  verified.set_node_id(node_id);
  verified.set_disk_index(report.disk_index());
  verified.set_disk_generation(report.disk_generation());
  verified.set_incarnation(incarnation);
  verified.set_length(report.length());
  verified.set_crc32c(report.crc32c());
  verified.set_fingerprint(report.fingerprint());
  return verified;
}

inline std::vector<proto::ShortenCopyRequest::MergedSource> ListShortenedSources(
    const proto::ShortenCopyRequest& request) {
  std::vector<proto::ShortenCopyRequest::MergedSource> sources(1);
  *sources[0].mutable_source() = request.source();
  *sources[0].mutable_kept_runs() = request.kept_runs();
  sources.insert(sources.end(), request.merged_sources().begin(), request.merged_sources().end());
  return sources;
}

}  // namespace stripeline
