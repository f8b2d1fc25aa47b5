#pragma once

#include <memory>
#include <vector>

#include "gateway/s3/payload.h"
#include "gateway/storage/transfer_window.h"
#include "net/async.h"

namespace stripeline::gateway {

// Computes several digests of a stream on a thread pool, each concurrently with the others and with
// the transfer, because MD5 alone is slower than the rest of an upload. It holds each slice until
// all digests have seen it, so the transfer window bounds its queue.
class DigestPipeline {
 public:
  DigestPipeline(Executor executor, BlockingPool& pool,
                 const std::vector<const DigestAlgorithm*>& algorithms);

  void Update(const UploadSlice& slice);
  Task<DigestValues> Finish();

 private:
  struct Worker;

  static Task<void> Drain(std::shared_ptr<Worker> worker, BlockingPool* pool);

  Executor executor_;
  BlockingPool& pool_;
  std::vector<std::shared_ptr<Worker>> workers_;
};

}  // namespace stripeline::gateway
