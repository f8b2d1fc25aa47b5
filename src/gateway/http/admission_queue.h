#pragma once

#include <cstddef>
#include <list>

#include "base/clock.h"
#include "net/async.h"

namespace stripeline::gateway {

// Limits the requests of one event loop that wait for the cluster, so that an overload ends with
// its cause. The limit falls while clients leave before their response and rises while they get it.
// Above the limit the newest request goes first, because its client is the most likely to stay.
// See journal/overload.md.
class AdmissionQueue {
 public:
  // An admitted request. It stops counting after a second, so that requests for unavailable data
  // cannot block the others.
  class Slot {
   public:
    explicit Slot(AdmissionQueue& queue) : queue_(queue) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() { Release(); }

    // Returns false if the request has waited too long or too many newer ones wait.
    Task<bool> Acquire();
    void Release();

   private:
    friend class AdmissionQueue;

    void Unlink();

    AdmissionQueue& queue_;
    std::list<Slot*>* list_ = nullptr;  // The one that holds this slot.
    std::list<Slot*>::iterator position_;
    TimePoint admission_time_;
    Event is_decided_;
  };

  explicit AdmissionQueue(size_t max_request_count)
      : max_request_count_(max_request_count), limit_(static_cast<double>(max_request_count)) {}

  // Adjusts the limit to whether a request's client was still connected.
  void RecordOutcome(bool was_abandoned);
  // Returns whether clients that left have recently lowered the limit by over a half.
  bool IsOverloaded() const;

 private:
  void AdmitWaitingRequests();

  const size_t max_request_count_;
  double limit_;
  TimePoint last_abandon_time_;
  // Oldest first.
  std::list<Slot*> admitted_;
  std::list<Slot*> waiting_;
};

}  // namespace stripeline::gateway
