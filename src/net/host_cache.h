#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/asio/ip/address.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "net/async.h"

namespace stripeline {

using IpAddresses = std::vector<asio::ip::address>;

// The addresses of host names. Callers share one lookup for each name, and different names are
// looked up in parallel. Only a name's first lookup delays its callers: later ones run in the
// background, and one that fails keeps the known addresses. Thread-safe.
class HostCache : public std::enable_shared_from_this<HostCache> {
 public:
  struct Options {
    // Blocks. Returns at least one address, the preferred one first.
    std::function<absl::StatusOr<IpAddresses>(const std::string&)> look_up_host;
    // A name that is used is looked up again at this age.
    Duration max_age = 60s;
    // After a failure it is looked up again, but at most this often.
    Duration retry_interval = 1s;
  };

  // Returns the process's cache, which asks the system's resolver.
  static HostCache& GetInstance();

  explicit HostCache(Options options) : options_(std::move(options)) {}

  // Returns Unavailable if `host` has no address, or none is known by `deadline`.
  Task<absl::StatusOr<IpAddresses>> Resolve(std::string host, TimePoint deadline);

  // Call it when no address of `host` answered, since it may have moved.
  void ReportFailure(const std::string& host);

 private:
  struct Waiter {
    Executor executor;
    Event is_resolved;
  };

  struct Entry {
    absl::StatusOr<IpAddresses> addresses;
    TimePoint lookup_time = TimePoint::min();  // The end of the last lookup.
    bool is_pending = false;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  // Requires `mutex_`.
  void RefreshIfOlder(const std::string& host, Entry& entry, Duration age);
  void RunLookups();

  const Options options_;
  std::mutex mutex_;
  absl::node_hash_map<std::string, Entry> entries_;
  std::deque<std::string> queued_hosts_;
  int thread_count_ = 0;
};

}  // namespace stripeline
