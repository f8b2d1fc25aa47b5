#include "node/disk_monitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <thread>
#include <utility>

#include "metadata/disk_state.h"
#include "node/disk_calls.h"
#include "node/disk_identity.h"
#include "store/file.h"

namespace stripeline {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr int kChecksPerUsageRefresh = 5;
constexpr int kChecksPerIdentityRead = 50;
// See journal/disk-health.md.
constexpr Duration kStallTimeout = 3s;
// Linux tries a command six times for 30 s, so one bad sector can hold a disk for 180 s.
constexpr Duration kFailureTimeout = 200s;
// After a pause of the whole process, every request looks old until its thread has run again.
constexpr int kMinStalledCheckCount = 2;

absl::StatusOr<std::shared_ptr<Disk>> OpenDisk(const proto::FoundDisk& identity,
                                               const DiskOptions& options, bool is_new) {
  const absl::Status status = SaveDiskIdentity(identity);
  if (is_new || absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, Disk::Open(identity.path(), options));
  RETURN_IF_ERROR(CheckDiskIdentity(identity));
  // A full disk keeps its previous identity. A read-only one is failed, but can still be read.
  if (!status.ok() && disk->store().GetUsage().free_bytes > 0) disk->queue().SetFault(status);
  return disk;
}

absl::Status WriteProbeFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "probe";
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT));
  absl::Status status = file.WriteAt(0, "probe");
  if (status.ok()) status = file.Sync();
  status.Update(RemoveFile(path).status());
  return status;
}

// Finds the faults that the errors of requests do not show. Returns NotFound if the disk is gone.
absl::Status InspectDisk(Disk& disk, const proto::FoundDisk& identity, bool reads_identity) {
  const std::filesystem::path directory = identity.path();
  RETURN_IF_ERROR(disk.store().RefreshUsage());
  RETURN_IF_ERROR(disk.store().CheckDirectoryIsUnchanged());
  if (reads_identity) RETURN_IF_ERROR(CheckDiskIdentity(identity));
  RETURN_IF_ERROR(GetFileSize(directory / "incoming" / ".").status());
  // A disk without free bytes or inodes is full. One that has both and creates no file has failed.
  if (!disk.queue().TakeSpaceError() || disk.store().GetUsage().free_bytes == 0) {
    return absl::OkStatus();
  }
  const absl::Status status = WriteProbeFile(directory);
  RETURN_IF_ERROR(disk.store().RefreshUsage());
  if (status.ok() || disk.store().GetUsage().free_bytes == 0) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("cannot create files: ", status.message()));
}

}  // namespace

absl::Status CheckDiskIsWritable(const std::filesystem::path& directory) {
  absl::Status status = WriteProbeFile(directory);
  if (!absl::IsResourceExhausted(status)) return status;
  DiskSpace space;
  ASSIGN_OR_RETURN(space.file_system, GetFileSystemAttributes(directory));
  return space.GetUsage().free_bytes == 0 ? absl::OkStatus() : status;
}

DiskMonitor::DiskMonitor(DiskSet& disks, DiskIndex index, proto::FoundDisk identity,
                         std::function<void()> on_change)
    : disks_(disks),
      index_(index),
      identity_(std::move(identity)),
      on_change_(std::move(on_change)) {
  Publish();
}

Task<void> DiskMonitor::Run(DiskOptions options, bool is_new) {
  const Executor executor = co_await asio::this_coro::executor;
  options.generation = identity_.generation();
  absl::StatusOr<std::shared_ptr<Disk>> disk = co_await RunOnNewThread(
      [&, identity = identity_] { return OpenDisk(identity, options, is_new); });
  if (!disk.ok()) {
    SetState(absl::IsNotFound(disk.status()) ? proto::DISK_ABSENT : proto::DISK_FAILED,
             disk.status());
    co_return;
  }
  disk_ = *std::move(disk);
  if (is_closed_) ReleaseDisk();
  Publish();
  on_change_();
  for (uint64_t count = 1; disk_; ++count) {
    UpdateState();
    if (count % kChecksPerUsageRefresh == 0 && !std::exchange(is_checking_, true)) {
      Spawn(executor, CheckFileSystem(shared_from_this(), count % kChecksPerIdentityRead == 0));
    }
    co_await Sleep(kCheckInterval);
  }
}

