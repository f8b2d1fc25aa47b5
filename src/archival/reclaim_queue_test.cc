#include "archival/reclaim_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TimePoint kStart = TimePoint() + 1h;

proto::CopyRecord MakeRecord(const std::string& copy_id, NodeId node = 0,
                             proto::CopyState state = proto::COPY_TOMBSTONED) {
  proto::CopyRecord record;
  record.set_copy_id(copy_id);
  record.set_node_id(node);
  record.set_state(state);
  return record;
}

std::vector<DeleteBatch> TakeBatches(ReclaimQueue& queue, TimePoint now, bool is_flushing = false) {
  return queue.TakeBatches(now, is_flushing, [](NodeId node) { return node == 0; });
}

TEST(ReclaimQueueTest, DeletesOnlyTombstonedCopiesAndEachOnce) {
  ReclaimQueue queue;
  for (const auto state :
       {proto::COPY_PENDING, proto::COPY_LIVE, proto::COPY_SPARE, proto::COPY_DAMAGED}) {
    queue.AddTombstone(MakeRecord("kept", 0, state));
  }
  queue.AddTombstone(MakeRecord("a"));
  queue.AddTombstone(MakeRecord("a"));
  const auto batches = TakeBatches(queue, kStart);
  ASSERT_THAT(batches, SizeIs(1));
  EXPECT_THAT(batches[0].copy_ids, ElementsAre("a"));
}

TEST(ReclaimQueueTest, CollectsDeletesBetweenBatchesUnlessFlushing) {
  ReclaimQueue queue;
  queue.AddTombstone(MakeRecord("a"));
  const DeleteBatch first = TakeBatches(queue, kStart).at(0);
  queue.AddTombstone(MakeRecord("b"));
  EXPECT_THAT(TakeBatches(queue, kStart, true), IsEmpty());
  queue.FinishBatch(first);
  queue.AddTombstone(MakeRecord("c"));
  EXPECT_THAT(TakeBatches(queue, kStart), IsEmpty());
  EXPECT_THAT(TakeBatches(queue, kStart, true).at(0).copy_ids, ElementsAre("b", "c"));
}

TEST(ReclaimQueueTest, DeletesRetiredStripesWithoutTheBatchInterval) {
  ReclaimQueue queue;
  for (const std::string copy_id : {"a", "b"}) {
    proto::CopyRecord record = MakeRecord(copy_id);
    record.set_tombstone_cause(proto::TOMBSTONE_STRIPE_RETIRED);
    queue.AddTombstone(record);
    const auto batches = TakeBatches(queue, kStart);
    ASSERT_THAT(batches, SizeIs(1));
    EXPECT_THAT(batches[0].copy_ids, ElementsAre(copy_id));
    queue.FinishBatch(batches[0]);
  }
}

TEST(ReclaimQueueTest, BoundsABatchAndForgetsUnreachableNodes) {
  ReclaimQueue queue;
  for (size_t index = 0; index <= ReclaimQueue::kMaxBatchSize; ++index) {
    queue.AddTombstone(MakeRecord(std::to_string(index)));
  }
  queue.AddTombstone(MakeRecord("unreachable", 1));
  const auto batches = TakeBatches(queue, kStart);
  ASSERT_THAT(batches, SizeIs(1));
  EXPECT_THAT(batches[0].copy_ids, SizeIs(ReclaimQueue::kMaxBatchSize));
  queue.FinishBatch(batches[0]);
  EXPECT_EQ(queue.copy_count(), 1);
}

}  // namespace
}  // namespace stripeline
