#include "meta/node_request_filter.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

template <typename Request>
absl::StatusOr<std::string> FilterBody(const Request& request) {
  proto::MetaRequest envelope;
  envelope.set_method(Request::descriptor()->name());
  envelope.set_body(request.SerializeAsString());
  RETURN_IF_ERROR(FilterNodeRequest(envelope));
  return envelope.body();
}

TEST(NodeRequestFilterTest, DiscardsNestedUnknownFields) {
  proto::ReconcileNodeRequest request;
  proto::DiskGeneration& disk = *request.add_present_pending_disks();
  disk.set_generation(3);
  const std::string expected = request.SerializeAsString();
  proto::DiskGeneration::GetReflection()->MutableUnknownFields(&disk)->AddLengthDelimited(
      99, std::string(1 << 20, 'x'));
  EXPECT_EQ(FilterBody(request).value(), expected);
}

TEST(NodeRequestFilterTest, RemovesTheKeptRunsOfAnOffer) {
  proto::OfferFilesRequest request;
  (*request.mutable_origins())[0].set_block_id("original");
  const std::string expected = request.SerializeAsString();
  (*request.mutable_origins())[0].add_kept_runs(1);
  EXPECT_EQ(FilterBody(request).value(), expected);
}

TEST(NodeRequestFilterTest, KeepsOnlyTheIdsOfAMergedOriginAndRefusesDeepNesting) {
  proto::OfferFilesRequest request;
  (*request.mutable_origins())[0].set_block_id("original");
  proto::BlockOrigin* part = (*request.mutable_origins())[0].add_merged();
  part->set_block_id("original");
  const std::string expected = request.SerializeAsString();
  part->add_kept_runs(1);
  EXPECT_EQ(FilterBody(request).value(), expected);
  for (int depth = 0; depth < 200; ++depth) part = part->add_merged();
  EXPECT_TRUE(absl::IsInvalidArgument(FilterBody(request).status()));
}

TEST(NodeRequestFilterTest, RefusesTooManyNestedFields) {
  proto::RegisterNodeRequest request;
  for (int index = 0; index < 100; ++index) {
    proto::FoundDisk& disk = *request.add_disks();
    for (int listed_index = 0; listed_index < 255; ++listed_index) {
      proto::DiskRecord& listed = *disk.add_listed_disks();
      listed.set_disk_id("id");
      listed.set_path("/disk");
    }
  }
  EXPECT_TRUE(FilterBody(request).ok());
  for (int index = 0; index < 200'000; ++index) request.mutable_disks(0)->add_listed_disks();
  EXPECT_TRUE(absl::IsInvalidArgument(FilterBody(request).status()));
}

}  // namespace
}  // namespace stripeline