Task<void> DiskMonitor::CheckFileSystem(std::shared_ptr<DiskMonitor> /*self*/,
                                        bool reads_identity) {
  const std::shared_ptr<Disk> disk = disk_;
  if (!disk) co_return;
  const absl::Status status = co_await disk->Run(IoClass::kControl, [&, identity = identity_] {
    return InspectDisk(*disk, identity, reads_identity);
  });
  is_checking_ = false;
  if (absl::IsDataLoss(status)) disk->queue().SetFault(status);
  if (absl::IsNotFound(status) && disk_) {
    ReleaseDisk();
    SetState(proto::DISK_ABSENT, status);
  }
  if (state_ != proto::DISK_SERVING || is_closed_) co_return;
  if (std::vector<CopyId> copy_ids = disks_.ListDeferredDeletes(index_); !copy_ids.empty()) {
    (co_await DeleteOrDefer(disks_, index_, IoClass::kRepair, std::move(copy_ids), "deferred"))
        .IgnoreError();
  }
}

void DiskMonitor::UpdateState() {
  DiskQueue& queue = disk_->queue();
  const Duration stall_time = queue.GetStallTime();
  stalled_check_count_ = stall_time >= kStallTimeout ? stalled_check_count_ + 1 : 0;
  absl::Status stall;
  if (stalled_check_count_ >= kMinStalledCheckCount) {
    stall = absl::UnavailableError(identity_.path() + " does not answer");
    if (stalled_check_count_ * kCheckInterval >= kFailureTimeout) queue.SetFault(stall);
  }
  // A disk that returns errors is still asked, since it may hold the last copy of a block.
  queue.SetUnavailable(stall);
  if (const absl::Status fault = queue.GetFault(); !fault.ok()) {
    SetState(proto::DISK_FAILED, fault);
  } else if (!stall.ok()) {
    SetState(proto::DISK_STALLED, stall);
  } else {
    SetState(is_reconciled_ ? proto::DISK_SERVING : proto::DISK_OPENING, absl::OkStatus());
  }
}

void DiskMonitor::SetState(proto::DiskState state, const absl::Status& cause) {
  if (is_closed_ || std::exchange(state_, state) == state) return;
  cause_ = std::string(cause.message());
  spdlog::log(cause.ok() ? spdlog::level::info : spdlog::level::err, "disk {} is {}: path={} {}",
              index_, FormatDiskState(state), identity_.path(), cause_);
  Publish();
  on_change_();
}

bool DiskMonitor::takes_new_copies() const {
  return disk_ && mode_ == proto::DISK_ACTIVE &&
         (state_ == proto::DISK_SERVING || state_ == proto::DISK_OPENING);
}

void DiskMonitor::Publish() {
  if (!is_closed_) disks_.SetDisk(index_, disk_, takes_new_copies());
}

void DiskMonitor::ReleaseDisk() {
  if (!disk_) return;
  disk_->queue().SetUnavailable(absl::UnavailableError(identity_.path() + " is out of service"));
  // The last owner waits for the disk's threads, so it must not be an event loop.
  std::thread([disk = std::exchange(disk_, nullptr)] {
    while (disk.use_count() > 1) std::this_thread::sleep_for(kCheckInterval);
  }).detach();
}

void DiskMonitor::Close() {
  ReleaseDisk();
  if (!std::exchange(is_closed_, true)) disks_.RemoveDisk(index_);
}

void DiskMonitor::UpdateIdentity(proto::FoundDisk identity) {
  identity_ = std::move(identity);
  if (state_ != proto::DISK_SERVING) return;
  disk_->queue().Post(IoClass::kCustomerWrite, [identity = identity_] {
    const absl::Status status = SaveDiskIdentity(identity);
    if (!status.ok()) spdlog::warn("{}", ToStd(status.message()));
  });
}

void DiskMonitor::UpdateDiskList(const DiskPaths& paths) {
  *identity_.mutable_listed_disks() = ToDiskRecords(paths);
  if (state_ != proto::DISK_SERVING || !disk_ || std::exchange(disk_list_, paths) == paths) return;
  disk_->queue().Post(IoClass::kCustomerWrite, [identity = identity_, paths] {
    if (LoadDiskList(identity.path()) == paths) return;
    absl::Status status = CheckDiskIdentity(identity);
    if (status.ok()) status = SaveDiskList(identity.path(), paths);
    if (!status.ok()) spdlog::warn("{}", ToStd(status.message()));
  });
}

void DiskMonitor::SetMode(proto::DiskMode mode) {
  mode_ = mode;
  Publish();
}

void DiskMonitor::MarkReconciled(const Disk& disk) {
  if (disk_.get() != &disk) return;
  is_reconciled_ = true;
  if (state_ == proto::DISK_OPENING && IsWorking(*disk_)) SetState(proto::DISK_SERVING, {});
}

bool DiskMonitor::CanReopen() const {
  return (state_ == proto::DISK_FAILED || state_ == proto::DISK_ABSENT) &&
         (!disk_ || stalled_check_count_ == 0);
}

}  // namespace stripeline
