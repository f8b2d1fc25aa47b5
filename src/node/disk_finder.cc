#include "node/disk_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "config/files.h"
#include "node/disk_calls.h"
#include "node/disk_identity.h"
#include "node/disk_list_file.h"
#include "node/disk_monitor.h"
#include "node/history_file.h"
#include "node/mount_table.h"

namespace stripeline {

Task<std::vector<proto::FoundDisk>> DiskFinder::FindDisks(
    std::map<std::string, Candidate> candidates, Duration timeout) {
  const Executor executor = co_await asio::this_coro::executor;
  const auto found = std::make_shared<std::map<std::string, proto::FoundDisk>>();
  std::vector<ProbeKey> started_probes;
  const std::string mount_table = candidates.empty() ? "" : ReadMountTable();
  for (const auto& [path, candidate] : candidates) {
    const ProbeKey key{.path = path,
                       .mount_ids = ListMountIds(mount_table, path),
                       .is_expected = candidate.is_expected};
    if (!pending_probes_.insert(key).second) continue;
    started_probes.push_back(key);
    Spawn(executor, ProbePath(key, candidate, found));
  }
  const auto is_pending = [&](const ProbeKey& key) { return pending_probes_.contains(key); };
  const TimePoint deadline = Clock::now() + timeout;
  while (std::ranges::any_of(started_probes, is_pending)) {
    if (!co_await probe_finished_.WaitUntil(deadline)) break;
  }
  for (const ProbeKey& key : started_probes) {
    if (is_pending(key)) SetError(key.path, key.path + " does not answer");
  }
  std::vector<proto::FoundDisk> disks;
  for (const auto& [path, disk] : *found) disks.push_back(disk);
  co_return disks;
}

Task<void> DiskFinder::ProbePath(ProbeKey key, Candidate candidate,
                                 std::shared_ptr<std::map<std::string, proto::FoundDisk>> found) {
  const std::string& path = key.path;
  proto::HistoryMark mark;
  absl::StatusOr<proto::FoundDisk> disk =
      co_await RunOnNewThread([&]() -> absl::StatusOr<proto::FoundDisk> {
        if (candidate.may_create) {
          RETURN_IF_ERROR(CreateDirectories(path));
          // A read-only disk is still read, and PieceStore::Open logs that error.
          MakeDirectoryPrivate(path).IgnoreError();
        }
        if (candidate.must_be_writable) RETURN_IF_ERROR(CheckDiskIsWritable(path));
        mark = LoadHistoryMark(path);
        ASSIGN_OR_RETURN(proto::FoundDisk identity, IdentifyDisk(path));
        // A list that omits this disk is left over from an earlier identity, perhaps on another
        // node.
        if (const DiskPaths paths = LoadDiskList(path); paths.contains(identity.disk_id())) {
          *identity.mutable_listed_disks() = ToDiskRecords(paths);
        }
        return identity;
      });
  if (disk.ok()) {
    if (mark.index() > latest_mark_.index()) latest_mark_ = mark;
    (*found)[path] = *std::move(disk);
  } else {
    SetError(path, std::string(disk.status().message()));
  }
  pending_probes_.erase(key);
  probe_finished_.NotifyAll();
}

std::string DiskFinder::GetError(const std::string& path) const {
  const auto entry = errors_.find(path);
  return entry == errors_.end() ? "" : entry->second;
}

void DiskFinder::SetError(const std::string& path, const std::string& error) {
  if (std::exchange(errors_[path], error) != error && !error.empty()) spdlog::warn("{}", error);
}

}  // namespace stripeline
