#include "metalog/disk_space.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>

#include "metalog/etcd_process.h"
#include "net/async.h"
#include "net/process_restart.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

// etcd preallocates two log files of 64 MB.
constexpr uint64_t kMinFreeBytes = 144 * kMiB;
constexpr uint64_t kMinFreeInodeCount = 64;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kWarningInterval = 10s;
// Bounds the rate of restarts if writes fail although statvfs reports room.
constexpr Duration kMinRunTime = 1s;
const TimePoint kStartTime = Clock::now();

// Recovery writes the contents of the write-ahead logs to tables.
uint64_t GetWriteAheadLogBytes(const fs::path& root) {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(root, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry.depth() != 1 || entry->path().extension() != ".log") continue;
    const uint64_t size_bytes = entry->file_size(error);
    if (!error) total_bytes += size_bytes;
  }
  return total_bytes;
}

// Returns ResourceExhausted if the file system of `root` has too little room.
absl::Status CheckDiskSpace(const fs::path& root) {
  struct statvfs usage{};
  if (statvfs(root.c_str(), &usage) != 0) return absl::OkStatus();  // Opening reports the cause.
  const uint64_t free_bytes = usage.f_bavail * usage.f_frsize;
  const uint64_t required_bytes = kMinFreeBytes + GetWriteAheadLogBytes(root);
  const bool has_inodes = usage.f_files == 0 || usage.f_favail >= kMinFreeInodeCount;
  if (free_bytes >= required_bytes && has_inodes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "waiting for disk space in %s: free_bytes=%d required_bytes=%d free_inode_count=%d",
      root.string(), free_bytes, required_bytes, usage.f_favail));
}

}  // namespace

Task<absl::Status> WaitForDiskSpace(RoleContext& context, DataDirectory directory) {
  if (CheckDiskSpace(directory.root()).ok()) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(RemoveRecursively(directory.GetEtcdPath()));
  CO_RETURN_IF_ERROR(RemoveRecursively(directory.GetCheckpointsPath()));
  TimePoint next_warning_time;
  while (true) {
    absl::Status status = CheckDiskSpace(directory.root());
    if (status.ok()) co_return status;
    context.check_health = [status] { return status; };
    if (Clock::now() >= next_warning_time) {
      spdlog::error("{}", ToStd(status.message()));
      next_warning_time = Clock::now() + kWarningInterval;
    }
    co_await Sleep(kPollInterval);
  }
}

void RestartProcess() {
  static std::mutex restart_mutex;
  restart_mutex.lock();  // Never released: further callers wait for the exec.
  spdlog::error("restarting because the metadata file system is full");
  EtcdProcess::KillCurrent();
  std::this_thread::sleep_until(kStartTime + kMinRunTime);
  spdlog::critical("cannot restart: {}", ExecuteSameCommand().ToString());
  std::_Exit(EXIT_FAILURE);
}

void RestartIfDiskIsFull(const DataDirectory& directory, const absl::Status& failure) {
  if (CheckDiskSpace(directory.root()).ok()) return;
  spdlog::error("{}", ToStd(failure.message()));
  RestartProcess();
}

}  // namespace stripeline::metalog
