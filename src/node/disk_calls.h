#pragma once

// Ways to use a disk that may hang without hanging with it. The abandoned work goes on in the
// background, so it must own everything that it refers to.

#include <boost/asio/this_coro.hpp>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "net/async.h"
#include "node/disk_set.h"

namespace stripeline {

// Returns the Status or StatusOr of `work`, or the cause once `disk` is out of service.
template <typename Result>
Task<Result> AbandonIfUnavailable(std::shared_ptr<Disk> disk, Task<Result> work) {
  constexpr Duration kCheckInterval = 100ms;
  struct Outcome {
    std::optional<Result> result;
    Event is_set;
  };
  const auto outcome = std::make_shared<Outcome>();
  Spawn(co_await asio::this_coro::executor,
        [outcome, disk, work = std::move(work)]() mutable -> Task<void> {
          outcome->result.emplace(co_await std::move(work));
          outcome->is_set.Set();
        });
  while (!outcome->result) {
    if (!co_await outcome->is_set.WaitFor(kCheckInterval)) {
      CO_RETURN_IF_ERROR(disk->queue().CheckAvailable());
    }
  }
  co_return *std::move(outcome->result);
}

// As DiskQueue::RunAbandonable. Passes the disk's store to `function`.
template <typename Function, typename Result = std::invoke_result_t<Function, PieceStore&>>
Task<Result> RunOnStore(std::shared_ptr<Disk> disk, IoClass io_class, Function function) {
  co_return co_await disk->queue().RunAbandonable(
      io_class,
      [&store = disk->store(), function = std::move(function)] { return function(store); });
}

// Runs the blocking `function` on a thread of its own, and resumes the caller with the result.
template <std::invocable Function, typename Result = std::invoke_result_t<Function>>
Task<Result> RunOnNewThread(Function function) {
  BlockingPool pool(1);
  co_return co_await pool.Run(std::move(function));
}

// Deletes tombstoned copies. If the disk cannot, they are deleted once it serves again, so that one
// disk does not hold up the deletes of its node. Returns the copies that it did not remove.
Task<absl::StatusOr<std::vector<CopyId>>> DeleteOrDefer(DiskSet& disks, DiskIndex index,
                                                        IoClass io_class,
                                                        std::vector<CopyId> copy_ids,
                                                        std::string cause);

}  // namespace stripeline
