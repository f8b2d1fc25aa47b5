#pragma once

// clang-format off
#include "net/task.h"
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>
// clang-format on

namespace stripeline {

// Runs `task` on the event loop of `executor`, and resumes the caller on its own loop. Tasks that
// one loop sends to another start in the order of the calls.
template <typename Result>
Task<Result> RunOnExecutor(const Executor& executor, Task<Result> task) {
  if (co_await asio::this_coro::executor == executor) co_return co_await std::move(task);
  co_return co_await asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

}  // namespace stripeline
