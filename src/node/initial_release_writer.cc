#include "node/initial_release_writer.h"

#include <algorithm>

#include "metadata/reader.h"

namespace stripeline {
namespace {

// Of duplicates, returns the most recently used. Returns null if there is none.
const proto::FoundDisk* FindInitialDisk(const proto::RegisterNodeRequest& request) {
  const proto::FoundDisk* found = nullptr;
  for (const proto::FoundDisk& disk : request.disks()) {
    if (disk.disk_id().empty() && (found == nullptr || disk.incarnation() > found->incarnation())) {
      found = &disk;
    }
  }
  return found;
}

}  // namespace

void AddInitialDiskIdentity(proto::RegisterNodeRequest& request) {
  if (const proto::FoundDisk* disk = FindInitialDisk(request)) {
    request.set_stored_cluster_id(disk->cluster_id());
    request.set_stored_node_id(disk->node_id());
  }
}

absl::Status AddInitialDiskDecisions(proto::RegisterNodeRequest& request,
                                     proto::RegisterNodeResponse& response) {
  if (!response.decisions().empty()) return absl::OkStatus();
  constexpr const char* kRefusal =
      "cannot be used until the metadata writer is upgraded from 0.1.0";
  metadata::AddImplicitDisk(*response.mutable_node());
  const proto::DiskRecord& record = response.node().disks(0);
  const proto::FoundDisk* accepted = FindInitialDisk(request);
  if (accepted == nullptr || !record.disk_id().empty() || record.mode() == proto::DISK_RETIRED) {
    return absl::UnavailableError(absl::StrCat("this node's disks ", kRefusal));
  }
  for (proto::FoundDisk& disk : *request.mutable_disks()) {
    // The writer has not reset the generation that an upgraded one recorded.
    disk.set_generation(std::max(disk.generation(), record.generation()));
    proto::DiskDecision& decision = *response.add_decisions();
    if (&disk != accepted) decision.set_refusal(absl::StrCat(disk.path(), " ", kRefusal));
  }
  return absl::OkStatus();
}

}  // namespace stripeline
