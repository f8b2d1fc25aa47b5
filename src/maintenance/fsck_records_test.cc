// No transaction stores contradictory records, so these tests edit the store directly.

#include <functional>
#include <string>
#include <utility>

#include "maintenance/fsck.h"
#include "metadata/block_copies.h"
#include "metadata/bucket_settings.h"
#include "metadata/metadata_test_support.h"
#include "metadata/packed_block_test_support.h"

namespace stripeline {
namespace {

using metadata::MakeKey;
using metadata::Table;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

// Serves a store with one stripe, of the objects "0" to "9", as a metadata member would.
class FsckRecordsTest : public metadata::MetadataTest {
 protected:
  FsckRecordsTest() {
    server_.Register<proto::MetaRequest>(
        [this](proto::MetaRequest request) { return HandleRequest(std::move(request)); });
    Address address{.host = "127.0.0.1"};
    address.port = server_.Listen(address).value();
    config_.metas.push_back({.name = "meta0", .address = address});
  }

  Task<absl::StatusOr<proto::MetaResponse>> HandleRequest(proto::MetaRequest request) {
    proto::MetaResponse response;
    response.set_cluster_unix_ms(GetUnixMilliseconds());
    response.set_protocol_version(kProtocolVersion);
    if (request.method() == proto::GetClusterViewRequest::descriptor()->name()) {
      proto::ClusterView view = metadata::ReadClusterView(store_, 0);
      for (NodeId node = 0; node < kNodeCount; ++node) {
        proto::NodeStatus& status = *view.add_statuses();
        status.set_reported(true);
        status.set_alive(!dead_nodes_.contains(node));
      }
      response.set_body(view.SerializeAsString());
      co_return response;
    }
    if (metadata::IsMethod<proto::DumpObjectsRequest>(request) &&
        metadata::ParseRequestBody<proto::DumpObjectsRequest>(request)->page_token() ==
            refused_page_token_) {
      co_return absl::InternalError("injected");
    }
    CO_ASSIGN_OR_RETURN(*response.mutable_body(), metadata::RunQuery(store_, request));
    if (request.method() == proto::DumpObjectsRequest::descriptor()->name()) after_listing_();
    co_return response;
  }

  FsckReport RunFsck(int max_pieces_per_rack = 4, bool resumes = false) {
    MetaGroups meta(loop_.executor(), tls_, config_);
    ClusterViewWatcher cluster(loop_.executor(), meta.root());
    RpcClient rpc(loop_.executor(), tls_);
    FsckContext context{.meta = meta,
                        .cluster = cluster,
                        .rpc = rpc,
                        .options = {.max_pieces_per_rack = max_pieces_per_rack}};
    EXPECT_TRUE(loop_.Run(cluster.Refresh()).ok());
    after_view_();
    if (resumes) context.progress = FsckProgress::FromProto(progress_);
    EXPECT_EQ(loop_.Run(CheckRecords(context)).ok(), !refused_page_token_);
    progress_ = context.progress.ToProto();
    return context.report;
  }

  static void ExpectProblem(const FsckReport& report, const std::string& kind,
                            const std::string& detail) {
    ASSERT_THAT(report.problem_counts, ElementsAre(Pair(kind, 1)));
    EXPECT_THAT(report.problems.front().detail, HasSubstr(detail));
  }

  void EditPiece(int piece_index, const std::function<void(proto::BlockRecord&)>& edit) {
    proto::BlockRecord piece = GetPiece(stripe_id_, piece_index);
    edit(piece);
    BufferedTransaction transaction(store_);
    transaction.Put(MakeKey(Table::kBlock, piece.block_id()), piece.SerializeAsString());
    transaction.CommitTo(store_);
  }

  void MovePiece(int piece_index, NodeId node) {
    EditPiece(piece_index,
              [&](proto::BlockRecord& piece) { piece.mutable_copies(0)->set_node_id(node); });
  }

  const std::string stripe_id_ = CommitStripe();
  std::function<void()> after_view_ = [] {};
  std::function<void()> after_listing_ = [] {};
  std::optional<std::string> refused_page_token_;
  proto::FsckProgress progress_;  // Of the last run.

