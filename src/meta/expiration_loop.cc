#include "meta/expiration_loop.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "metadata/reader.h"
#include "net/async.h"

namespace stripeline {
namespace {

constexpr Duration kIdleInterval = 1s;
constexpr Duration kLogInterval = 10s;

// Logs the sums of the steps of each kLogInterval.
class ExpirationLog {
 public:
  void AddStep(const proto::ExpireRecordsResponse& step) {
    expired_count_ += step.expired_object_count();
    aborted_count_ += step.aborted_upload_count();
    purged_count_ += step.purged_object_count();
    backfilled_count_ += step.backfilled_record_count();
    if (expired_count_ + aborted_count_ + purged_count_ + backfilled_count_ == 0 ||
        Clock::now() < next_log_time_) {
      return;
    }
    spdlog::info(
        "lifecycle: expired_objects={} aborted_uploads={} purged_retained_objects={} "
        "backfilled_records={}",
        expired_count_, aborted_count_, purged_count_, backfilled_count_);
    *this = {};
    next_log_time_ = Clock::now() + kLogInterval;
  }

 private:
  uint64_t expired_count_ = 0;
  uint64_t aborted_count_ = 0;
  uint64_t purged_count_ = 0;
  uint64_t backfilled_count_ = 0;
  TimePoint next_log_time_;
};

}  // namespace

Task<void> RunExpirationLoop(ExpirationHooks hooks) {
  ExpirationLog log;
  TimePoint reported_until = Clock::now();
  while (true) {
    bool has_more = false;
    if (!hooks.is_writer()) {
      reported_until = Clock::now();
    } else if (hooks.may_run()) {
      proto::ExpireRecordsRequest request;
      request.set_elapsed_ms(ToMilliseconds(Clock::now() - reported_until));
      // Also if the step fails: it may have taken effect.
      reported_until += std::chrono::milliseconds(request.elapsed_ms());
      if (const auto result = co_await hooks.run_step(request); result.ok()) {
        const auto step = metadata::ParseRecord<proto::ExpireRecordsResponse>(*result);
        log.AddStep(step);
        has_more = !step.finished();
      } else {
        spdlog::warn("expiration: {}", result.status().ToString());
      }
    }
    if (!has_more) co_await Sleep(kIdleInterval);
  }
}

}  // namespace stripeline
