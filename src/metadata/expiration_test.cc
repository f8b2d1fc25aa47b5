#include <string>

#include "base/version.h"
#include "metadata/bucket_settings.h"
#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/metadata_test_support.h"
#include "metadata/policy.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kDay = 24h;

proto::LifecycleRule MakeExpiration(const std::string& prefix, uint32_t days) {
  proto::LifecycleRule rule;
  rule.set_is_enabled(true);
  rule.set_prefix(prefix);
  rule.mutable_expiration()->set_days(days);
  return rule;
}

// Each test starts at 08:00 UTC.
class ExpirationTest : public MetadataTest {
 protected:
  ExpirationTest() {
    auto cluster = state().Get<proto::ClusterRecord>(kClusterKey);
    cluster.set_format_version(kProtocolVersion);
    store_.Put(std::string(kClusterKey), cluster.SerializeAsString());
  }

  void SetRules(const std::vector<proto::LifecycleRule>& rules) {
    proto::LifecycleConfiguration lifecycle;
    lifecycle.set_day_ms(ToMilliseconds(kDay));
    lifecycle.mutable_rules()->Assign(rules.begin(), rules.end());
    EXPECT_EQ(Call(MakeSettingRequest(kBucket, lifecycle)).outcome(), proto::OBJECT_OK);
  }

  void SetRetention(Duration retention) {
    proto::RetentionSetting setting;
    setting.set_retention_ms(ToMilliseconds(retention));
    Call(MakeSettingRequest(kBucket, setting));
  }

  proto::ExpireRecordsResponse RunStep(Duration elapsed) {
    AdvanceTime(elapsed);
    proto::ExpireRecordsRequest request;
    request.set_elapsed_ms(ToMilliseconds(elapsed));
    return Call(request);
  }

  // Finishes all work that is due after `elapsed`. Returns the number of backfilled records.
  uint32_t RunFor(Duration elapsed) {
    uint32_t backfilled_count = 0;
    for (const Duration first_step : {Duration(), elapsed}) {
      proto::ExpireRecordsResponse step;
      for (Duration delay = first_step; !step.finished() && !HasFailure(); delay = {}) {
        step = RunStep(delay);
        backfilled_count += step.backfilled_record_count();
      }
    }
    return backfilled_count;
  }

  void PutEmptyObjects(const std::string& prefix, int count) {
    for (int index = 0; index < count; ++index) {
      proto::CommitWriteRequest commit;
      commit.set_bucket(kBucket);
      commit.set_key(absl::StrCat(prefix, index));
      // The check of the whole store after each would take quadratic time.
      ASSERT_TRUE(RunTransaction(store_, environment_, Wrap(commit)).ok());
    }
  }

  void CreateUpload(const std::string& key) {
    proto::CreateUploadRequest request;
    request.set_bucket(kBucket);
    request.set_key(key);
    request.set_upload_id(MakeId());
    Call(request);
  }

  std::vector<std::string> ListKeys() {
    proto::ListObjectsRequest request;
    request.set_bucket(kBucket);
    request.set_max_keys(1000);
    const proto::ListObjectsResponse listing = Call(request);
    std::vector<std::string> keys;
    for (const auto& object : listing.objects()) keys.push_back(object.key());
    return keys;
  }

  size_t CountEntries(Table table) const {
    return state().ListKeys(MakeKey(table), GetPrefixEnd(MakeKey(table)), SIZE_MAX).size();
  }

  proto::ListRetainedObjectsResponse ListRetained() {
    proto::ListRetainedObjectsRequest request;
    request.set_bucket(kBucket);
    return Call(request);
  }

  int Undelete(int entry_index, bool replaces_current = false) {
    proto::UndeleteObjectsRequest request;
    request.set_bucket(kBucket);
    *request.add_objects() = ListRetained().entries(entry_index).id();
    request.set_replaces_current(replaces_current);
    return Call(request).outcomes(0);
  }

  void Recover() {
    BeginRecovery(store_, MakeId());
    Call(proto::ConfirmPolicyRequest());
  }
};

TEST_F(ExpirationTest, ObjectExpiresAtTheFirstMidnightAtWhichItHasTheAge) {
  SetRules({MakeExpiration("tmp/", 2), MakeExpiration("tmp/short/", 1)});
  for (const char* key : {"keep", "tmp/a", "tmp/short/b"}) PutObject(key);
  RunFor(kDay + 16h - 1ms);
  EXPECT_THAT(ListKeys(), ElementsAre("keep", "tmp/a", "tmp/short/b"));
  RunFor(1ms);
  EXPECT_THAT(ListKeys(), ElementsAre("keep", "tmp/a"));
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("keep"));
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 6);
  EXPECT_EQ(CountEntries(Table::kExpirationQueue), 0);
}