 private:
  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  RpcServer server_{loop_.executor(), tls_};
  ClusterConfig config_;
};

TEST_F(FsckRecordsTest, ConsistentRecordsHaveNoProblem) {
  const FsckReport report = RunFsck();
  EXPECT_THAT(report.problem_counts, IsEmpty());
  EXPECT_EQ(report.object_count, 10);
  EXPECT_EQ(report.block_count, 14);
  EXPECT_EQ(report.stripe_count, 1);
}

TEST_F(FsckRecordsTest, RangesCoverEveryObjectOnceAndResumeAfterAnError) {
  const std::string object = *store_.Get(metadata::MakeObjectKey(kBucket, "0"));
  for (int index = 0; index < 5000; ++index) {
    store_.Put(metadata::MakeObjectKey(kBucket, absl::StrFormat("copy%04d", index)), object);
  }
  EditPiece(0, [](proto::BlockRecord& piece) { piece.set_deleted(true); });
  const FsckReport whole = RunFsck();
  EXPECT_EQ(whole.object_count, 5010);
  EXPECT_THAT(whole.problem_counts, ElementsAre(Pair("broken_object", 5001)));

  refused_page_token_ = "copy1990";
  EXPECT_EQ(RunFsck().object_count, 2000);
  refused_page_token_.reset();
  EXPECT_EQ(RunFsck(/*max_pieces_per_rack=*/4, /*resumes=*/true).object_count, 3010);
  EXPECT_EQ(progress_.object_count(), 5010);
  EXPECT_EQ(progress_.problem_counts().at("broken_object"), 5001);
  EXPECT_EQ(progress_.stripe_count(), 1);
}

TEST_F(FsckRecordsTest, RetainedObjectsAreChecked) {
  proto::RetentionSetting setting;
  setting.set_retention_ms(1000);
  Call(metadata::MakeSettingRequest(kBucket, setting));
  DeleteObject("0");
  EXPECT_THAT(RunFsck().problem_counts, IsEmpty());
  EditPiece(0, [](proto::BlockRecord& piece) { piece.set_deleted(true); });
  ExpectProblem(RunFsck(), "broken_object", "(retained)");
}

TEST_F(FsckRecordsTest, AFingerprintThatContradictsTheOthersIsAWrongParity) {
  const auto flip_bit = [](proto::BlockRecord& piece) { piece.mutable_fingerprint()->back() ^= 1; };
  for (int piece_index = 0; piece_index < 14; ++piece_index) {
    EditPiece(piece_index, flip_bit);
    ExpectProblem(RunFsck(), "wrong_parity", EncodeHex(stripe_id_));
    EditPiece(piece_index, flip_bit);
  }
}

TEST_F(FsckRecordsTest, TooManyPiecesInARackAreAnUnsafePlacement) {
  ExpectProblem(RunFsck(/*max_pieces_per_rack=*/3), "unsafe_placement", "3 pieces in rack r0");
}

TEST_F(FsckRecordsTest, TwoPiecesOnANodeAreAnUnsafePlacement) {
  MovePiece(13, 16);
  EXPECT_EQ(RunFsck().problem_counts["unsafe_placement"], 1);
  EXPECT_THAT(RunFsck().problems.back().detail, HasSubstr("two pieces on node r4n0"));
}

TEST_F(FsckRecordsTest, AnObjectWhoseBlockIsDeletedIsBroken) {
  EditPiece(3, [](proto::BlockRecord& piece) { piece.set_deleted(true); });
  ExpectProblem(RunFsck(), "broken_object", "key=\"3\"");
}

TEST_F(FsckRecordsTest, AnObjectWhoseBlockIsTooShortIsBroken) {
  EditPiece(5, [](proto::BlockRecord& piece) { piece.set_length(piece.length() - 1); });
  ExpectProblem(RunFsck(), "broken_object", "key=\"5\"");
}

TEST_F(FsckRecordsTest, AnObjectWhoseBlockIsAbsentIsBroken) {
  const std::string block_id = PutObject("replicated").block_id();
  BufferedTransaction transaction(store_);
  transaction.Delete(MakeKey(Table::kBlock, block_id));
  transaction.CommitTo(store_);
  ExpectProblem(RunFsck(), "broken_object", EncodeHex(block_id));

  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key("replicated");
  lookup.set_max_block_count(1);
  EXPECT_TRUE(absl::IsDataLoss(Try(lookup).status()));

  proto::DeleteObjectsRequest deletion;
  deletion.set_bucket(kBucket);
  deletion.add_keys("replicated");
  ASSERT_TRUE(metadata::RunTransaction(transaction, environment_, Wrap(deletion)).ok());
  transaction.CommitTo(store_);
  EXPECT_THAT(RunFsck().problem_counts, IsEmpty());
}

TEST_F(FsckRecordsTest, AnObjectThatChangesDuringTheCheckIsNotBroken) {
  after_listing_ = [this] {
    DeleteObject("3");
    PutObject("4");
  };
  EXPECT_THAT(RunFsck().problem_counts, IsEmpty());
}

TEST_F(FsckRecordsTest, AnObjectThatIsOverwrittenWithinItsBlockIsNotBroken) {
  metadata::TestPackedBlock block(OpenObject("unused", {"payload"}));
  Call(block.Append({{"small", "old"}}));
  after_listing_ = [&] { Call(block.Append({{"small", "new"}})); };
  EXPECT_THAT(RunFsck().problem_counts, IsEmpty());
}

TEST_F(FsckRecordsTest, CopiesOnNodesThatReturnDuringTheCheckAreReadable) {
  PutObject("replicated");
  dead_nodes_ = {0, 1, 2, 3, 4, 8};
  after_view_ = [this] { dead_nodes_.clear(); };
  EXPECT_THAT(RunFsck().problem_counts, IsEmpty());
}

TEST_F(FsckRecordsTest, AStripeIsDegradedWhileAPieceHasOnlyASpare) {
  EditPiece(0, [&](proto::BlockRecord& piece) {
    piece.mutable_copies(0)->set_state(proto::COPY_DAMAGED);
    proto::BlockCopy spare;
    spare.set_node_id(1);
    spare.set_copy_id(MakeId());
    SetBlockCopy(piece, spare, proto::COPY_SPARE);
  });
  ExpectProblem(RunFsck(), "degraded_stripe", "loss_margin=3");
}

TEST_F(FsckRecordsTest, AStripeIsDegradedUpToFourDeadNodesAndThenUnreadable) {
  dead_nodes_ = {0, 1, 2, 3};
  ExpectProblem(RunFsck(), "degraded_stripe", "loss_margin=0");
  dead_nodes_.insert(4);
  const FsckReport report = RunFsck();
  EXPECT_THAT(report.problem_counts, testing::ElementsAre(testing::Pair("unreadable_object", 5),
                                                          testing::Pair("unreadable_stripe", 1)));
  EXPECT_THAT(report.problems.at(0).detail, testing::HasSubstr("loss_margin=-1"));
}

}  // namespace
}  // namespace stripeline
