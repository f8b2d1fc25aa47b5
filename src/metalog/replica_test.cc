#include "metalog/replica.h"

#include <gtest/gtest.h>

#include "tests/support/test_data.h"

namespace stripeline::metalog {
namespace {

class ReplicaTest : public testing::Test {
 protected:
  void SetUp() override { Reopen(); }

  void Reopen() {
    replica_.reset();
    auto opened =
        Replica::Open(DataDirectory(root_.path() / "data", "meta"), root_.path() / "joined/meta",
                      {.log_retention_bytes = 4 * kKiB}, pool_);
    ASSERT_EQ(opened.status(), absl::OkStatus());
    replica_ = *std::move(opened);
  }

  absl::Status ApplyAfter(const pb::Position& previous, uint64_t generation, std::string value) {
    return loop_.Run(replica_->Apply(
        generation, {EncodeEntry(previous, generation, {{"key", std::move(value)}})}));
  }

  absl::Status Apply(uint64_t generation, std::string value) {
    return ApplyAfter(replica_->position(), generation, std::move(value));
  }

  absl::Status Promise(uint64_t generation) {
    return loop_.Run(replica_->Promise(generation, TimePoint::max()));
  }

  TemporaryDirectory root_;
  EventLoop loop_;
  BlockingPool pool_{1};
  std::unique_ptr<Replica> replica_;
};

TEST_F(ReplicaTest, ServesOnlyCommittedEntries) {
  ASSERT_TRUE(Apply(1, "first").ok());
  ASSERT_TRUE(Apply(1, "second").ok());
  EXPECT_EQ(replica_->committed_snapshot()->Get("key"), std::nullopt);
  replica_->NoteCommitted(MakeLogIndex(1, 1));
  EXPECT_EQ(replica_->committed_snapshot()->Get("key"), "first");
  // A later generation may have replaced entry 2, so its commit index says nothing about ours.
  replica_->NoteCommitted(MakeLogIndex(2, 5));
  EXPECT_EQ(replica_->committed_snapshot()->Get("key"), "first");
}

TEST_F(ReplicaTest, RejectsEntriesThatDoNotContinueTheHashChain) {
  ASSERT_TRUE(Apply(1, "first").ok());
  pb::Position corrupt = replica_->position();
  corrupt.mutable_hash()->front() ^= 1;
  EXPECT_TRUE(absl::IsDataLoss(ApplyAfter(corrupt, 1, "second")));
  corrupt.set_generation(2);
  EXPECT_TRUE(absl::IsFailedPrecondition(ApplyAfter(corrupt, 2, "second")));
  EXPECT_EQ(replica_->database()->Get("key"), "first");
}

TEST_F(ReplicaTest, PromiseFencesTheLogAndSurvivesARestart) {
  ASSERT_TRUE(Promise(5).ok());
  EXPECT_TRUE(absl::IsAborted(Apply(4, "late")));
  ASSERT_TRUE(replica_->Join(5).ok());
  EXPECT_TRUE(absl::IsAborted(Apply(4, "late")));
  Reopen();
  EXPECT_TRUE(absl::IsAborted(Promise(5)));
  EXPECT_TRUE(absl::IsAborted(replica_->Join(5)));
}

TEST_F(ReplicaTest, CountsOnlyAfterSyncingAnEntryAsAMember) {
  EXPECT_TRUE(replica_->is_pristine());
  ASSERT_TRUE(Apply(1, "copied").ok());
  EXPECT_FALSE(replica_->has_joined() || replica_->is_verified() || replica_->is_pristine());
  ASSERT_TRUE(Promise(2).ok() && replica_->Join(2).ok() && Apply(2, "acknowledged").ok());
  EXPECT_TRUE(replica_->has_joined() && replica_->is_verified());
  Reopen();
  EXPECT_TRUE(replica_->has_joined());
  EXPECT_FALSE(replica_->is_verified());

  const std::filesystem::path database_directory = replica_->database()->directory();
  replica_.reset();
  std::filesystem::remove_all(database_directory);
  Reopen();
  EXPECT_FALSE(replica_->has_joined() || replica_->is_pristine());
}

TEST_F(ReplicaTest, TrimsOnlyCommittedEntriesBeyondTheRetention) {
  const auto has_entry = [&](uint64_t index) {
    return !replica_->database()->ReadLog(index, 1).empty();
  };
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(Apply(1, std::string(kKiB, 'x')).ok());
  EXPECT_TRUE(has_entry(1));
  replica_->NoteCommitted(MakeLogIndex(1, 20));
  ASSERT_TRUE(Apply(1, std::string(kKiB, 'x')).ok());
  EXPECT_FALSE(has_entry(1) || has_entry(17));
  EXPECT_EQ(replica_->database()->ReadLog(19, kMiB).size(), 3);
}

}  // namespace
}  // namespace stripeline::metalog
