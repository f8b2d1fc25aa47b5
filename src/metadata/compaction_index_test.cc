#include "metadata/compaction_index.h"

#include "base/version.h"
#include "metadata/metadata_test_support.h"
#include "metadata/packed_block_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CompactionIndexTest : public MetadataTest {
 protected:
  // Returns the ID of a sealed block of ten equal frames, of which some are deleted.
  std::string AddSparseBlock(int deleted_count) {
    TestPackedBlock block(OpenObject("unused", {"payload"}));
    const auto make_key = [&](int index) { return absl::StrCat(EncodeHex(block.id()), index); };
    for (int index = 0; index < 10; ++index) {
      auto request = block.Append({{make_key(index), "payload"}});
      if (index == 9) request.add_sealed_block_ids(block.id());
      Call(request);
    }
    AdvanceTime(1s);
    for (int index = 0; index < deleted_count; ++index) DeleteObject(make_key(index));
    return block.id();
  }

  std::vector<std::string> ListBlocks(const proto::CompactionFilter& filter) {
    proto::ListSparseBlocksRequest request;
    *request.mutable_filter() = filter;
    request.set_limit(1);
    std::vector<std::string> block_ids;
    do {
      const auto page = Call(request);
      for (const proto::BlockRecord& block : page.blocks()) block_ids.push_back(block.block_id());
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    return block_ids;
  }

  int CountStripes(double min_gain) {
    proto::ListSparseStripesRequest request;
    *request.mutable_filter() = MakeGainFilter(min_gain);
    return Call(request).stripes_size();
  }

  static proto::CompactionFilter MakeGainFilter(double min_gain) {
    proto::CompactionFilter filter;
    filter.set_min_gain(min_gain);
    return filter;
  }

  static proto::CompactionFilter MakeAgeFilter(int64_t unix_ms) {
    proto::CompactionFilter filter;
    filter.set_max_first_delete_unix_ms(unix_ms);
    return filter;
  }

  void SetClusterVersion(uint32_t version) {
    auto cluster = state().Get<proto::ClusterRecord>(kClusterKey);
    cluster.set_format_version(version);
    store_.Put(std::string(kClusterKey), cluster.SerializeAsString());
  }
};

TEST_F(CompactionIndexTest, ListsOnlyTheRequestedRangeInItsOrder) {
  const std::string oldest = AddSparseBlock(2);
  const std::string fullest = AddSparseBlock(1);
  const int64_t unix_ms = environment_.now_unix_ms;
  const std::string emptiest = AddSparseBlock(7);
  AddSparseBlock(0);
  EXPECT_THAT(ListBlocks(MakeGainFilter(0.2)), ElementsAre(emptiest, oldest));
  EXPECT_THAT(ListBlocks(MakeGainFilter(0)), ElementsAre(emptiest, oldest, fullest));
  EXPECT_THAT(ListBlocks(MakeGainFilter(1)), IsEmpty());
  EXPECT_THAT(ListBlocks(MakeAgeFilter(unix_ms)), ElementsAre(oldest, fullest));
  EXPECT_THAT(ListBlocks(MakeAgeFilter(INT64_MAX)), ElementsAre(oldest, fullest, emptiest));
  proto::ListSparseBlocksRequest request;
  *request.mutable_filter() = MakeGainFilter(NAN);
  EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status()));
}

TEST_F(CompactionIndexTest, ADeletedBlockGainsMoreThanItsBytes) {
  CommitStripe();
  EXPECT_EQ(CountStripes(0), 0);
  DeleteObject("9");
  EXPECT_EQ(CountStripes(0.2), 1);
  EXPECT_EQ(CountStripes(0.3), 0);
  DeleteObject("8");
  EXPECT_EQ(CountStripes(0.3), 1);
}

TEST_F(CompactionIndexTest, IsBuiltInStepsAmongDeletesOnceTheVersionAllowsIt) {
  SetClusterVersion(kPreviousProtocolVersion);
  store_.Delete("Mcompaction_index");
  const std::string stripe_key = MakeKey(Table::kStripe, CommitStripe());
  DeleteObject("9");
  auto stripe = state().Get<proto::StripeRecord>(stripe_key);
  stripe.clear_deleted_block_count();
  stripe.clear_deleted_block_bytes();
  store_.Put(stripe_key, stripe.SerializeAsString());
  // The stale entries that a writer of version 0.2.1 leaves.
  for (int index = 0; index < 199; ++index) store_.Put(MakeKey(Table::kTailBlock, MakeId()), "");
  const auto migrate = [&] {
    BufferedTransaction transaction(store_);
    EXPECT_TRUE(
        RunTransaction(transaction, environment_, Wrap(proto::MigrateCompactionIndexRequest()))
            .ok());
    transaction.CommitTo(store_);
  };
  migrate();
  EXPECT_FALSE(IsCompactionIndexMigrationDue(state()));
  EXPECT_EQ(CountStripes(0.9), 1);

  SetClusterVersion(kProtocolVersion);
  migrate();
  EXPECT_TRUE(IsCompactionIndexMigrationDue(state()));
  const std::string tails = MakeKey(Table::kTailBlock);
  for (std::string& key : state().ListKeys(tails, GetPrefixEnd(tails), SIZE_MAX))
    store_.Delete(key);
  DeleteObject("8");
  const std::string block_id = AddSparseBlock(3);
  Call(proto::MigrateCompactionIndexRequest());
  EXPECT_TRUE(HasCompactionIndex(state()));
  EXPECT_EQ(CountStripes(0.3), 1);
  EXPECT_EQ(CountStripes(0.4), 0);
  EXPECT_THAT(ListBlocks(MakeGainFilter(0.3)), ElementsAre(block_id));
}

}  // namespace
}  // namespace stripeline::metadata
