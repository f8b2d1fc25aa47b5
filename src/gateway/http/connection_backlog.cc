#include "gateway/http/connection_backlog.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cmath>
#include <utility>

namespace stripeline::gateway {
namespace {

// The loop is behind if the oldest connection has waited this long.
constexpr Duration kOverloadWaitTime = 100ms;
// If the oldest connection has waited this long, it is served beside the newest.
constexpr Duration kMaxWaitTime = 1s;
// As the kernel's listen queue. Beyond it, the oldest connection is closed.
constexpr size_t kMaxConnectionCount = 4096;
constexpr double kMaxAbandonedFraction = 0.25;
constexpr double kOutcomeWeight = 1.0 / 128;

}  // namespace

bool HasClientLeft(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

ConnectionBacklog::ConnectionBacklog(Executor executor, std::function<void(int)> serve,
                                     std::function<bool()> is_overloaded)
    : executor_(std::move(executor)),
      serve_(std::move(serve)),
      is_overloaded_(std::move(is_overloaded)) {}

void ConnectionBacklog::Add(int descriptor) {
  const std::scoped_lock lock(mutex_);
  entries_.push_back({.descriptor = descriptor, .arrival_time = Clock::now()});
  CloseAbandonedConnections();
  if (!std::exchange(is_scheduled_, true)) {
    asio::post(executor_, [this] { ServeNextConnections(); });
  }
}

size_t ConnectionBacklog::GetConnectionCount() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

void ConnectionBacklog::ServeNextConnections() {
  for (const int descriptor : TakeNextConnections()) serve_(descriptor);
}

std::vector<int> ConnectionBacklog::TakeNextConnections() {
  const std::scoped_lock lock(mutex_);
  CloseAbandonedConnections();
  std::vector<int> descriptors;
  if (abandoned_fraction_ <= kMaxAbandonedFraction && !is_overloaded_()) {
    for (const Entry& entry : std::exchange(entries_, {})) descriptors.push_back(entry.descriptor);
  }
  if (HasWaitedFor(kOverloadWaitTime)) {
    descriptors.push_back(entries_.back().descriptor);
    entries_.pop_back();
  }
  if (HasWaitedFor(kMaxWaitTime) || (descriptors.empty() && !entries_.empty())) {
    descriptors.push_back(entries_.front().descriptor);
    entries_.pop_front();
  }
  for (const int descriptor : descriptors) RecordOutcome(descriptor);
  is_scheduled_ = !entries_.empty();
  if (is_scheduled_) asio::post(executor_, [this] { ServeNextConnections(); });
  return descriptors;
}

bool ConnectionBacklog::HasWaitedFor(Duration duration) const {
  return !entries_.empty() && Clock::now() - entries_.front().arrival_time >= duration;
}

void ConnectionBacklog::CloseAbandonedConnections() {
  while (entries_.size() > kMaxConnectionCount ||
         (HasWaitedFor(kOverloadWaitTime) && HasClientLeft(entries_.front().descriptor))) {
    RecordOutcome(entries_.front().descriptor);
    close(entries_.front().descriptor);
    entries_.pop_front();
  }
}

void ConnectionBacklog::RecordOutcome(int descriptor) {
  const bool was_abandoned = HasClientLeft(descriptor);
  // A health check closes its connection without a request.
  if (int byte_count = 0;
      was_abandoned && ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count == 0)
    return;
  abandoned_fraction_ = std::lerp(abandoned_fraction_, was_abandoned ? 1.0 : 0.0, kOutcomeWeight);
}

}  // namespace stripeline::gateway
