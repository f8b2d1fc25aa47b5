#include "net/logging.h"

#include <absl/strings/str_cat.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "base/units.h"

namespace stripeline {
namespace {

constexpr size_t kMaxBufferedBytes = 16 * kMiB;

// Callers wait for at most this long in each interval.
constexpr Duration kMaxWaitTime = 250ms;
constexpr Duration kWaitInterval = 1s;
constexpr Duration kFinalWriteTimeout = 5s;

// Writes on a thread of its own, for which a caller waits unless the reader is slow or stalled.
class StderrWriter {
 public:
  StderrWriter() { std::thread(&StderrWriter::WriteForever, this).detach(); }

  void Write(std::string_view text) {
    std::unique_lock lock(mutex_);
    if (buffer_.size() >= kMaxBufferedBytes) {
      ++dropped_line_count_;
      return;
    }
    if (const size_t line_count = std::exchange(dropped_line_count_, 0); line_count > 0) {
      absl::StrAppend(&buffer_, "stderr was stalled: dropped_line_count=", line_count, "\n");
    }
    buffer_ += text;
    ++queued_line_count_;
    line_queued_.notify_one();
    const TimePoint start = Clock::now();
    if (start >= interval_end_ && !is_stalled_) {
      interval_end_ = start + kWaitInterval;
      remaining_wait_time_ = kMaxWaitTime;
    }
    if (remaining_wait_time_ <= Duration::zero()) return;
    is_stalled_ |= !WaitUntilWritten(lock, remaining_wait_time_);
    remaining_wait_time_ -= Clock::now() - start;
  }

  void Flush() {
    std::unique_lock lock(mutex_);
    WaitUntilWritten(lock, kFinalWriteTimeout);
  }

 private:
  bool WaitUntilWritten(std::unique_lock<std::mutex>& lock, Duration timeout) {
    return line_written_.wait_for(lock, timeout, [this, line_count = queued_line_count_] {
      return written_line_count_ >= line_count;
    });
  }

  void WriteForever() {
    std::unique_lock lock(mutex_);
    while (true) {
      line_queued_.wait(lock, [&] { return queued_line_count_ > written_line_count_; });
      const std::string text = std::exchange(buffer_, {});
      const uint64_t line_count = queued_line_count_;
      lock.unlock();
      std::ignore = std::fwrite(text.data(), 1, text.size(), stderr);
      lock.lock();
      written_line_count_ = line_count;
      is_stalled_ &= !buffer_.empty();
      line_written_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable line_queued_;
  std::condition_variable line_written_;
  std::string buffer_;
  uint64_t queued_line_count_ = 0;
  uint64_t written_line_count_ = 0;
  size_t dropped_line_count_ = 0;
  TimePoint interval_end_;
  Duration remaining_wait_time_{};
  bool is_stalled_ = false;  // A wait has timed out, and the reader has not caught up since.
};

StderrWriter& GetWriter() {
  static StderrWriter& writer = *new StderrWriter;
  return writer;
}

// spdlog's asynchronous logger would lose the last lines before every crash or exit.
class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    GetWriter().Write({line.data(), line.size()});
    if (message.level == spdlog::level::critical) GetWriter().Flush();
  }
  void flush_() override {}
};

}  // namespace

void WriteFinalMessage(std::string_view text) {
  GetWriter().Write(text);
  GetWriter().Flush();
}

void ConfigureLogging(const std::string& name) {
  spdlog::set_default_logger(spdlog::create<StderrSink>(name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

}  // namespace stripeline
