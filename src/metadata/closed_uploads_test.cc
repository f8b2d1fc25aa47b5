#include "metadata/completed_uploads.h"
#include "metadata/handlers.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

// Its parts name blocks that do not exist, so it bypasses the fixture's consistency check.
class ClosedUploadsTest : public MetadataTest {
 protected:
  template <typename Request>
  static Request MakeRequest(const std::string& upload_id = "") {
    Request request;
    request.set_bucket(kBucket);
    if constexpr (requires { request.upload_id(); }) {
      request.set_key("key");
      request.set_upload_id(upload_id);
    }
    return request;
  }

  auto RunBounded(auto handler, const auto& request) {
    BufferedTransaction buffer(store_);
    Transaction transaction(buffer, environment_, MakeId());
    auto response = handler(transaction, request);
    EXPECT_LT(transaction.written_bytes(), kMiB);
    if (response.ok()) buffer.CommitTo(store_);
    return response;
  }

  std::string AddUpload(uint32_t part_count, int blocks_per_part) {
    std::string upload_id = MakeId();
    EXPECT_TRUE(RunBounded(CreateUpload, MakeRequest<proto::CreateUploadRequest>(upload_id)).ok());
    for (uint32_t number = 1; number <= part_count; ++number) {
      proto::PartRecord part;
      part.set_part_number(number);
      while (part.extents_size() < blocks_per_part) part.add_extents()->set_block_id(MakeId());
      store_.Put(MakeKey(Table::kPart, upload_id, number), part.SerializeAsString());
    }
    return upload_id;
  }

  void ExpectCollectionRemovesAll() {
    while (!RunBounded(CollectGarbage, proto::CollectGarbageRequest())->finished()) {
    }
    for (const Table table : {Table::kUpload, Table::kPart, Table::kRelease, Table::kClosedUpload,
                              Table::kDeletedBucket}) {
      EXPECT_THAT(state().ListKeys(MakeKey(table), GetPrefixEnd(MakeKey(table)), 1),
                  testing::IsEmpty());
    }
  }
};

TEST_F(ClosedUploadsTest, AbortQueuesThePartsOfALargeUpload) {
  const auto request = MakeRequest<proto::AbortUploadRequest>(AddUpload(60, 4096));
  EXPECT_EQ(RunBounded(AbortUpload, request)->outcome(), proto::OBJECT_OK);
  EXPECT_EQ(RunBounded(AbortUpload, request)->outcome(), proto::OBJECT_NO_SUCH_UPLOAD);
  ExpectCollectionRemovesAll();
}

TEST_F(ClosedUploadsTest, CompletionRefusesTooManyBlocksAndQueuesUnlistedParts) {
  auto request = MakeRequest<proto::CompleteUploadRequest>(AddUpload(60, 4096));
  for (int number = 1; number <= 60; ++number) request.add_parts()->set_part_number(number);
  EXPECT_TRUE(absl::IsInvalidArgument(RunBounded(CompleteUpload, request).status()));
  request.mutable_parts()->DeleteSubrange(0, 59);
  EXPECT_EQ(RunBounded(CompleteUpload, request)->outcome(), proto::OBJECT_OK);
  EXPECT_FALSE(state().Contains(MakeKey(Table::kPart, request.upload_id(), 60U)));
  ExpectCollectionRemovesAll();
}

TEST_F(ClosedUploadsTest, ACompletionIsRecordedUntilItExpires) {
  auto complete = MakeRequest<proto::CompleteUploadRequest>(AddUpload(1, 0));
  complete.add_parts()->set_part_number(1);
  complete.set_etag("multipart");
  AdvanceTime(kCompletionRetention);
  Call(complete);
  PutObject("key");
  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key("key");
  lookup.set_completed_upload_id(complete.upload_id());
  AdvanceTime(kCompletionRetention - 1s);
  CollectAllGarbage();
  EXPECT_EQ(Call(lookup).object().etag(), "multipart");
  EXPECT_FALSE(FindCompletion(state(), "other", "key", complete.upload_id()));
  EXPECT_FALSE(FindCompletion(state(), kBucket, "other", complete.upload_id()));

  AdvanceTime(2s);
  CollectAllGarbage();
  EXPECT_EQ(Call(lookup).object().upload_id(), "");
  const std::string queue = MakeKey(Table::kCompletionQueue);
  EXPECT_THAT(state().ListKeys(queue, GetPrefixEnd(queue), 1), testing::IsEmpty());
}

TEST_F(ClosedUploadsTest, ANewBucketNeverHasTheUploadsOfADeletedOne) {
  for (int index = 0; index < 3000; ++index) AddUpload(2, 1);
  EXPECT_EQ(RunBounded(DeleteBucket, MakeRequest<proto::DeleteBucketRequest>())->outcome(),
            proto::OBJECT_OK);
  const auto create = MakeRequest<proto::CreateBucketRequest>();
  EXPECT_TRUE(absl::IsUnavailable(RunBounded(CreateBucket, create).status()));
  ExpectCollectionRemovesAll();
  EXPECT_EQ(RunBounded(CreateBucket, create)->outcome(), proto::OBJECT_OK);
}

TEST_F(ClosedUploadsTest, ARefusedCreateBucketRemovesNothing) {
  for (int index = 0; index < 3000; ++index) AddUpload(0, 0);
  Call(MakeRequest<proto::DeleteBucketRequest>());
  BufferedTransaction buffer(store_);
  Transaction transaction(buffer, environment_, MakeId());
  EXPECT_TRUE(absl::IsUnavailable(
      CreateBucket(transaction, MakeRequest<proto::CreateBucketRequest>()).status()));
  EXPECT_EQ(transaction.written_bytes(), 0);
}

TEST_F(ClosedUploadsTest, CollectionKeepsTheUploadsOfARecreatedBucket) {
  for (int index = 0; index < 1001; ++index) AddUpload(0, 0);
  Call(MakeRequest<proto::DeleteBucketRequest>());
  // As a writer of an earlier release does, which ignores the queue.
  proto::BucketRecord bucket;
  bucket.set_name(kBucket);
  store_.Put(MakeKey(Table::kBucket, kBucket), bucket.SerializeAsString());
  AddUpload(0, 0);
  CollectAllGarbage();
  EXPECT_EQ(state().List<proto::UploadRecord>(MakeKey(Table::kUpload)).size(), 2);
}

TEST_F(ClosedUploadsTest, ARefusedDeleteBucketKeepsItsUploads) {
  PutObject("object");
  const std::string upload_id = AddUpload(0, 0);
  EXPECT_EQ(Call(MakeRequest<proto::DeleteBucketRequest>()).outcome(),
            proto::OBJECT_BUCKET_NOT_EMPTY);
  CollectAllGarbage();
  EXPECT_TRUE(state().Contains(MakeUploadKey(kBucket, "key", upload_id)));
}

}  // namespace
}  // namespace stripeline::metadata