TEST_F(ExpirationTest, OnlyLiveObjectsUnderARuleHaveAnEntry) {
  PutObject("before");
  EXPECT_FALSE(HasExpirationClock(state()));
  SetRules({MakeExpiration("tmp/", 1)});
  RunFor(1s);
  for (const char* key : {"keep", "tmp/a", "tmp/b"}) PutObject(key);
  RunFor(kDay);
  PutObject("tmp/a");
  DeleteObject("tmp/b");
  EXPECT_EQ(CountEntries(Table::kExpirationQueue), 1);
}

TEST_F(ExpirationTest, OverwriteAndUpdateRestartTheAge) {
  SetRules({MakeExpiration("", 3)});
  for (const char* key : {"old", "overwritten", "updated"}) PutObject(key);
  // The entries of the first rule stay behind.
  SetRules({MakeExpiration("", 4)});
  RunFor(2 * kDay);
  PutObject("overwritten");
  proto::UpdateObjectRequest update;
  update.set_bucket(kBucket);
  update.set_key("updated");
  Call(update);
  RunFor(3 * kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("overwritten", "updated"));
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, RemovedDisabledAndLongerRulesNeedNoBackfill) {
  SetRules({MakeExpiration("a", 1), MakeExpiration("b", 1), MakeExpiration("c", 1)});
  RunFor(1s);
  for (const char* key : {"a", "b", "c"}) PutObject(key);
  proto::LifecycleRule disabled = MakeExpiration("b", 1);
  disabled.set_is_enabled(false);
  SetRules({disabled, MakeExpiration("c", 5)});
  EXPECT_EQ(RunFor(5 * kDay), 0);
  EXPECT_THAT(ListKeys(), ElementsAre("a", "b", "c"));
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("a", "b"));
  EXPECT_EQ(CountEntries(Table::kExpirationQueue), 0);
}

TEST_F(ExpirationTest, NewOrShorterRuleReadsOnlyItsPrefixOnce) {
  PutEmptyObjects("keep/", 300);
  PutEmptyObjects("tmp/", 1500);
  AdvanceTime(10 * kDay);
  SetRules({MakeExpiration("tmp/", 30), MakeExpiration("tmp/1", 30)});
  EXPECT_EQ(RunStep(1s).backfilled_record_count(), 1000);
  EXPECT_THAT(ListBackfillingBuckets(state()), ElementsAre(kBucket));
  EXPECT_EQ(RunFor(kDay), 500);
  EXPECT_EQ(GetSpace().object_count(), 1800);
  SetRules({MakeExpiration("tmp/", 5)});
  EXPECT_EQ(RunFor(kOverdueDelay), 1500);
  EXPECT_EQ(GetSpace().object_count(), 300);
  EXPECT_EQ(RunFor(100 * kDay), 0);
  EXPECT_EQ(CountEntries(Table::kExpirationQueue), 0);
}

TEST_F(ExpirationTest, BackfillsTakeTurns) {
  PutEmptyObjects("large/", 2500);
  PutEmptyObjects("small/", 7);
  SetRules({MakeExpiration("large/", 1), MakeExpiration("small/", 1)});
  for (const int expected_count : {1000, 7, 1000, 500, 0}) {
    EXPECT_EQ(RunStep(1ms).backfilled_record_count(), expected_count);
  }
}

TEST_F(ExpirationTest, RuleThatReturnsCoversTheObjectsWrittenWithoutIt) {
  SetRules({MakeExpiration("", 1)});
  RunFor(1s);
  Call(MakeRemovalRequest<proto::LifecycleConfiguration>(kBucket));
  PutObject("a");
  SetRules({MakeExpiration("", 1)});
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, SizeLimitsAreExclusive) {
  proto::LifecycleRule rule = MakeExpiration("", 1);
  rule.set_size_greater_than(1);
  rule.set_size_less_than(3);
  SetRules({rule});
  for (const char* key : {"a", "bb", "ccc"}) PutObject(key, key);
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("a", "ccc"));
}

