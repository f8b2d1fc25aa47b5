// What a transaction checks again, because it may have changed since the gateway saw it.

#include "metadata/metadata_test_support.h"
#include "metadata/packed_block_test_support.h"

namespace stripeline::metadata {
namespace {

class CommitConditionsTest : public MetadataTest {
 protected:
  template <typename Request>
  Request MakeRequest() {
    Request request;
    request.set_bucket(kBucket);
    if constexpr (requires { request.key(); }) request.set_key("key");
    if constexpr (requires { request.keys(); }) request.add_keys("key");
    if constexpr (requires { request.upload_id(); }) request.set_upload_id(upload_id_);
    return request;
  }

  proto::SourceVersion LookUpVersion() {
    auto lookup = MakeRequest<proto::LookupObjectRequest>();
    lookup.set_with_version(true);
    auto source = MakeRequest<proto::SourceVersion>();
    source.set_version(Call(lookup).version());
    return source;
  }

  proto::CommitWriteRequest OpenPart() {
    proto::CommitWriteRequest part = OpenObject("key", {"part"});
    part.set_upload_id(upload_id_);
    part.set_part_number(1);
    return part;
  }

  // Commits a dedicated object, a part and a packed object, each with `fields`.
  std::vector<proto::ObjectOutcome> CommitWrites(const proto::CommitWriteRequest& fields) {
    std::vector<proto::ObjectOutcome> outcomes;
    for (proto::CommitWriteRequest commit : {OpenObject("output", {"data"}), OpenPart()}) {
      commit.MergeFrom(fields);
      outcomes.push_back(Call(commit).outcome());
    }
    auto group = TestPackedBlock(OpenObject("output", {"data"})).Append({{"output", "data"}});
    group.mutable_writes(0)->MergeFrom(fields);
    outcomes.push_back(Call(group).results(0).change().outcome());
    return outcomes;
  }

  void SetUp() override {
    PutObject("key");
    Call(MakeRequest<proto::CreateUploadRequest>());
  }

  const std::string upload_id_ = MakeId();
};

TEST_F(CommitConditionsTest, ACopyCommitsOnlyWhileItsSourceIsUnchanged) {
  auto update = MakeRequest<proto::UpdateObjectRequest>();
  update.mutable_attributes()->add_headers()->set_name("Expires");
  // None of these changes the etag or the modification time.
  const std::vector<std::function<void()>> changes = {
      [&] { PutObject("key"); }, [&] { Call(update); }, [&] { DeleteObject("key"); }};
  for (const auto& change_source : changes) {
    proto::CommitWriteRequest copy;
    *copy.mutable_source() = LookUpVersion();
    EXPECT_THAT(CommitWrites(copy), testing::Each(proto::OBJECT_OK));
    DeleteObject("output");
    change_source();
    EXPECT_THAT(CommitWrites(copy), testing::Each(proto::OBJECT_SOURCE_CHANGED));
    EXPECT_EQ(LookUp("output").outcome(), proto::OBJECT_NO_SUCH_KEY);
    auto stale_update = MakeRequest<proto::UpdateObjectRequest>();
    *stale_update.mutable_source() = copy.source();
    EXPECT_EQ(Call(stale_update).outcome(), proto::OBJECT_SOURCE_CHANGED);
  }
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
}

TEST_F(CommitConditionsTest, NoWriteOfARevokedKeyCommits) {
  proto::CommitWriteRequest write;
  write.set_signer_access_key("signer");
  EXPECT_THAT(CommitWrites(write), testing::Each(proto::OBJECT_OK));
  proto::PutAccessKeyRequest revocation;
  revocation.mutable_key()->set_access_key("signer");
  revocation.mutable_key()->set_revoked(true);
  Call(revocation);
  const std::string version = LookUpVersion().version();

  std::vector<proto::ObjectOutcome> outcomes = CommitWrites(write);
  const auto call_as_signer = [&](auto request) {
    request.set_signer_access_key("signer");
    outcomes.push_back(Call(request).outcome());
  };
  call_as_signer(MakeRequest<proto::CreateBucketRequest>());
  call_as_signer(MakeRequest<proto::DeleteBucketRequest>());
  call_as_signer(MakeRequest<proto::UpdateObjectRequest>());
  call_as_signer(MakeRequest<proto::DeleteObjectsRequest>());
  call_as_signer(MakeRequest<proto::CreateUploadRequest>());
  call_as_signer(MakeRequest<proto::CompleteUploadRequest>());
  call_as_signer(MakeRequest<proto::AbortUploadRequest>());
  EXPECT_THAT(outcomes, testing::Each(proto::OBJECT_SIGNER_REVOKED));
  EXPECT_EQ(LookUpVersion().version(), version);
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
}

TEST_F(CommitConditionsTest, ExpiryAbortsOnlyAnUploadThatIsStillIdle) {
  AdvanceTime(1s);
  auto abort = MakeRequest<proto::AbortUploadRequest>();
  abort.set_if_idle_since_unix_ms(environment_.now_unix_ms);
  Call(OpenPart());
  EXPECT_EQ(Call(abort).outcome(), proto::OBJECT_PRECONDITION_FAILED);
  abort.set_if_idle_since_unix_ms(environment_.now_unix_ms + 1);
  EXPECT_EQ(Call(abort).outcome(), proto::OBJECT_OK);
}

TEST_F(CommitConditionsTest, NoUploadExpiresUntilAQuarantineAfterARecovery) {
  environment_.quarantine_duration = 72h;
  AdvanceTime(200h);
  auto abort = MakeRequest<proto::AbortUploadRequest>();
  abort.set_if_idle_since_unix_ms(environment_.now_unix_ms);
  store_.Put(std::string(kDeletesFrozenKey), "");
  EXPECT_EQ(Call(abort).outcome(), proto::OBJECT_PRECONDITION_FAILED);
  Call(proto::UnfreezeDeletesRequest());
  AdvanceTime(71h);
  EXPECT_EQ(Call(abort).outcome(), proto::OBJECT_PRECONDITION_FAILED);
  AdvanceTime(2h);
  EXPECT_EQ(Call(abort).outcome(), proto::OBJECT_OK);
}

TEST_F(CommitConditionsTest, OnlyOneOfTwoConditionalDeletesSucceeds) {
  auto request = MakeRequest<proto::DeleteObjectsRequest>();
  request.mutable_precondition()->set_if_match("other," + LookUp("key").object().etag());
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_NO_SUCH_KEY);
  request.clear_precondition();
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_OK);
}

}  // namespace
}  // namespace stripeline::metadata
