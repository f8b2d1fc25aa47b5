#include "gateway/http/admission_queue.h"

#include <algorithm>
#include <utility>

namespace stripeline::gateway {
namespace {

constexpr Duration kSlotLifetime = 1s;
constexpr Duration kMaxQueueTime = 2s;
constexpr double kMinLimit = 8;
// With one more for each answered request, the limit settles at ten times the answered requests
// per abandoned one.
constexpr double kDecreaseFactor = 0.9;
// An overload has ended if no client has left for this long.
constexpr Duration kLimitLifetime = 10s;

}  // namespace

Task<bool> AdmissionQueue::Slot::Acquire() {
  list_ = &queue_.waiting_;
  position_ = list_->insert(list_->end(), this);
  queue_.AdmitWaitingRequests();
  // The other half of the connections stays free for newer requests.
  if (queue_.waiting_.size() > queue_.max_request_count_ / 2) queue_.waiting_.front()->Unlink();
  const TimePoint deadline = Clock::now() + kMaxQueueTime;
  while (list_ == &queue_.waiting_ && Clock::now() < deadline) {
    co_await is_decided_.WaitUntil(std::min(deadline, Clock::now() + kSlotLifetime));
    queue_.AdmitWaitingRequests();
  }
  if (list_ == &queue_.waiting_) Unlink();
  co_return admission_time_ != TimePoint();
}

void AdmissionQueue::Slot::Release() {
  Unlink();
  queue_.AdmitWaitingRequests();
}

void AdmissionQueue::Slot::Unlink() {
  if (list_ != nullptr) std::exchange(list_, nullptr)->erase(position_);
  is_decided_.Set();
}

void AdmissionQueue::RecordOutcome(bool was_abandoned) {
  if (was_abandoned) last_abandon_time_ = Clock::now();
  limit_ = std::max(kMinLimit, std::min(was_abandoned ? kDecreaseFactor * limit_ : limit_ + 1,
                                        static_cast<double>(max_request_count_)));
}

bool AdmissionQueue::IsOverloaded() const {
  return 2 * limit_ < static_cast<double>(max_request_count_) &&
         Clock::now() - last_abandon_time_ < kMaxQueueTime;
}

void AdmissionQueue::AdmitWaitingRequests() {
  if (waiting_.empty()) return;
  const TimePoint now = Clock::now();
  if (now - last_abandon_time_ >= kLimitLifetime) limit_ = static_cast<double>(max_request_count_);
  while (!admitted_.empty() && now - admitted_.front()->admission_time_ >= kSlotLifetime) {
    admitted_.front()->Unlink();
  }
  while (!waiting_.empty() && static_cast<double>(admitted_.size()) < limit_) {
    Slot& slot = *waiting_.back();
    admitted_.splice(admitted_.end(), waiting_, slot.position_);
    slot.list_ = &admitted_;
    slot.admission_time_ = now;
    slot.is_decided_.Set();
  }
}

}  // namespace stripeline::gateway
