#include "metadata/block_sample.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;

class ObjectQueriesTest : public MetadataTest {
 protected:
  void PutEmptyObjects(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) Call(OpenObject(key, {}));
  }

  // Returns the keys and common prefixes of all pages, sorted within each page.
  std::vector<std::string> ListAll(const std::string& prefix, const std::string& delimiter,
                                   uint32_t max_keys, const std::string& start_after = "") {
    proto::ListObjectsRequest request;
    request.set_bucket(kBucket);
    request.set_prefix(prefix);
    request.set_delimiter(delimiter);
    request.set_max_keys(max_keys);
    request.set_start_after(start_after);
    std::vector<std::string> names;
    while (true) {
      const proto::ListObjectsResponse page = Call(request);
      std::set<std::string> page_names(page.common_prefixes().begin(),
                                       page.common_prefixes().end());
      for (const auto& object : page.objects()) page_names.insert(object.key());
      names.insert(names.end(), page_names.begin(), page_names.end());
      if (!page.truncated()) return names;
      EXPECT_EQ(page_names.size(), max_keys);
      request.set_start_after(page.next_start_after());
    }
  }
};

TEST_F(ObjectQueriesTest, EachKeyOrPrefixAppearsOnceWhateverThePageSize) {
  PutEmptyObjects({"a", "a/", "a/1", "a/b/2", "a0", "b/\xff", "b/\xff/3", "c\xff\xff"});
  for (const uint32_t max_keys : {1, 2, 3, 1000}) {
    EXPECT_THAT(ListAll("", "/", max_keys), ElementsAre("a", "a/", "a0", "b/", "c\xff\xff"));
    EXPECT_THAT(ListAll("a/", "/", max_keys), ElementsAre("a/", "a/1", "a/b/"));
    EXPECT_THAT(ListAll("b", "\xff", max_keys), ElementsAre("b/\xff"));
    EXPECT_THAT(ListAll("", "/", max_keys, "a/1"), ElementsAre("a0", "b/", "c\xff\xff"));
    EXPECT_EQ(ListAll("", "", max_keys).size(), 8);
  }
  EXPECT_THAT(ListAll("", "/", 0), ElementsAre());
  EXPECT_THAT(ListAll("a", "", 5, "z"), ElementsAre());
}

