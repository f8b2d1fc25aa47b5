#pragma once

// Boost 1.81's awaitable.hpp uses std::exchange without including <utility>.
// clang-format off
#include <utility>
#include <boost/asio/awaitable.hpp>
// clang-format on

namespace stripeline {

namespace asio = boost::asio;

// A coroutine. It starts when awaited or spawned, so take parameters by value unless the caller
// awaits it at once. Errors are values; an exception that escapes a spawned task aborts.
template <typename Result>
using Task = asio::awaitable<Result>;

using Executor = asio::any_io_executor;

}  // namespace stripeline
