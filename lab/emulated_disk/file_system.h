// A FUSE file system that passes calls to a backing directory, at the pace of a Disk.
#pragma once

#include <fuse_lowlevel.h>

#include <set>

#include "disk.h"
#include "inode_table.h"

namespace emulated_disk {

enum class Fault {
  kNone,
  kFail,      // Every call returns EIO.
  kHang,      // No call returns: the main loop leaves requests in the kernel.
  kHangSync,  // No fsync returns.
  kReadOnly,  // Every change returns EROFS.
  kNoCreate,  // Creating a file returns ENOSPC, as without free inodes.
};

// The FUSE session's user data.
struct FileSystem {
  Disk disk;
  InodeTable inodes;
  Fault fault = Fault::kNone;
  std::set<fuse_req_t> hung_syncs;

  // Replaces the fault, and resumes the calls that the previous one held.
  void SetFault(Fault new_fault);
};

fuse_lowlevel_ops GetOperations();

}  // namespace emulated_disk
