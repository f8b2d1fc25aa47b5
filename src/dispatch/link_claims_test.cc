#include "dispatch/link_claims.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline {
namespace {

// Each rack has one node. Node 3 has the slow uplink.
class LinkClaimsTest : public testing::Test {
 protected:
  std::vector<LinkId> Add(NodeId source, NodeId destination, int rank) {
    return claims_.Add(std::vector<Flow>{{.source = source, .destination = destination}}, rank);
  }

  bool IsBlocked(NodeId source, NodeId destination, int rank) const {
    return claims_.IsBlocked(std::vector<Flow>{{.source = source, .destination = destination}},
                             rank);
  }

  const Topology topology_ =
      *BuildTopology({{.count = 3, .nodes_per_rack = 1, .node_rate = 1e9, .uplink_rate = 1e8},
                      {.count = 1, .nodes_per_rack = 1, .node_rate = 1e9, .uplink_rate = 5e5}});
  const LinkLedger ledger_{topology_, {.share_override = 0.2}};
  LinkClaims claims_{topology_, ledger_};
};

TEST_F(LinkClaimsTest, OnlyLessUrgentPlansOnTheSameLinksAreBlocked) {
  Add(0, 1, /*rank=*/1);
  EXPECT_TRUE(IsBlocked(0, 2, /*rank=*/2));
  EXPECT_TRUE(IsBlocked(2, 1, /*rank=*/2));
  EXPECT_FALSE(IsBlocked(1, 2, /*rank=*/2));
  EXPECT_FALSE(IsBlocked(0, 1, /*rank=*/1));
  EXPECT_FALSE(IsBlocked(0, 1, /*rank=*/0));
}

TEST_F(LinkClaimsTest, APlanThatWaitsForASlowLinkClaimsNoFastLink) {
  Add(3, 0, /*rank=*/0);
  EXPECT_TRUE(IsBlocked(3, 1, /*rank=*/1));
  EXPECT_FALSE(IsBlocked(1, 0, /*rank=*/1));
}

TEST_F(LinkClaimsTest, ALinkIsFreeOnceItsLastClaimIsRemoved) {
  const std::vector<LinkId> first_links = Add(0, 1, /*rank=*/0);
  const std::vector<LinkId> second_links = Add(0, 1, /*rank=*/0);
  claims_.Remove(first_links, /*rank=*/0);
  EXPECT_TRUE(IsBlocked(0, 1, /*rank=*/1));
  claims_.Remove(second_links, /*rank=*/0);
  EXPECT_FALSE(IsBlocked(0, 1, /*rank=*/1));
}

}  // namespace
}  // namespace stripeline
