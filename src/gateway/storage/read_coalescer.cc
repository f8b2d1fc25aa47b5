#include "gateway/storage/read_coalescer.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace stripeline::gateway {

std::shared_ptr<ReadCoalescer::Waiter> ReadCoalescer::JoinRead(const Range& range,
                                                               const Executor& executor) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_first] = waiters_.try_emplace(range);
  if (is_first) return nullptr;
  auto waiter = std::make_shared<Waiter>(executor);
  entry->second.push_back(waiter);
  return waiter;
}

void ReadCoalescer::FinishRead(const Range& range, const absl::StatusOr<ByteBuffer>& bytes) {
  std::unique_lock lock(mutex_);
  const auto entry = waiters_.extract(range);
  lock.unlock();
  for (const std::shared_ptr<Waiter>& waiter : entry.mapped()) {
    asio::post(waiter->executor, [waiter, bytes] {
      waiter->bytes = bytes;
      waiter->finished.Set();
    });
  }
}

}  // namespace stripeline::gateway
