#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Identifies directories, each on a thread of its own, so that one that hangs delays no other for
// longer than a timeout. Used from one event loop, and lives as long as it does.
class DiskFinder {
 public:
  struct Candidate {
    bool may_create = false;        // The directory, if it does not exist.
    bool must_be_writable = false;  // Unless it is full.
    bool is_expected = false;       // `disk add` or `disk replace` has named the path.
  };

  // Returns the disks at `candidates`, by path. GetError tells why one is left out.
  Task<std::vector<proto::FoundDisk>> FindDisks(std::map<std::string, Candidate> candidates,
                                                Duration timeout);

  // The last reason why `path` is not in service; empty if there is none.
  std::string GetError(const std::string& path) const;
  // Logs `error` if it is new.
  void SetError(const std::string& path, const std::string& error);

  bool is_probing() const { return !pending_probes_.empty(); }
  // The latest among the history marks of the disks found so far.
  const proto::HistoryMark& latest_mark() const { return latest_mark_; }

 private:
  // A probe may never return. Its path is probed again once another disk may be there, which
  // changes the rest of the key.
  struct ProbeKey {
    std::string path;
    std::vector<std::string> mount_ids;
    bool is_expected = false;

    auto operator<=>(const ProbeKey&) const = default;
  };

  Task<void> ProbePath(ProbeKey key, Candidate candidate,
                       std::shared_ptr<std::map<std::string, proto::FoundDisk>> found);

  std::set<ProbeKey> pending_probes_;
  Condition probe_finished_;
  std::map<std::string, std::string> errors_;
  proto::HistoryMark latest_mark_;
};

}  // namespace stripeline