TEST_F(ExpirationTest, UploadsAreAbortedByTheirRuleAlone) {
  CreateUpload("tmp/older-than-the-rule");
  proto::LifecycleRule rule;
  rule.set_is_enabled(true);
  rule.set_prefix("tmp/");
  rule.mutable_upload_abort()->set_days(2);
  SetRules({rule});
  RunFor(1s);
  CreateUpload("tmp/a");
  CreateUpload("keep");
  PutObject("tmp/object");
  RunFor(2 * kDay);
  EXPECT_EQ(CountEntries(Table::kUpload), 3);
  RunFor(kDay);
  EXPECT_EQ(CountEntries(Table::kUpload), 1);
  EXPECT_THAT(ListKeys(), ElementsAre("tmp/object"));
}

TEST_F(ExpirationTest, ClockThatStepsAheadRemovesNothing) {
  SetRules({MakeExpiration("", 2)});
  SetRetention(2 * kDay);
  PutObject("current");
  PutObject("deleted");
  DeleteObject("deleted");
  AdvanceTime(365 * kDay);
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("current"));
  EXPECT_EQ(GetSpace().retained_object_count(), 1);
  AdvanceTime(-365 * kDay);
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, ObjectsFromAClockThatIsBehindDoNotLookOld) {
  SetRules({MakeExpiration("", 2)});
  SetRetention(2 * kDay);
  AdvanceTime(-365 * kDay);
  RunFor(1h);
  PutObject("current");
  PutObject("deleted");
  DeleteObject("deleted");
  AdvanceTime(365 * kDay);
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("current"));
  EXPECT_EQ(GetSpace().retained_object_count(), 1);
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, FirstStepStartsTheClockWithoutTheEarlierUptime) {
  RunStep(1h);
  EXPECT_EQ(Call(proto::GetExpirationStatusRequest()).clock_unix_ms(), environment_.now_unix_ms);
}

TEST_F(ExpirationTest, FirstRuleUnderAClockThatIsAheadRemovesNothing) {
  RunFor(1s);
  PutObject("a");
  AdvanceTime(365 * kDay);
  SetRules({MakeExpiration("", 2)});
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("a"));
  AdvanceTime(-365 * kDay);
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, ObjectFromAClockThatWasBehindBeforeTheFirstRuleDoesNotLookOld) {
  RunFor(1s);
  AdvanceTime(-365 * kDay);
  PutObject("a");
  AdvanceTime(365 * kDay);
  SetRules({MakeExpiration("", 2)});
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("a"));
  RunFor(2 * kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, FirstRetentionUnderAClockThatIsBehindLastsItsTime) {
  RunFor(1s);
  AdvanceTime(-365 * kDay);
  SetRetention(2 * kDay);
  PutObject("a");
  DeleteObject("a");
  AdvanceTime(365 * kDay);
  Call(proto::ResetExpirationClockRequest());
  RunFor(kDay);
  EXPECT_EQ(GetSpace().retained_object_count(), 1);
  RunFor(kDay);
  EXPECT_EQ(GetSpace().retained_object_count(), 0);
}

TEST_F(ExpirationTest, OutageIsMadeUpSlowlyOrByTheOperator) {
  SetRules({MakeExpiration("", 1)});
  PutObject("a");
  AdvanceTime(2 * kDay);
  RunFor(1h);
  EXPECT_THAT(ListKeys(), ElementsAre("a"));
  Call(proto::ResetExpirationClockRequest());
  RunFor(1s);
  EXPECT_THAT(ListKeys(), IsEmpty());

  AdvanceTime(1h);
  RunFor(10h);
  EXPECT_EQ(Call(proto::GetExpirationStatusRequest()).clock_unix_ms(), environment_.now_unix_ms);
}

TEST_F(ExpirationTest, RecoverySuspendsTheRulesUntilTheyAreResumed) {
  SetRules({MakeExpiration("", 1)});
  PutObject("a");
  Recover();
  EndFreeze(store_, environment_.now_unix_ms);
  RunFor(100 * kDay);
  EXPECT_THAT(ListKeys(), ElementsAre("a"));
  proto::ResumeLifecycleRequest resume;
  resume.set_bucket(kBucket);
  Call(resume);
  RunFor(kOverdueDelay);
  EXPECT_THAT(ListKeys(), IsEmpty());
}

TEST_F(ExpirationTest, RetainedObjectsKeepTheirFilesUntilTheRetentionEnds) {
  SetRetention(1h);
  SetRules({MakeExpiration("expired", 1)});
  PutObject("expired");
  RunFor(kDay + 16h);
  for (const char* key : {"deleted", "overwritten", "overwritten"}) PutObject(key);
  DeleteObject("deleted");
  const auto retained = ListRetained();
  ASSERT_EQ(retained.entries_size(), 3);
  EXPECT_EQ(retained.entries(0).cause(), proto::REMOVAL_DELETED);
  EXPECT_EQ(retained.entries(1).cause(), proto::REMOVAL_EXPIRED);
  EXPECT_TRUE(retained.entries(2).has_current_object());
  RunFor(1h - 1ms);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  RunFor(1ms);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 9);
  EXPECT_EQ(GetSpace().retained_object_count(), 0);
}

