#include "metadata/policy.h"

#include "metadata/history.h"
#include "metadata/metadata_test_support.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

class PolicyTest : public MetadataTest {
 protected:
  // Returns the mark of an entry that is written now, on a branch that the store never has.
  proto::HistoryMark MakeLostMark() {
    proto::HistoryMark mark;
    mark.set_branch_id(MakeId());
    mark.set_index(1);
    mark.set_unix_ms(GetMarkUnixMs(store_, environment_.now_unix_ms));
    return mark;
  }

  void ReportLoss(const proto::HistoryMark& mark) {
    EXPECT_TRUE(RecordLoss(store_, /*index=*/0, mark, MakeId()));
  }

  void Revoke(const std::string& access_key) {
    proto::PutAccessKeyRequest request;
    request.mutable_key()->set_access_key(access_key);
    request.mutable_key()->set_revoked(true);
    Call(request);
  }
};

TEST_F(PolicyTest, ARecoveryRefusesEveryKeyUntilTheConfirmation) {
  PutObject("photo");
  BeginRecovery(store_, MakeId());
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(proto::ListAccessKeysRequest()).status()));
  EXPECT_TRUE(ReadClusterView(store_, 0).cluster().is_policy_suspended());
  proto::DeleteObjectsRequest deletion;
  deletion.set_bucket(kBucket);
  deletion.add_keys("photo");
  deletion.set_signer_access_key("valid");
  EXPECT_EQ(Call(deletion).outcome(), proto::OBJECT_POLICY_SUSPENDED);
  proto::CommitWriteRequest write = OpenObject("other", {"payload"});
  write.set_signer_access_key("valid");
  EXPECT_EQ(Call(write).outcome(), proto::OBJECT_POLICY_SUSPENDED);

  Call(proto::ConfirmPolicyRequest());
  EXPECT_TRUE(Try(proto::ListAccessKeysRequest()).ok());
  EXPECT_EQ(Call(deletion).outcome(), proto::OBJECT_OK);
  EXPECT_TRUE(state().AreDeletesFrozen());
}

TEST_F(PolicyTest, ARecoverySuspendsObjectAclsUntilTheConfirmation) {
  proto::CommitWriteRequest write = OpenObject("photo", {"payload"});
  write.mutable_attributes()->set_is_public(true);
  Call(write);
  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key("photo");
  BeginRecovery(store_, MakeId());
  EXPECT_TRUE(Call(lookup).is_acl_suspended());
  Call(proto::ConfirmPolicyRequest());
  EXPECT_FALSE(Call(lookup).is_acl_suspended());
}

TEST_F(PolicyTest, TheOperatorListsAndRevokesKeysDuringTheSuspension) {
  BeginRecovery(store_, MakeId());
  Revoke("leaked");
  proto::ListAccessKeysRequest listing;
  listing.set_ignores_suspension(true);
  EXPECT_EQ(Call(listing).keys_size(), 1);
  Call(proto::ConfirmPolicyRequest());
  EXPECT_EQ(CheckSigner(state(), "leaked"), proto::OBJECT_SIGNER_REVOKED);
  EXPECT_EQ(CheckSigner(state(), "valid"), proto::OBJECT_OK);
}

TEST_F(PolicyTest, TheSuspensionOutlastsTheFreeze) {
  proto::UnfreezeDeletesRequest unfreeze;
  unfreeze.set_freeze_id(MakeId());
  BeginRecovery(store_, unfreeze.freeze_id());
  Call(unfreeze);
  AdvanceTime(24h);
  CollectAllGarbage();
  EXPECT_FALSE(state().AreDeletesFrozen());
  EXPECT_TRUE(IsPolicySuspended(state()));
}

TEST_F(PolicyTest, AForcedRecoverySuspendsAConfirmedPolicy) {
  Call(proto::ConfirmPolicyRequest());
  BeginRecovery(store_, MakeId());
  EXPECT_TRUE(IsPolicySuspended(state()));
}

TEST_F(PolicyTest, AConfirmationCoversOnlyEarlierLosses) {
  const proto::HistoryMark earlier_mark = MakeLostMark();
  AdvanceTime(1ms);
  Call(proto::ConfirmPolicyRequest());
  ReportLoss(earlier_mark);
  EXPECT_TRUE(state().AreDeletesFrozen());
  EXPECT_FALSE(IsPolicySuspended(state()));
  ReportLoss(MakeLostMark());
  EXPECT_TRUE(IsPolicySuspended(state()));
}

TEST_F(PolicyTest, AConfirmationCoversNoLaterLossAfterTheClockWentBack) {
  Call(proto::ConfirmPolicyRequest());
  AdvanceTime(-1h);
  ReportLoss(MakeLostMark());
  EXPECT_TRUE(IsPolicySuspended(state()));
}

TEST_F(PolicyTest, AMarkWithoutATimeSuspendsAPolicyThatWasNeverConfirmed) {
  proto::HistoryMark mark = MakeLostMark();
  mark.clear_unix_ms();
  ReportLoss(mark);
  EXPECT_TRUE(IsPolicySuspended(state()));
}

}  // namespace
}  // namespace stripeline::metadata
