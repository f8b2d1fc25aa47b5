#include "net/logging.h"

#include <absl/strings/str_cat.h>
#include <poll.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <mutex>
#include <utility>

#include "base/units.h"

namespace stripeline {
namespace {

constexpr size_t kMaxBufferedBytes = 16 * kMiB;

struct StderrBuffer {
  std::mutex mutex;
  std::string text;
  size_t dropped_line_count = 0;
};

// Returns the number of bytes written. O_NONBLOCK would also affect the processes that share
// stderr.
size_t WriteWithoutBlocking(std::string_view text) {
  size_t offset = 0;
  pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
  while (offset < text.size() && poll(&descriptor, 1, 0) > 0) {
    const ssize_t byte_count =
        write(STDERR_FILENO, &text[offset], std::min<size_t>(text.size() - offset, PIPE_BUF));
    if (byte_count <= 0) break;
    offset += byte_count;
  }
  return offset;
}

// spdlog's asynchronous logger would lose the last lines before every crash or exit.
class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    WriteToStderr({line.data(), line.size()});
  }
  void flush_() override { WriteToStderr({}); }
};

}  // namespace

void WriteToStderr(std::string_view text) {
  static StderrBuffer& buffer = *new StderrBuffer;
  const std::scoped_lock lock(buffer.mutex);
  if (buffer.text.size() >= kMaxBufferedBytes) {
    if (!text.empty()) ++buffer.dropped_line_count;
  } else {
    if (const size_t line_count = std::exchange(buffer.dropped_line_count, 0); line_count > 0) {
      absl::StrAppend(&buffer.text, "stderr was stalled: dropped_line_count=", line_count, "\n");
    }
    buffer.text += text;
  }
  buffer.text.erase(0, WriteWithoutBlocking(buffer.text));
}

void ConfigureLogging(const std::string& name) {
  spdlog::set_default_logger(spdlog::create<StderrSink>(name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v", spdlog::pattern_time_type::utc);
  spdlog::flush_every(std::chrono::seconds(1));
  spdlog::cfg::load_env_levels();
}

}  // namespace stripeline
