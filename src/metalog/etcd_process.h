#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metalog/log_entry.h"
#include "net/async.h"

namespace stripeline::metalog {

// Returns the voters of `generation` in the order in which etcd contacts them at start-up.
absl::StatusOr<std::vector<const ProcessConfig*>> ListMembers(const ClusterConfig& config,
                                                              const pb::Generation& generation);

// One etcd member as a child process, which the kernel kills when the calling thread ends.
//
// Each start is from an empty directory, so it cannot vote from an old disk and does not need
// fsync. Used from one event loop.
class EtcdProcess {
 public:
  EtcdProcess() = default;
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  // Starts the member `self` of `generation` in the empty `directory`, and returns once it listens
  // and has stopped probing its peers.
  Task<absl::Status> Start(std::string program, const ClusterConfig& config,
                           const ProcessConfig& self, const pb::Generation& generation,
                           std::filesystem::path directory, Duration timeout);

  bool IsRunning();

  // Does not wait for the exit, which would block the event loop.
  void Kill() const;

  // Returns only after the process has exited.
  Task<void> Stop();

  // Kills the member that this process started last and waits for its exit. Thread-safe.
  static void KillCurrent();

 private:
  absl::Status Launch(const std::vector<std::string>& arguments,
                      const std::filesystem::path& log_path);

  pid_t pid_ = 0;
};

}  // namespace stripeline::metalog
