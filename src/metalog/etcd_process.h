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
// It starts from an empty directory and is never restarted, so it cannot vote from an old disk and
// does not need fsync. Used from one event loop.
class EtcdProcess {
 public:
  EtcdProcess() = default;
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess() { Kill(); }

  // Starts the member `self` of `generation` in the empty `directory`, and returns once it listens
  // and has stopped probing its peers.
  Task<absl::Status> Start(const ClusterConfig& config, const ProcessConfig& self,
                           const pb::Generation& generation, std::filesystem::path directory);

  bool IsRunning();

  // Returns only after the process has exited.
  void Kill();

 private:
  absl::Status Launch(const std::vector<std::string>& arguments,
                      const std::filesystem::path& log_path);

  pid_t pid_ = 0;
};

}  // namespace stripeline::metalog
