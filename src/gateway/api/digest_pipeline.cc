#include "gateway/api/digest_pipeline.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace stripeline::gateway {
namespace {

// Smaller slices are hashed faster than they could be handed to another thread.
constexpr size_t kMinOffloadBytes = 32 * kKiB;
// Batches amortize the handover. Half a transfer window leaves the other half to be refilled.
constexpr size_t kMaxBatchSliceCount = 4;

}  // namespace

struct DigestPipeline::Worker {
  const DigestAlgorithm* algorithm = nullptr;
  std::unique_ptr<Digest> digest;
  std::deque<UploadSlice> queue;  // Drain is running if and only if this is not empty.
  Condition drained;
};

DigestPipeline::DigestPipeline(Executor executor, BlockingPool& pool,
                               const std::vector<const DigestAlgorithm*>& algorithms)
    : executor_(std::move(executor)), pool_(pool) {
  for (const DigestAlgorithm* algorithm : algorithms) {
    workers_.push_back(std::make_shared<Worker>(algorithm, algorithm->create()));
  }
}

void DigestPipeline::Update(const UploadSlice& slice) {
  for (const std::shared_ptr<Worker>& worker : workers_) {
    if (worker->queue.empty() && slice.bytes.size() < kMinOffloadBytes) {
      worker->digest->Update(ToAbsl(slice.bytes));
      continue;
    }
    if (worker->queue.empty()) Spawn(executor_, Drain(worker, &pool_));
    worker->queue.push_back(slice);
  }
}

Task<DigestValues> DigestPipeline::Finish() {
  DigestValues values;
  for (const std::shared_ptr<Worker>& worker : workers_) {
    while (!worker->queue.empty()) co_await worker->drained.Wait();
    values[worker->algorithm] = worker->digest->Finish();
  }
  co_return values;
}

Task<void> DigestPipeline::Drain(std::shared_ptr<Worker> worker, BlockingPool* pool) {
  while (!worker->queue.empty()) {
    const auto count = static_cast<ptrdiff_t>(std::min(worker->queue.size(), kMaxBatchSliceCount));
    const std::vector<UploadSlice> batch(worker->queue.begin(), worker->queue.begin() + count);
    co_await pool->Run([&] {
      for (const UploadSlice& slice : batch) worker->digest->Update(ToAbsl(slice.bytes));
    });
    worker->queue.erase(worker->queue.begin(), worker->queue.begin() + count);
  }
  worker->drained.NotifyAll();
}

}  // namespace stripeline::gateway
