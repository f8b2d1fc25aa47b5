#include "metadata/cluster_view_pages.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace stripeline {
namespace {

proto::ClusterView MakeView(int node_count) {
  proto::ClusterView view;
  view.mutable_cluster()->set_node_count(node_count);
  for (int node_id = 0; node_id < node_count; ++node_id) {
    proto::NodeRecord& node = *view.add_nodes();
    node.set_node_id(node_id);
    for (int index = 0; index < 100; ++index) node.add_disks()->set_path(std::string(90, 'p'));
    view.add_statuses()->set_silent_ms(node_id);
  }
  return view;
}

proto::ClusterView GetPage(proto::ClusterView view, uint32_t first_node_id) {
  TrimToPage(view, first_node_id);
  EXPECT_LT(view.ByteSizeLong(), 5 * kMiB);
  return view;
}

TEST(ClusterViewPagesTest, PagesOfAViewLargerThanAnRpcJoinToThatView) {
  const proto::ClusterView expected = MakeView(2400);
  ASSERT_GT(expected.ByteSizeLong(), 16 * kMiB);
  proto::ClusterView view = GetPage(expected, 0);
  while (view.next_node_id() != 0) {
    ASSERT_TRUE(AppendPage(GetPage(expected, view.next_node_id()), view).ok());
  }
  EXPECT_TRUE(view.SerializeAsString() == expected.SerializeAsString());
}

TEST(ClusterViewPagesTest, RefusesAPageOfAnotherNodeCount) {
  proto::ClusterView view = GetPage(MakeView(1000), 0);
  EXPECT_TRUE(absl::IsUnavailable(AppendPage(GetPage(MakeView(3), view.next_node_id()), view)));
}

}  // namespace
}  // namespace stripeline
