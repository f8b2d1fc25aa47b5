#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace stripeline::simulation {

template <typename Result>
struct CoroutineResult {
  void return_value(Result result) { value.emplace(std::move(result)); }
  Result Take() { return std::move(value).value(); }

  std::optional<Result> value;
};

template <>
struct CoroutineResult<void> {
  void return_void() {}
  void Take() {}
};

// A coroutine that starts when awaited and needs no event loop. Destroying it destroys everything
// that it awaits, which is how a simulated process crashes.
// NOLINTBEGIN(readability-identifier-naming): the language prescribes these names.
template <typename Result = void>
class [[nodiscard]] Coroutine {
 public:
  struct promise_type : CoroutineResult<Result> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Coroutine get_return_object() { return Coroutine(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };
  using Handle = std::coroutine_handle<promise_type>;

  Coroutine(Coroutine&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Coroutine& operator=(Coroutine&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Coroutine() {
    if (handle_) handle_.destroy();
  }

  Handle handle() const { return handle_; }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().continuation = caller;
    return handle_;
  }
  Result await_resume() { return handle_.promise().Take(); }

 private:
  explicit Coroutine(Handle handle) : handle_(handle) {}

  Handle handle_;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace stripeline::simulation
