#include <limits>

#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

class NodeDeclarationsTest : public MetadataTest {
 protected:
  absl::Status DeclareUplink(NodeId node, const std::string& rack_name, double rate) {
    proto::RegisterNodeRequest request = MakeRegistration(node);
    request.mutable_declaration()->set_rack_name(rack_name);
    request.mutable_declaration()->set_uplink_bytes_per_second(rate);
    return Try(request).status();
  }

  double GetUplink() { return ReadClusterView(store_, 0).racks(0).uplink_bytes_per_second(); }
};

TEST_F(NodeDeclarationsTest, OnlyAMajorityOfARackChangesItsUplink) {
  ASSERT_TRUE(DeclareUplink(20, "r0", 1).ok());
  ASSERT_TRUE(DeclareUplink(20, "r5", 1e8).ok());
  EXPECT_EQ(GetUplink(), 1e8);
  ASSERT_TRUE(DeclareUplink(0, "r0", 5e7).ok());
  ASSERT_TRUE(DeclareUplink(1, "r0", 5e7).ok());
  ASSERT_TRUE(DeclareUplink(1, "r0", 5e7).ok());
  EXPECT_EQ(GetUplink(), 1e8);
  ASSERT_TRUE(DeclareUplink(2, "r0", 5e7).ok());
  EXPECT_EQ(GetUplink(), 5e7);
}

TEST_F(NodeDeclarationsTest, OneNodeCreatesABoundedNumberOfRacks) {
  absl::Status status;
  for (int index = 0; index < 200; ++index) status = DeclareUplink(0, std::to_string(index), 1e8);
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_TRUE(DeclareUplink(1, "r0", 1e8).ok());
}

TEST_F(NodeDeclarationsTest, RefusesNumbersOutOfRange) {
  using Limits = std::numeric_limits<double>;
  for (const double value : {-1.0, Limits::max(), Limits::infinity(), Limits::quiet_NaN()}) {
    proto::RegisterNodeRequest request = MakeRegistration(0);
    request.mutable_declaration()->set_placement_weight(value);
    EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status())) << value;
    EXPECT_TRUE(absl::IsInvalidArgument(DeclareUplink(0, "r0", value))) << value;
  }
}

TEST_F(NodeDeclarationsTest, RefusesOversizedFields) {
  const std::string text(100'000, 'x');
  std::vector requests(3, MakeRegistration(0));
  requests[0].mutable_declaration()->set_version(text);
  requests[1].add_disks()->set_path(text);
  requests[2].add_disks()->add_listed_disks()->set_disk_id(text);
  for (const auto& request : requests) EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status()));
}

}  // namespace
}  // namespace stripeline::metadata
