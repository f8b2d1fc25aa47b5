// The work and the response of one request stay bounded, however large the records that it names.

#include "metadata/metadata_test_support.h"
#include "metadata/object_version.h"
#include "metadata/packed_block_test_support.h"
#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

class RequestBoundsTest : public MetadataTest {
 protected:
  // Its record is as long as that of an object with 40,000 blocks.
  void PutLargeRecord(const std::string& key) {
    PutObject(key);
    proto::UpdateObjectRequest request;
    request.set_bucket(kBucket);
    request.set_key(key);
    request.mutable_attributes()->add_headers()->set_value(std::string(kMiB, 'v'));
    Call(request);
  }

  template <typename Request>
  MetaResponseOf<Request> JoinPages(Request request) {
    request.set_is_paged(true);
    MetaResponseOf<Request> joined;
    do {
      const auto page = Call(request);
      EXPECT_LT(page.ByteSizeLong(), 8 * kMiB);
      joined.MergeFrom(page);
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    return joined;
  }
};

TEST_F(RequestBoundsTest, JobsArePagedOnlyOnRequest) {
  for (int index = 0; index < 10; ++index) {
    proto::PutJobRequest request;
    request.set_epoch(kEpoch);
    request.set_job_id(MakeId());
    request.set_description(std::string(2 * kMiB, 'd'));
    Call(request);
  }
  EXPECT_EQ(JoinPages(proto::ListJobsRequest()).jobs_size(), 10);
  EXPECT_EQ(Call(proto::ListJobsRequest()).jobs_size(), 10);
}

TEST_F(RequestBoundsTest, AccessKeysArePagedOrLookedUpById) {
  for (int index = 0; index < 2250; ++index) {
    proto::AccessKeyRecord key;
    key.set_access_key(absl::StrCat(index));
    key.set_description(std::string(8000, 'd'));
    store_.Put(MakeKey(Table::kAccessKey, key.access_key()), key.SerializeAsString());
  }
  EXPECT_EQ(JoinPages(proto::ListAccessKeysRequest()).keys_size(), 2250);
  proto::ListAccessKeysRequest request;
  request.add_access_keys("unknown");
  request.add_access_keys("22");
  const auto found = Call(request);
  ASSERT_EQ(found.keys_size(), 1);
  EXPECT_EQ(found.keys(0).access_key(), "22");
}

TEST_F(RequestBoundsTest, RevokedKeysDoNotPreventANewKey) {
  proto::AccessKeyRecord revoked;
  revoked.set_revoked(true);
  for (int index = 0; index < 10'000; ++index) {
    revoked.set_access_key(absl::StrCat(index));
    store_.Put(MakeKey(Table::kAccessKey, revoked.access_key()), revoked.SerializeAsString());
  }
  proto::PutAccessKeyRequest request;
  request.mutable_key()->set_access_key("new");
  request.mutable_key()->set_secret_key("secret");
  Call(request);
  EXPECT_TRUE(state().Contains(MakeKey(Table::kAccessKey, request.key().access_key())));
}

TEST_F(RequestBoundsTest, DeleteObjectsStopsBeforeItsSecondLargeRecord) {
  PutLargeRecord("a");
  PutLargeRecord("b");
  proto::DeleteObjectsRequest request;
  request.set_bucket(kBucket);
  request.set_allows_partial(true);
  for (const char* key : {"absent", "a", "a", "b", "absent"}) request.add_keys(key);
  EXPECT_EQ(Call(request).remaining_key_count(), 2);
  EXPECT_EQ(LookUp("a").outcome(), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_EQ(LookUp("b").outcome(), proto::OBJECT_OK);
}

TEST_F(RequestBoundsTest, DeleteObjectsIsWholeUnlessItAllowsPartial) {
  proto::DeleteObjectsRequest request;
  request.set_bucket(kBucket);
  for (const char* key : {"a", "b"}) {
    PutLargeRecord(key);
    request.add_keys(key);
  }
  EXPECT_EQ(Call(request).remaining_key_count(), 0);
  EXPECT_EQ(GetSpace().object_count(), 0);
}

TEST_F(RequestBoundsTest, GroupCommitDefersTheWritesAfterALargeRecord) {
  PutLargeRecord("a");
  TestPackedBlock block(OpenObject("", {"x"}));
  const auto response = Call(block.Append({{"a", "first"}, {"b", "second"}}));
  EXPECT_TRUE(response.results(0).has_change());
  EXPECT_EQ(response.results(1).ByteSizeLong(), 0);
  EXPECT_EQ(LookUp("b").outcome(), proto::OBJECT_NO_SUCH_KEY);
}

TEST_F(RequestBoundsTest, CopiesFromALargeSourceShareAGroupUntilTheSourceChanges) {
  PutLargeRecord("source");
  std::vector<std::pair<std::string, std::string>> objects(100, {"copy", "data"});
  auto request = TestPackedBlock(OpenObject("", {"x"})).Append(objects);
  const auto set_sources = [&] {
    for (proto::CommitWriteRequest& write : *request.mutable_writes()) {
      write.mutable_source()->set_bucket(kBucket);
      write.mutable_source()->set_key("source");
      write.mutable_source()->set_version(ComputeObjectVersion(state(), kBucket, "source"));
    }
  };
  set_sources();
  const auto response = Call(request);
  for (const auto& result : response.results()) EXPECT_TRUE(result.has_change());

  PutObject("source");
  request = TestPackedBlock(OpenObject("", {"x"})).Append({{"source", "new"}, {"copy", "old"}});
  set_sources();
  EXPECT_EQ(Call(request).results(1).change().outcome(), proto::OBJECT_SOURCE_CHANGED);
}

TEST_F(RequestBoundsTest, ListingOfLargeRecordsEndsEarlyAndContinues) {
  for (int index = 10; index < 44; ++index) PutLargeRecord(absl::StrCat(index));
  proto::ListObjectsRequest request;
  request.set_bucket(kBucket);
  request.set_max_keys(kMaxListEntryCount);
  const auto first_page = Call(request);
  ASSERT_TRUE(first_page.truncated());
  request.set_start_after(first_page.next_start_after());
  EXPECT_EQ(first_page.objects_size() + Call(request).objects_size(), 34);
}

TEST_F(RequestBoundsTest, FullTransactionQueuesItsReleases) {
  const std::string block_id = PutObject("a").block_id();
  BufferedTransaction buffer(store_);
  Transaction full(buffer, environment_, MakeId());
  full.PutBytes("padding", std::string(2 * kMiB, 'p'));
  ReleaseExtents(full, LookUp("a").object().extents());
  EXPECT_TRUE(full.FindBlock(block_id));
  Transaction next(buffer, environment_, MakeId());
  EXPECT_TRUE(ReleaseQueuedExtents(next));
  EXPECT_FALSE(next.FindBlock(block_id));
  EXPECT_FALSE(ReleaseQueuedExtents(next));
}

TEST_F(RequestBoundsTest, GroupCommitDefersTheWritesAfterOneWithManyBlocks) {
  auto request = TestPackedBlock(OpenObject("", {"x"})).Append({{"a", "first"}, {"b", "second"}});
  request.mutable_writes(0)->MergeFrom(
      OpenObject(std::string(kMaxKeyBytes, 'k'), std::vector<std::string>(500, "data")));
  const auto response = Call(request);
  EXPECT_TRUE(response.results(0).has_change());
  EXPECT_EQ(response.results(1).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace stripeline::metadata
