#include "gateway/api/access_log.h"

#include <spdlog/sinks/rotating_file_sink.h>

#include <nlohmann/json.hpp>
#include <string>

namespace stripeline::gateway {
namespace {

constexpr size_t kQueuedLineCount = 16'384;
constexpr size_t kMaxFileBytes = 256 * kMiB;
constexpr size_t kRotatedFileCount = 7;

}  // namespace

absl::StatusOr<std::unique_ptr<AccessLog>> AccessLog::Open(const std::filesystem::path& path) {
  auto log = std::make_unique<AccessLog>();
  try {
    log->writer_ =
        std::make_shared<spdlog::details::thread_pool>(kQueuedLineCount, /*threads_n=*/1);
    log->logger_ = std::make_shared<spdlog::async_logger>(
        "access",
        std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxFileBytes,
                                                               kRotatedFileCount),
        log->writer_, spdlog::async_overflow_policy::overrun_oldest);
  } catch (const spdlog::spdlog_ex& error) {
    return absl::FailedPreconditionError(
        absl::StrCat("gateway.access_log_directory: ", error.what()));
  }
  log->logger_->set_pattern("%v");
  log->logger_->flush_on(spdlog::level::info);
  return log;
}

// It has no query, which may hold a signature.
void AccessLog::Write(const Call& call, std::string_view operation, std::string_view error_code,
                      Duration duration) const {
  const HttpRequest& request = call.exchange.request();
  const nlohmann::ordered_json line = {
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(GetUnixMilliseconds()),
                                absl::UTCTimeZone())},
      {"request_id", call.request_id},
      {"client", call.exchange.GetClientAddress()},
      {"forwarded_for", request.headers.Get("x-forwarded-for")},
      {"access_key", call.key ? call.key->access_key() : ""},
      {"operation", operation},
      {"bucket", call.target.bucket},
      {"key", call.target.key},
      {"range", request.headers.Get("range")},
      {"status", call.status_code},
      {"error", error_code},
      {"ingress_bytes", call.exchange.received_body_bytes()},
      {"egress_bytes", call.exchange.sent_body_bytes()},
      {"duration_ms", ToMilliseconds(duration)},
      {"user_agent", request.headers.Get("user-agent")}};
  logger_->info(line.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false,
                          nlohmann::json::error_handler_t::replace));
}

size_t AccessLog::GetDroppedLineCount() const { return writer_->overrun_counter(); }

}  // namespace stripeline::gateway
