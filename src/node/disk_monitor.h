#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "node/disk_list_file.h"
#include "node/disk_set.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Opens one disk that `meta` has accepted, watches it, and keeps its entry of the DiskSet current.
// A disk that has failed or vanished stays so: the next attempt gets a new monitor. Used from one
// event loop, which never waits for the disk.
class DiskMonitor : public std::enable_shared_from_this<DiskMonitor> {
 public:
  // `on_change` is called after each change of state(), and once the disk is open.
  DiskMonitor(DiskSet& disks, DiskIndex index, proto::FoundDisk identity,
              std::function<void()> on_change);

  // Returns after Close. `is_new` means that the identity file does not name the cluster yet.
  Task<void> Run(DiskOptions options, bool is_new);
  void Close();

  // Stores a new node ID or incarnation in the background.
  void UpdateIdentity(proto::FoundDisk identity);
  // Lists `paths` in identity(), and stores them on the disk if it serves.
  void UpdateDiskList(const DiskPaths& paths);
  void SetMode(proto::DiskMode mode);
  // Makes an opening disk serve if it is `disk`.
  void MarkReconciled(const Disk& disk);

  const proto::FoundDisk& identity() const { return identity_; }
  proto::DiskState state() const { return state_; }
  const std::string& cause() const { return cause_; }
  bool takes_new_copies() const;
  // Null before it is open and after it has vanished.
  const std::shared_ptr<Disk>& disk() const { return disk_; }
  // Returns whether it has failed or vanished, and no request hangs, so that it may be opened anew.
  bool CanReopen() const;

 private:
  void UpdateState();
  void SetState(proto::DiskState state, const absl::Status& cause);
  void Publish();
  void ReleaseDisk();
  Task<void> CheckFileSystem(std::shared_ptr<DiskMonitor> self, bool reads_identity);

  DiskSet& disks_;
  const DiskIndex index_;
  proto::FoundDisk identity_;
  std::optional<DiskPaths> disk_list_;
  const std::function<void()> on_change_;
  std::shared_ptr<Disk> disk_;
  proto::DiskMode mode_ = proto::DISK_ACTIVE;
  proto::DiskState state_ = proto::DISK_OPENING;
  std::string cause_;
  int stalled_check_count_ = 0;  // Consecutive ones.
  bool is_reconciled_ = false;
  bool is_checking_ = false;
  bool is_closed_ = false;
};

// Creates, syncs and removes a file in `directory`. A full file system is no error, since only
// a disk that serves has its copies deleted. Blocks.
absl::Status CheckDiskIsWritable(const std::filesystem::path& directory);

}  // namespace stripeline
