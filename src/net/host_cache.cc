#include "net/host_cache.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/this_coro.hpp>
#include <thread>
#include <utility>

namespace stripeline {
namespace {

// A lookup whose packet is lost holds its thread for 5 s.
constexpr int kMaxThreadCount = 32;

absl::StatusOr<IpAddresses> AskSystemResolver(const std::string& host) {
  asio::io_context context;
  boost::system::error_code error;
  IpAddresses addresses;
  for (const auto& result : asio::ip::tcp::resolver(context).resolve(host, "0", error)) {
    addresses.push_back(result.endpoint().address());
  }
  if (error) return absl::UnavailableError(error.message());
  return addresses;
}

}  // namespace

HostCache& HostCache::GetInstance() {
  static const auto cache = std::make_shared<HostCache>(Options{.look_up_host = AskSystemResolver});
  return *cache;
}

Task<absl::StatusOr<IpAddresses>> HostCache::Resolve(std::string host, TimePoint deadline) {
  boost::system::error_code error;
  const asio::ip::address numeric_address = asio::ip::make_address(host, error);
  if (!error) co_return IpAddresses{numeric_address};
  const auto waiter = std::make_shared<Waiter>(co_await asio::this_coro::executor);
  Entry* entry = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    entry = &entries_[host];
    RefreshIfOlder(host, *entry,
                   entry->addresses.ok() ? options_.max_age : options_.retry_interval);
    if (entry->addresses.ok() || !entry->is_pending) co_return entry->addresses;
    entry->waiters.push_back(waiter);
  }
  // The caller's event loop may be gone when the lookup ends.
  const absl::Cleanup remove_waiter = [&] {
    const std::scoped_lock lock(mutex_);
    std::erase(entry->waiters, waiter);
  };
  if (!co_await waiter->is_resolved.WaitUntil(deadline)) {
    co_return absl::UnavailableError("the name lookup timed out");
  }
  const std::scoped_lock lock(mutex_);
  co_return entry->addresses;
}

void HostCache::ReportFailure(const std::string& host) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(host);
  if (entry != entries_.end()) RefreshIfOlder(host, entry->second, options_.retry_interval);
}

void HostCache::RefreshIfOlder(const std::string& host, Entry& entry, Duration age) {
  if (entry.is_pending || Clock::now() < entry.lookup_time + age) return;
  entry.is_pending = true;
  queued_hosts_.push_back(host);
  if (thread_count_ == kMaxThreadCount) return;
  ++thread_count_;
  std::thread(&HostCache::RunLookups, shared_from_this()).detach();
}

void HostCache::RunLookups() {
  std::unique_lock lock(mutex_);
  while (!queued_hosts_.empty()) {
    const std::string host = std::move(queued_hosts_.front());
    queued_hosts_.pop_front();
    lock.unlock();
    absl::StatusOr<IpAddresses> addresses = options_.look_up_host(host);
    lock.lock();
    Entry& entry = entries_[host];
    if (addresses.ok() || !entry.addresses.ok()) entry.addresses = std::move(addresses);
    entry.lookup_time = Clock::now();
    entry.is_pending = false;
    for (const std::shared_ptr<Waiter>& waiter : std::exchange(entry.waiters, {})) {
      asio::post(waiter->executor, [waiter] { waiter->is_resolved.Set(); });
    }
  }
  --thread_count_;
}

}  // namespace stripeline