TEST_F(ExpirationTest, LaterSettingCanOnlyExtendARetention) {
  SetRetention(2h);
  PutObject("a");
  DeleteObject("a");
  SetRetention(1s);
  RunFor(1h);
  SetRetention(3h);
  RunFor(2h - 1ms);
  EXPECT_EQ(GetSpace().retained_object_count(), 1);
  RunFor(1ms);
  EXPECT_EQ(GetSpace().retained_object_count(), 0);
}

TEST_F(ExpirationTest, NothingIsPurgedWhileThePolicyIsSuspended) {
  SetRetention(1h);
  PutObject("a");
  DeleteObject("a");
  BeginRecovery(store_, MakeId());
  RunFor(2h);
  EXPECT_EQ(GetSpace().retained_object_count(), 1);
  Call(proto::ConfirmPolicyRequest());
  RunFor(1s);
  EXPECT_EQ(GetSpace().retained_object_count(), 0);
  // A later backup may have an undelete.
  for (const auto& tombstone : state().List<proto::CopyRecord>(MakeKey(Table::kTombstone))) {
    EXPECT_FALSE(MayBeCarriedOut(tombstone));
  }
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

TEST_F(ExpirationTest, UndeleteKeepsTheRecordAndRestartsTheAge) {
  SetRetention(10 * kDay);
  SetRules({MakeExpiration("", 1)});
  PutObject("a");
  const proto::ObjectRecord original = LookUp("a").object();
  RunFor(3 * kDay);
  EXPECT_EQ(Undelete(0), proto::RETAINED_OK);
  RunFor(kDay);
  proto::ObjectRecord undeleted = LookUp("a").object();
  undeleted.clear_age_origin_unix_ms();
  undeleted.clear_removed_at_unix_ms();
  EXPECT_EQ(undeleted.SerializeAsString(), original.SerializeAsString());
  RunFor(kDay);
  EXPECT_THAT(ListKeys(), IsEmpty());

  proto::LifecycleRule past = MakeExpiration("", 1);
  past.mutable_expiration()->set_date_unix_ms(0);
  SetRules({past});
  EXPECT_EQ(Undelete(0), proto::RETAINED_DUE_BY_RULE);
}

TEST_F(ExpirationTest, UndeleteReplacesOnlyOnRequestAndRetainsWhatItReplaces) {
  SetRetention(1h);
  PutObject("a", "1");
  PutObject("a", "22");
  SetRetention(0s);
  EXPECT_EQ(Undelete(0), proto::RETAINED_KEY_EXISTS);
  EXPECT_EQ(Undelete(0, /*replaces_current=*/true), proto::RETAINED_OK);
  EXPECT_EQ(LookUp("a").object().size(), 1);
  EXPECT_EQ(GetSpace().retained_object_bytes(), 2);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
}

TEST_F(ExpirationTest, RemovalsOfAKeyStayInOrderWhenTheClockGoesBack) {
  SetRetention(1h);
  for (const char* payload : {"1", "22", "333", "4444"}) {
    PutObject("a", payload);
    if (std::string(payload) == "333") AdvanceTime(-10s);
  }
  const auto retained = ListRetained();
  std::vector<uint64_t> sizes;
  for (const auto& entry : retained.entries()) sizes.push_back(entry.size());
  EXPECT_THAT(sizes, ElementsAre(1, 2, 3));
}

TEST_F(ExpirationTest, BucketWithRetainedObjectsIsNotEmpty) {
  SetRetention(1h);
  PutObject("a");
  DeleteObject("a");
  proto::DeleteBucketRequest deletion;
  deletion.set_bucket(kBucket);
  EXPECT_EQ(Call(deletion).outcome(), proto::OBJECT_BUCKET_NOT_EMPTY);
  proto::PurgeRetainedObjectsRequest purge;
  purge.set_bucket(kBucket);
  *purge.add_objects() = ListRetained().entries(0).id();
  EXPECT_THAT(Call(purge).outcomes(), ElementsAre(proto::RETAINED_OK));
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
  EXPECT_EQ(Call(deletion).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(CountEntries(Table::kExpirationQueue), 0);
}

}  // namespace
}  // namespace stripeline::metadata
