#pragma once

#include <memory>
#include <optional>

#include "base/status.h"
#include "net/task.h"
#include "node/disk_set.h"
#include "packing/byte_ranges.h"
#include "proto/node.pb.h"
#include "store/piece_scanner.h"

namespace stripeline {

// A copy that background work reads. Its scanner is used only in jobs of `priority`, which run one
// at a time.
struct ScannedCopy {
  static ScannedCopy Create(IndexedDisk disk, JobPriority priority, const PieceInfo& info,
                            bool needs_digests);
  static absl::StatusOr<ScannedCopy> Create(const DiskSet& disks, JobPriority priority,
                                            const proto::SourceCopy& source, bool needs_digests);

  IndexedDisk disk;
  JobPriority priority;
  std::shared_ptr<PieceScanner> scanner;
  std::shared_ptr<const void> planned_bytes;
};

// Reads the part of `copy` that has not been digested yet, and reports what the disk holds.
Task<absl::StatusOr<proto::CopyReport>> ReportCopy(ScannedCopy copy);

// As ReportCopy, and compares the result with the block record's checksum. Errors name the copy.
Task<absl::StatusOr<proto::CopyReport>> VerifySource(ScannedCopy copy, uint32_t expected_crc32c);
Task<absl::StatusOr<proto::CopyReport>> VerifySource(const DiskSet& disks, JobPriority priority,
                                                     const proto::SourceCopy& source);

// Returns the chunks of `source` that can be read and match their checksums.
Task<absl::StatusOr<ByteRanges>> ListIntactRanges(const DiskSet& disks, JobPriority priority,
                                                  const proto::SourceCopy& source);

}  // namespace stripeline
