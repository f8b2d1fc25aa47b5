#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "net/async.h"

namespace stripeline::metalog {

// Lets concurrent callers share one run of `operation`. A caller only ever gets the result of a run
// that started after its call, which keeps a shared read linearizable. Used from one event loop.
template <typename Result>
class CallCoalescer {
 public:
  explicit CallCoalescer(std::function<Task<Result>()> operation)
      : operation_(std::move(operation)) {}

  Task<Result> Call() {
    if (next_round_ != nullptr) {
      const std::shared_ptr<Round> round = next_round_;
      co_await round->done.Wait();
      co_return round->result;
    }
    const auto round = std::make_shared<Round>();
    next_round_ = round;
    const Semaphore::Permit lock = co_await mutex_.Acquire();
    next_round_ = nullptr;
    round->result = co_await operation_();
    round->done.Set();
    co_return round->result;
  }

 private:
  struct Round {
    Event done;
    Result result;
  };

  std::function<Task<Result>()> operation_;
  std::shared_ptr<Round> next_round_;
  Semaphore mutex_{1};
};

}  // namespace stripeline::metalog
