#pragma once

// The progress of fsck and of the scrub is stored in the root metadata group.

#include <string>

#include "client/cluster_view.h"
#include "client/meta_client.h"
#include "maintenance/fsck_report.h"
#include "proto/scans.pb.h"

namespace stripeline {

// Returns whether every process has the requests of parallel and resumable scans.
bool SupportsParallelScans(const ClusterViewWatcher& cluster);

// Leaves `progress` empty if none is stored.
Task<absl::Status> LoadScanProgress(MetaClient& root, std::string name,
                                    google::protobuf::MessageLite& progress);
// An empty `progress` removes the record. An error only makes a later run repeat some work, so it
// is logged.
Task<void> StoreScanProgress(MetaClient& root, std::string name, std::string progress);

// The parts of a check that need not be repeated.
struct FsckProgress {
  static FsckProgress FromProto(const proto::FsckProgress& stored);
  proto::FsckProgress ToProto() const;

  std::map<NodeId, proto::CopyPosition> copy_positions;
  std::map<GroupId, proto::FsckProgress::RecordPosition> record_positions;
  FsckReport findings;  // Of the parts before these positions.
};

}  // namespace stripeline
