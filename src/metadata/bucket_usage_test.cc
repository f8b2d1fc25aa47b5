#include "metadata/bucket_usage.h"

#include <map>

#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

// The fixture also compares the counters with the objects after each transaction.
class BucketUsageTest : public MetadataTest {
 protected:
  proto::ListBucketUsageResponse ListUsage() { return Call(proto::ListBucketUsageRequest()); }

  void AddEmptyObjects(int object_count) {
    proto::CommitAppendsRequest request;
    for (int index = 0; index < object_count; ++index) {
      proto::CommitWriteRequest& write = *request.add_writes();
      write.set_write_id(MakeId());
      write.set_bucket(kBucket);
      write.set_key(absl::StrCat("m", next_index_++));
    }
    Call(request);
  }

  int next_index_ = 0;
};

TEST_F(BucketUsageTest, CountsStoredObjectsWhileTheyChange) {
  PutObject("a", "12345");
  PutObject("y", "12345");
  for (int batch = 0; batch < 3; ++batch) AddEmptyObjects(700);
  Call(proto::CountStoredObjectsRequest());
  ASSERT_FALSE(ListUsage().is_complete());

  for (const char* key : {"a", "y"}) DeleteObject(key);
  for (const char* key : {"b", "z"}) PutObject(key, "123");
  Call(proto::CountStoredObjectsRequest());

  ASSERT_TRUE(ListUsage().is_complete());
  EXPECT_EQ(ListUsage().buckets(0).object_count(), 2102);
  EXPECT_EQ(ListUsage().buckets(0).object_bytes(), 6);
}

TEST_F(BucketUsageTest, ListsEachBucketOnceAndDropsDeletedOnes) {
  proto::ReportTrafficRequest report;
  for (int index = 0; index < 100; ++index) {
    proto::CreateBucketRequest creation;
    creation.set_bucket(absl::StrCat("bucket", index));
    if (index != 1) Call(creation);
    report.add_buckets()->set_bucket(creation.bucket());
    report.mutable_buckets(index)->set_egress_bytes(1);
  }
  const proto::MetaRequest repeated = Wrap(report);
  for (int attempt = 0; attempt < 2; ++attempt) ASSERT_TRUE(Run(repeated).ok());
  proto::DeleteBucketRequest deletion;
  deletion.set_bucket("bucket2");
  Call(deletion);

  std::map<std::string, int64_t> egress_bytes;
  proto::ListBucketUsageRequest request;
  request.set_limit(1);
  do {
    const auto page = Call(request);
    for (const auto& usage : page.buckets()) egress_bytes[usage.bucket()] += usage.egress_bytes();
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  EXPECT_EQ(egress_bytes.size(), 98);
  EXPECT_THAT(egress_bytes, testing::Each(testing::Pair(testing::_, 1)));
}

}  // namespace
}  // namespace stripeline::metadata