TEST_F(ObjectQueriesTest, ABatchOfLookupsIsAnsweredInOrderUntilTheResponseIsLarge) {
  const std::string long_key(1024, 'k');
  PutObject(long_key);
  proto::LookupObjectsRequest request;
  for (int index = 0; index < 32; ++index) {
    proto::LookupObjectRequest& lookup = *request.add_lookups();
    lookup.set_bucket(kBucket);
    lookup.set_key(index == 1 ? "absent" : long_key);
    lookup.set_max_block_count(1);
  }
  const proto::LookupObjectsResponse response = Call(request);
  ASSERT_THAT(response.results_size(), testing::AllOf(testing::Gt(2), testing::Lt(32)));
  EXPECT_EQ(response.results(1).outcome(), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_EQ(response.results(2).blocks(0).block_id(), LookUp(long_key).blocks(0).block_id());
}

TEST_F(ObjectQueriesTest, UploadsPageByKeyAndUploadId) {
  proto::CreateUploadRequest create;
  create.set_bucket(kBucket);
  for (const char* key : {"a", "a", "ab", "d/1", "d/2"}) {
    create.set_key(key);
    create.set_upload_id(MakeId());
    Call(create);
  }
  proto::ListUploadsRequest request;
  request.set_bucket(kBucket);
  request.set_delimiter("/");
  request.set_max_uploads(1);
  std::vector<std::string> names;
  for (bool is_truncated = true; is_truncated;) {
    const proto::ListUploadsResponse page = Call(request);
    names.push_back(page.uploads().empty() ? page.common_prefixes(0) : page.uploads(0).key());
    request.set_after_key(page.next_after_key());
    request.set_after_upload_id(page.next_after_upload_id());
    is_truncated = page.truncated();
  }
  EXPECT_THAT(names, ElementsAre("a", "a", "ab", "d/"));
}

TEST_F(ObjectQueriesTest, LookupReturnsTheBlocksOfARange) {
  Call(OpenObject("key", {"1", "22", "333", "4444"}));
  const auto get_lengths = [&](uint64_t offset, uint64_t length, uint32_t max_block_count) {
    proto::LookupObjectRequest request;
    request.set_bucket(kBucket);
    request.set_key("key");
    request.set_offset(offset);
    request.set_length(length);
    request.set_max_block_count(max_block_count);
    const proto::LookupObjectResponse found = Call(request);
    std::vector<uint64_t> lengths;
    for (const auto& block : found.blocks()) lengths.push_back(block.length());
    return lengths;
  };
  EXPECT_THAT(get_lengths(1, 5, 10), ElementsAre(2, 3));
  EXPECT_THAT(get_lengths(2, 5, 10), ElementsAre(2, 3, 4));
  EXPECT_THAT(get_lengths(3, UINT64_MAX, 1), ElementsAre(3));
  EXPECT_THAT(get_lengths(10, 0, 10), ElementsAre());
  EXPECT_THAT(get_lengths(0, 0, 0), ElementsAre());
}

TEST_F(ObjectQueriesTest, PartialLookupReturnsABoundedPageOfALargeRecord) {
  Call(OpenObject("key", std::vector<std::string>(1000, "ab")));
  proto::LookupObjectRequest request;
  request.set_bucket(kBucket);
  request.set_key("key");
  const proto::LookupObjectResponse whole = Call(request);
  ASSERT_EQ(whole.object().extents_size(), 1000);
  EXPECT_FALSE(whole.has_page());

  request.set_allows_partial(true);
  EXPECT_THAT(Call(request).object().extents(), testing::IsEmpty());
  request.set_max_block_count(1);
  const auto expect_page = [&](uint64_t offset, uint64_t length, int extent_count) {
    request.set_offset(offset);
    request.set_length(length);
    const proto::LookupObjectResponse found = Call(request);
    EXPECT_EQ(found.object().size(), 2000);
    EXPECT_EQ(found.page().first_extent().block_id(), whole.object().extents(0).block_id());
    ASSERT_EQ(found.object().extents_size(), extent_count);
    if (extent_count == 0) return;
    EXPECT_EQ(found.page().extent_offset(), offset / 2 * 2);
    const std::string& block_id = whole.object().extents(static_cast<int>(offset / 2)).block_id();
    EXPECT_EQ(found.object().extents(0).block_id(), block_id);
    EXPECT_EQ(found.blocks(0).block_id(), block_id);
  };
  expect_page(0, 0, 512);
  expect_page(1500, 2, 1);
  expect_page(1501, 2, 2);
  expect_page(1999, UINT64_MAX, 1);
  expect_page(2000, 0, 0);
}

TEST_F(ObjectQueriesTest, ColdSelectionFiltersAndPagesInWriteOrder) {
  CommitStripe();
  PutObject("logs/2");
  const proto::BlockRecord read_block = PutObject("logs/read");
  PutObject("other");
  PutObject("logs/1");
  proto::SelectColdBlocksRequest request;
  request.set_written_before_unix_ms(environment_.now_unix_ms);
  request.set_prefix("logs/");
  request.set_limit(1);
  AdvanceTime(1s);
  PutObject("logs/young");
  proto::ReportReadsRequest report;
  report.add_reads()->set_block_id(read_block.block_id());
  report.mutable_reads(0)->set_read_bytes(6000);
  Call(report);

  const auto select = [&](proto::SelectColdBlocksRequest page_request) {
    std::vector<std::string> keys;
    for (bool is_finished = false; !is_finished;) {
      const proto::SelectColdBlocksResponse page = Call(page_request);
      for (const proto::ColdBlock& cold : page.blocks()) {
        keys.push_back(cold.block().key());
      }
      page_request.set_after_write_sequence(page.next_after_write_sequence());
      is_finished = page.finished();
    }
    return keys;
  };
  EXPECT_THAT(select(request), ElementsAre("logs/2", "logs/read", "logs/1"));
  request.set_last_read_before_unix_ms(request.written_before_unix_ms());
  EXPECT_THAT(select(request), ElementsAre("logs/2", "logs/1"));
  request.set_bucket("another");
  EXPECT_THAT(select(request), ElementsAre());
}

class ReadReportTest : public MetadataTest {
 protected:
  void ReportRead(const proto::BlockRecord& block) {
    proto::ReportReadsRequest report;
    report.add_reads()->set_block_id(block.block_id());
    Call(report);
  }

  std::vector<std::string> SelectUnreadFor(Duration duration) {
    proto::SelectColdBlocksRequest request;
    request.set_last_read_before_unix_ms(environment_.now_unix_ms - ToMilliseconds(duration));
    const proto::SelectColdBlocksResponse page = Call(request);
    std::vector<std::string> keys;
    for (const proto::ColdBlock& cold : page.blocks()) keys.push_back(cold.block().key());
    return keys;
  }
};

TEST_F(ReadReportTest, CoveredReadWritesNothingAndStillCounts) {
  const proto::BlockRecord block = PutObject("photo");
  AdvanceTime(30 * 24h);
  ReportRead(block);
  AdvanceTime(11h);
  proto::ReportReadsRequest report;
  report.add_reads()->set_block_id(block.block_id());
  BufferedTransaction transaction(store_);
  ASSERT_TRUE(RunTransaction(transaction, environment_, Wrap(report)).ok());
  EXPECT_TRUE(transaction.writes().empty());

  AdvanceTime(1h - 1s);
  EXPECT_THAT(SelectUnreadFor(1h), ElementsAre());
  AdvanceTime(2h);
  EXPECT_THAT(SelectUnreadFor(1h), ElementsAre("photo"));
}

TEST_F(ReadReportTest, LostReadsCountForEveryOlderBlock) {
  PutObject("older");
  AdvanceTime(1h);
  proto::ReportReadsRequest report;
  report.set_has_lost_reads(true);
  Call(report);
  AdvanceTime(1s);
  PutObject("newer");
  EXPECT_THAT(SelectUnreadFor(1min), ElementsAre("newer"));
  AdvanceTime(1min);
  EXPECT_THAT(SelectUnreadFor(1min), ElementsAre("older", "newer"));
}

TEST_F(ObjectQueriesTest, ColdSelectionReturnsOnlyTheSample) {
  std::vector<uint64_t> expected_sequences;
  for (uint64_t index = 0; index < 5 * kSampleRunLength; ++index) {
    const uint64_t sequence = PutObject(absl::StrCat("key", index)).write_sequence();
    if (GetSampleKey(sequence) < 0.5) expected_sequences.push_back(sequence);
  }
  proto::SelectColdBlocksRequest request;
  request.set_sample_fraction(0.5);
  const proto::SelectColdBlocksResponse page = Call(request);
  std::vector<uint64_t> sequences;
  for (const proto::ColdBlock& cold : page.blocks())
    sequences.push_back(cold.block().write_sequence());
  EXPECT_TRUE(page.is_sample() && page.finished());
  EXPECT_EQ(sequences, expected_sequences);
  EXPECT_NEAR(sequences.size(), 2.5 * kSampleRunLength, kSampleRunLength);

  sequences.clear();
  request.set_limit(7);
  for (bool is_finished = false; !is_finished;) {
    const proto::SelectColdBlocksResponse short_page = Call(request);
    for (const proto::ColdBlock& cold : short_page.blocks())
      sequences.push_back(cold.block().write_sequence());
    request.set_after_write_sequence(short_page.next_after_write_sequence());
    is_finished = short_page.finished();
  }
  EXPECT_EQ(sequences, expected_sequences);
}

}  // namespace
}  // namespace stripeline::metadata
