#include "gateway/http/admission_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace stripeline::gateway {
namespace {

using testing::ElementsAre;

class AdmissionQueueTest : public testing::Test {
 protected:
  // Starts `count` requests at once, which finish in the order of their admission.
  void RunRequests(int count) {
    std::vector<Task<void>> requests;
    requests.reserve(count);
    for (int index = 0; index < count; ++index) requests.push_back(RunRequest(index));
    loop_.Run(WhenAll(std::move(requests)));
  }

  Task<void> RunRequest(int index) {
    AdmissionQueue::Slot slot(queue_);
    (co_await slot.Acquire() ? admitted_ : refused_).push_back(index);
    co_await Sleep(1ms);
  }

  void RecordOutcomes(int count, bool was_abandoned) {
    for (int index = 0; index < count; ++index) queue_.RecordOutcome(was_abandoned);
  }

  EventLoop loop_;
  AdmissionQueue queue_{12};
  std::vector<int> admitted_;
  std::vector<int> refused_;
};

TEST_F(AdmissionQueueTest, ServesTheNewestAndRefusesTheOldestAfterClientsHaveLeft) {
  RecordOutcomes(100, /*was_abandoned=*/true);
  RunRequests(16);
  EXPECT_THAT(admitted_, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 15, 14, 13, 12, 11, 10));
  EXPECT_THAT(refused_, ElementsAre(8, 9));
}

TEST_F(AdmissionQueueTest, AnsweredRequestsLiftTheLimit) {
  RecordOutcomes(100, /*was_abandoned=*/true);
  RecordOutcomes(4, /*was_abandoned=*/false);
  RunRequests(12);
  EXPECT_THAT(admitted_, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
}

TEST_F(AdmissionQueueTest, RequestsThatNeverFinishDoNotBlockOthers) {
  RecordOutcomes(100, /*was_abandoned=*/true);
  std::deque<AdmissionQueue::Slot> stuck;
  for (int index = 0; index < 8; ++index)
    ASSERT_TRUE(loop_.Run(stuck.emplace_back(queue_).Acquire()));
  RunRequests(1);
  EXPECT_THAT(admitted_, ElementsAre(0));
}

}  // namespace
}  // namespace stripeline::gateway
