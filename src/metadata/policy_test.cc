#include "metadata/policy.h"

#include "metadata/metadata_test_support.h"
#include "metadata/recovery.h"
#include "metadata/revocation.h"

namespace stripeline::metadata {
namespace {

class PolicyTest : public MetadataTest {
 protected:
  PolicyTest() { CreatePolicySecret(store_); }

  static proto::PutAccessKeyRequest MakeRevocation(const std::string& access_key) {
    proto::PutAccessKeyRequest request;
    request.mutable_key()->set_access_key(access_key);
    request.mutable_key()->set_revoked(true);
    return request;
  }

  proto::SetShareOverridesRequest MakeShareChange(double share) {
    proto::SetShareOverridesRequest request;
    request.set_epoch(Call(proto::GetLeaseRequest()).epoch());
    proto::ShareOverride& entry = *request.add_overrides();
    entry.set_scope("cluster");
    entry.set_share(share);
    return request;
  }

  // Runs `change` without keeping its writes, and returns what a node would then offer.
  template <typename Request>
  proto::ExchangePolicyRequest LoseChange(const Request& change) {
    BufferedTransaction lost(store_);
    EXPECT_TRUE(RunTransaction(lost, environment_, Wrap(change)).ok());
    proto::ExchangePolicyRequest offer;
    for (const auto& record : Reader(lost).List<proto::PolicyRecord>(MakeKey(Table::kPolicy))) {
      *offer.add_records() = record;
    }
    AdvanceTime(1s);
    return offer;
  }

  NodeId GetNodeCount() const {
    return state().Get<proto::ClusterRecord>(kClusterKey).node_count();
  }

  // Only the first `node_count` nodes send heartbeats.
  void SetReportingNodes(NodeId node_count, int64_t stored_unix_ms = 0) {
    environment_.get_node_status = [=](NodeId node_id) {
      proto::NodeStatus status;
      status.set_alive(true);
      status.set_reported(node_id < node_count);
      status.mutable_load()->set_stored_policy_unix_ms(stored_unix_ms);
      return status;
    };
  }

  bool TryFinishRecovery() {
    for (int count = 0; count < 2; ++count) {
      AdvanceTime(2s);
      CollectAllGarbage();
    }
    return CheckPolicyIsCurrent(state()).ok();
  }

