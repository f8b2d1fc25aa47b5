#include "archiver/cold_block_pager.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stripeline {
namespace {

constexpr uint32_t kPageLimit = 50;

// Answers as the metadata service does, for an index with the ascending `sequences`.
proto::SelectColdBlocksResponse SelectPage(const std::vector<uint64_t>& sequences,
                                           const proto::SelectColdBlocksRequest& request) {
  proto::SelectColdBlocksResponse page;
  page.set_last_write_sequence(sequences.back());
  page.set_next_after_write_sequence(request.after_write_sequence());
  page.set_finished(true);
  const uint64_t last = request.through_write_sequence();
  for (auto next = std::ranges::upper_bound(sequences, request.after_write_sequence());
       next != sequences.end() && (last == 0 || *next <= last); ++next) {
    if (page.blocks_size() == kPageLimit) {
      page.set_finished(false);
      break;
    }
    page.add_blocks()->mutable_block()->set_write_sequence(*next);
    page.set_next_after_write_sequence(*next);
  }
  return page;
}

// Returns the number of rounds.
size_t ExpectCompleteListing(const std::vector<uint64_t>& sequences, uint64_t last_sequence) {
  proto::SelectColdBlocksRequest request;
  request.set_limit(kPageLimit);
  request.set_through_write_sequence(last_sequence);
  ColdBlockPager pager(request);
  std::vector<uint64_t> listed;
  size_t round_count = 0;
  for (; !pager.is_finished(); ++round_count) {
    for (const proto::SelectColdBlocksRequest& range : pager.BeginRound()) {
      const proto::SelectColdBlocksResponse page = SelectPage(sequences, range);
      for (const auto& cold : page.blocks()) listed.push_back(cold.block().write_sequence());
      if (!pager.AcceptPage(page)) break;
    }
  }
  EXPECT_EQ(listed, sequences);
  return round_count;
}

TEST(ColdBlockPagerTest, ListsEachBlockOnceAndInOrderWhateverTheGaps) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<uint64_t> sequences;
    uint64_t sequence = 0;
    for (int section = 0; section < 10; ++section) {
      const uint64_t max_gap = uint64_t{1} << (random() % 3 * 6);
      for (uint64_t count = 1 + (random() % 300); count > 0; --count) {
        sequences.push_back(sequence += 1 + (random() % max_gap));
      }
    }
    const size_t round_count = ExpectCompleteListing(sequences, trial % 2 == 0 ? 0 : sequence + 99);
    EXPECT_LE(round_count, 1 + (sequences.size() / kPageLimit));
  }
}

TEST(ColdBlockPagerTest, AnEvenIndexTakesAThirdOfTheRoundTrips) {
  for (const uint64_t gap : {1, 7}) {
    std::vector<uint64_t> sequences;
    for (uint64_t index = 1; index <= 120 * kPageLimit; ++index) sequences.push_back(gap * index);
    EXPECT_LE(ExpectCompleteListing(sequences, sequences.back()), 40);
  }
}

}  // namespace
}  // namespace stripeline
