#include "repair/salvage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "placement/random.h"
#include "tests/support/reference_encoder.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

// Piece i has one damaged copy, on node i, whose copy ID is i.
class SalvageTest : public testing::Test {
 protected:
  void CreateStripe(const std::vector<std::string>& blocks) {
    pieces_ = EncodeWithIsal(blocks);
    group_ = {.stripe = proto::StripeRecord()};
    for (int index = 0; index < kStripePieceCount; ++index) {
      proto::BlockRecord& piece = group_.blocks.emplace_back();
      piece.set_piece_index(index);
      piece.set_length(pieces_[index].size());
      proto::BlockCopy& copy = *piece.add_copies();
      copy.set_node_id(index);
      copy.set_copy_id(std::to_string(index));
      copy.set_state(proto::COPY_DAMAGED);
      intact_ranges_[copy.copy_id()] = {};
    }
  }

  void KeepChunk(int piece_index, uint64_t chunk_index) {
    const uint64_t begin = chunk_index * kChunkBytes;
    AppendRange(intact_ranges_[std::to_string(piece_index)],
                {begin, std::min<uint64_t>(begin + kChunkBytes, pieces_[piece_index].size())});
  }

  // Returns the sum of the chosen sources, in which the damaged chunks are wrong.
  absl::StatusOr<std::string> Salvage(int target_index) {
    ASSIGN_OR_RETURN(sources_, ChooseSalvageSources(group_, group_.blocks[target_index], topology_,
                                                    intact_ranges_, suspect_sets_, /*seed=*/1));
    std::string sum(pieces_[target_index].size(), '\0');
    for (const WeightedCopy& copy : sources_) {
      std::string stored(pieces_[copy.node].size(), '?');
      for (const auto& [begin, end] : intact_ranges_.at(copy.source.copy_id())) {
        stored.replace(begin, end - begin, pieces_[copy.node], begin, end - begin);
      }
      std::string factors;
      for (int run = 0; run < copy.weights.chunk_counts_size(); ++run) {
        factors.append(copy.weights.chunk_counts(run) * kChunkBytes,
                       copy.weights.coefficients()[run]);
      }
      for (size_t at = 0; at < std::min({sum.size(), stored.size(), factors.size()}); ++at) {
        sum[at] = static_cast<char>(sum[at] ^ MultiplyCoefficients(factors[at], stored[at]));
      }
    }
    return sum;
  }

  Topology topology_ =
      *BuildTopology({{.count = 5, .nodes_per_rack = 3, .node_rate = 1e8, .uplink_rate = 1e8}});
  std::vector<std::string> pieces_;
  ProtectionGroup group_;
  IntactRanges intact_ranges_;
  std::vector<SuspectSet> suspect_sets_;
  std::vector<WeightedCopy> sources_;
};

TEST_F(SalvageTest, AnyFourDamagedChunksAtEachOffsetAreRecovered) {
  constexpr uint64_t kChunkCount = 8;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SeededRandom random(seed);
    std::vector<std::string> blocks(kDataPieceCount);
    for (std::string& block : blocks) {
      block = MakeRandomBytes(random.DrawIndex(kChunkCount * kChunkBytes), random.DrawBits());
    }
    CreateStripe(blocks);
    std::vector<int> indexes(kStripePieceCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      random.Shuffle(indexes);
      for (const int index : std::span(indexes).first(kDataPieceCount)) KeepChunk(index, chunk);
    }
    for (const int index : indexes) {
      EXPECT_TRUE(Salvage(index).value_or("") == pieces_[index]) << seed << " " << index;
    }
  }
}

TEST_F(SalvageTest, FiveDamagedChunksAtOneOffsetAreLost) {
  CreateStripe(std::vector(kDataPieceCount, MakeRandomBytes(2 * kChunkBytes, 1)));
  for (int index = 0; index < kStripePieceCount; ++index) KeepChunk(index, 0);
  for (int index = 5; index < kStripePieceCount; ++index) KeepChunk(index, 1);
  EXPECT_THAT(Salvage(0).status().ToString(), testing::HasSubstr("offset=4096"));
  EXPECT_TRUE(Salvage(5).value_or("") == pieces_[5]);
}

TEST_F(SalvageTest, AbsentPiecesAreNotNeededBeyondTheirLength) {
  std::vector<std::string> blocks(kDataPieceCount, MakeRandomBytes(100, 1));
  blocks[0] = MakeRandomBytes(2 * kChunkBytes, 2);
  CreateStripe(blocks);
  KeepChunk(0, 0);
  KeepChunk(13, 1);
  EXPECT_TRUE(Salvage(0).value_or("") == pieces_[0]);
}

TEST_F(SalvageTest, SuspectAndDeadHoldersAreAvoided) {
  CreateStripe(std::vector(kDataPieceCount, MakeRandomBytes(kChunkBytes, 1)));
  for (int index = 0; index < kStripePieceCount; ++index) KeepChunk(index, 0);
  suspect_sets_ = {{0, 1}};
  topology_.SetNodeState(2, {.alive = false});
  EXPECT_TRUE(Salvage(0).value_or("") == pieces_[0]);
  for (const WeightedCopy& copy : sources_) EXPECT_GT(copy.node, 2);
}

}  // namespace
}  // namespace stripeline