  double GetShare() const {
    return state().Get<proto::ClusterRecord>(kClusterKey).share_overrides(0).share();
  }
};

TEST_F(PolicyTest, ANodeReturnsALostRevocation) {
  const proto::ExchangePolicyRequest offer = LoseChange(MakeRevocation("key"));
  EXPECT_FALSE(IsSignerRevoked(state(), "key"));
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(Call(offer).policy_digest(), offer.records(0).signature());
  }
  EXPECT_TRUE(IsSignerRevoked(state(), "key"));
}

TEST_F(PolicyTest, ANodeCannotForgeARecord) {
  proto::ExchangePolicyRequest offer = LoseChange(MakeRevocation("key"));
  offer.mutable_records(0)->set_revoked_access_key("other");
  EXPECT_EQ(Call(offer).policy_digest(), 0);
  EXPECT_FALSE(IsSignerRevoked(state(), "other"));
}

TEST_F(PolicyTest, TheLatestSharesWinAndDeposeTheLeader) {
  Call(MakeShareChange(0.5));
  const proto::ExchangePolicyRequest older = LoseChange(MakeShareChange(0.9));
  const proto::ExchangePolicyRequest newer = LoseChange(MakeShareChange(0.02));
  Call(newer);
  EXPECT_FALSE(state().CheckEpoch(kEpoch).ok());
  EXPECT_EQ(Call(older).policy_digest(), newer.records(0).signature());
  EXPECT_EQ(GetShare(), 0.02);
  Call(MakeShareChange(0.1));
  Call(newer);
  EXPECT_EQ(GetShare(), 0.1);
}

TEST_F(PolicyTest, AnUnverifiableRecordNeedsAMajority) {
  proto::ExchangePolicyRequest offer = LoseChange(MakeRevocation("key"));
  offer.mutable_records(0)->set_signature(1);
  BeginRecovery(store_, MakeId());
  const NodeId minority = GetNodeCount() / 2;
  for (NodeId index = 0; index < 2 * minority; ++index) {
    offer.set_node_id(index % minority);
    Call(offer);
  }
  SetReportingNodes(GetNodeCount() - 1);
  EXPECT_FALSE(TryFinishRecovery());
  EXPECT_FALSE(IsSignerRevoked(state(), "key"));
  offer.set_node_id(minority);
  Call(offer);
  EXPECT_TRUE(TryFinishRecovery());
  EXPECT_TRUE(IsSignerRevoked(state(), "key"));
}

TEST_F(PolicyTest, ANodeThatKeepsARecordForWhichItVotedIsNotPending) {
  proto::ExchangePolicyRequest offer = LoseChange(MakeRevocation("key"));
  offer.mutable_records(0)->set_signature(1);
  BeginRecovery(store_, MakeId());
  const NodeId minority = GetNodeCount() / 2;
  environment_.get_node_status = [&](NodeId node_id) {
    proto::NodeStatus status;
    status.set_reported(true);
    if (node_id < minority) {
      status.mutable_load()->set_stored_policy_unix_ms(offer.records(0).unix_ms());
    }
    return status;
  };
  for (NodeId node_id = 0; node_id < minority; ++node_id) {
    offer.set_node_id(node_id);
    EXPECT_TRUE(Call(offer).is_recovering());
  }
  EXPECT_TRUE(TryFinishRecovery());
}

TEST_F(PolicyTest, ANodeCannotForgeARecordWithoutASecret) {
  proto::ExchangePolicyRequest offer = LoseChange(MakeRevocation("key"));
  offer.mutable_records(0)->set_revoked_access_key("other");
  store_.Delete(std::string("\0policy_secret", 14));
  BeginRecovery(store_, MakeId());
  Call(offer);
  EXPECT_TRUE(TryFinishRecovery());
  EXPECT_FALSE(IsSignerRevoked(state(), "other"));
}

TEST_F(PolicyTest, ARecoveryWaitsForANodeOfEveryWriteQuorum) {
  BeginRecovery(store_, MakeId());
  const NodeId read_quorum = (GetNodeCount() + 1) / 2;
  SetReportingNodes(read_quorum - 1);
  EXPECT_FALSE(TryFinishRecovery());
  for (const int64_t stored_unix_ms : {kPolicyNotLoaded, kFormerPolicyHolder, int64_t{1}}) {
    SetReportingNodes(read_quorum, stored_unix_ms);
    EXPECT_FALSE(TryFinishRecovery());
  }
  SetReportingNodes(read_quorum);
  EXPECT_TRUE(TryFinishRecovery());
}

TEST_F(PolicyTest, ARecoveryWaitsForConfiguredNodesThatTheBackupLacks) {
  BeginRecovery(store_, MakeId());
  const NodeId read_quorum = (GetNodeCount() + 1) / 2;
  environment_.configured_node_names = {"added0", "added1",
                                        state().GetNode(0)->declaration().name()};
  SetReportingNodes(read_quorum);
  EXPECT_FALSE(TryFinishRecovery());
  SetReportingNodes(read_quorum + 1);
  EXPECT_TRUE(TryFinishRecovery());
}

TEST_F(PolicyTest, ARecoveryEndsOnceEveryNodeRuns) {
  BeginRecovery(store_, MakeId());
  SetReportingNodes(GetNodeCount() - 1, kEmptyPolicyHolder);
  EXPECT_FALSE(TryFinishRecovery());
  SetReportingNodes(GetNodeCount(), kFormerPolicyHolder);
  EXPECT_FALSE(TryFinishRecovery());
  SetReportingNodes(GetNodeCount(), kEmptyPolicyHolder);
  EXPECT_TRUE(TryFinishRecovery());
}

TEST_F(PolicyTest, SharesDoNotChangeUntilTheRecoveryEnds) {
  BeginRecovery(store_, MakeId());
  EXPECT_TRUE(absl::IsUnavailable(Try(MakeShareChange(0.5)).status()));
  ASSERT_TRUE(TryFinishRecovery());
  Call(MakeShareChange(0.5));
  EXPECT_EQ(GetShare(), 0.5);
}

TEST_F(PolicyTest, TheFreezeOutlastsTheRecovery) {
  proto::UnfreezeDeletesRequest request;
  request.set_freeze_id(MakeId());
  BeginRecovery(store_, request.freeze_id());
  EXPECT_TRUE(absl::IsUnavailable(Try(request).status()));
  EXPECT_TRUE(absl::IsUnavailable(Try(proto::ListAccessKeysRequest()).status()));
  ASSERT_TRUE(TryFinishRecovery());
  Call(request);
  EXPECT_FALSE(state().AreDeletesFrozen());
}

TEST_F(PolicyTest, RecordsAreListedInPages) {
  for (int index = 0; index <= kPolicyPageSize; ++index) Call(MakeRevocation(absl::StrCat(index)));
  proto::ExchangePolicyRequest request;
  request.set_after_unix_ms(0);
  const proto::ExchangePolicyResponse page = Call(request);
  ASSERT_EQ(page.records_size(), kPolicyPageSize);
  request.set_after_unix_ms(page.records().rbegin()->unix_ms());
  EXPECT_EQ(Call(request).records_size(), 1);
}

TEST_F(PolicyTest, NoKeyIsListedAfterARecoveryUntilNodesHaveRun) {
  const auto try_listing_after = [&](Duration duration) {
    AdvanceTime(duration);
    CollectAllGarbage();
    return Try(proto::ListAccessKeysRequest()).status();
  };
  BeginRecovery(store_, MakeId());
  const auto get_running_status =
      std::exchange(environment_.get_node_status, [](NodeId) { return proto::NodeStatus(); });
  EXPECT_TRUE(absl::IsUnavailable(try_listing_after(0s)));
  EXPECT_TRUE(absl::IsUnavailable(try_listing_after(1h)));
  environment_.get_node_status = get_running_status;
  EXPECT_TRUE(absl::IsUnavailable(try_listing_after(1h)));
  EXPECT_TRUE(try_listing_after(2s).ok());
}

}  // namespace
}  // namespace stripeline::metadata
