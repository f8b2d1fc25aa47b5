#include "metadata/metadata_test_support.h"

#include "coding/checksum.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "metadata/copy_messages.h"
#include "metadata/deletion_rule.h"
#include "tests/support/metadata_checker.h"

namespace stripeline::metadata {
namespace {

template <typename Message>
void SetDigests(const std::string& payload, Message& message) {
  message.set_length(payload.size());
  message.set_crc32c(ComputeCrc32c(payload));
  message.set_fingerprint(ComputeFingerprint(payload));
}

}  // namespace

MetadataTest::MetadataTest() {
  environment_.now_unix_ms = 1'800'000'000'000;
  environment_.is_node_alive = [this](NodeId node) { return !dead_nodes_.contains(node); };
  for (NodeId node = 0; node < kNodeCount; ++node) {
    RestartNode(node);
    Call(MakeReconcile(node));
  }
  proto::CreateBucketRequest bucket;
  bucket.set_bucket(kBucket);
  Call(bucket);
  proto::AcquireLeaseRequest lease;
  lease.set_holder_id(MakeId());
  lease.set_duration_ms(4000);
  Call(lease);
  Call(proto::MigrateCopyDigestsRequest());
  Call(proto::MigrateCompactionIndexRequest());
}

absl::StatusOr<std::string> MetadataTest::Run(const proto::MetaRequest& request) {
  if (IsReadOnly(FindMethodKind(request.method()).value_or(MetaMethodKind::kQuery))) {
    return RunQuery(store_, request);
  }
  BufferedTransaction transaction(store_);
  ASSIGN_OR_RETURN(std::string response, RunTransaction(transaction, environment_, request));
  transaction.CommitTo(store_);
  EXPECT_EQ(ConsistencyChecker(store_).FindInconsistency(), "") << "after " << request.method();
  return response;
}

proto::SpaceCounters MetadataTest::GetSpace() const { return state().GetSpace(); }

void MetadataTest::CollectAllGarbage() {
  while (!Call(proto::CollectGarbageRequest()).finished() && !HasFailure()) {
  }
}

void MetadataTest::PurgeAllTombstones() {
  proto::PurgeCopiesRequest request;
  const proto::ListCopiesResponse tombstones = Call(proto::ListTombstonesRequest());
  for (const proto::CopyRecord& copy : tombstones.copies()) {
    proto::CopyLocation& location = *request.add_copies();
    location.set_node_id(copy.node_id());
    location.set_copy_id(copy.copy_id());
  }
  Call(request);
}

bool MetadataTest::MayBeCarriedOut(const proto::CopyRecord& tombstone) {
  return !tombstone.has_delete_condition() ||
         IsTombstoneCertain(tombstone.delete_condition(), /*contact_start_unix_ms=*/0,
                            /*file_length=*/1);
}

void MetadataTest::ReportKeptFiles() {
  proto::PurgeCopiesRequest request;
  const proto::ListCopiesResponse tombstones = Call(proto::ListTombstonesRequest());
  for (const proto::CopyRecord& tombstone : tombstones.copies()) {
    if (MayBeCarriedOut(tombstone)) continue;
    *request.add_copies() = MakeCopyLocation(tombstone.node_id(), tombstone.copy_id());
    request.add_kept_copy_ids(tombstone.copy_id());
  }
  Call(request);
}

proto::RegisterNodeRequest MetadataTest::MakeRegistration(NodeId node) {
  proto::RegisterNodeRequest request;
  proto::NodeDeclaration& declaration = *request.mutable_declaration();
  declaration.set_rack_name(absl::StrCat("r", node / kNodesPerRack));
  declaration.set_name(absl::StrCat(declaration.rack_name(), "n", node % kNodesPerRack));
  declaration.set_host("localhost");
  declaration.set_link_bytes_per_second(1e8);
  declaration.set_uplink_bytes_per_second(1e8);
  declaration.set_link_share(0.3);
  return request;
}

proto::ReconcileNodeRequest MetadataTest::MakeReconcile(NodeId node) const {
  proto::ReconcileNodeRequest request;
  request.set_node_id(node);
  request.set_incarnation(state().GetNode(node)->incarnation());
  request.set_finished(true);
  return request;
}

void MetadataTest::ReportBadCopy(NodeId node, const std::string& copy_id) {
  proto::ReportBadCopiesRequest request;
  request.add_copies()->set_node_id(node);
  request.mutable_copies(0)->set_copy_id(copy_id);
  Call(request);
}

proto::CommitWriteRequest MetadataTest::OpenObject(const std::string& key,
                                                   const std::vector<std::string>& payloads,
                                                   NodeId first_node) {
  proto::OpenWriteRequest open;
  open.set_write_id(MakeId());
  proto::CommitWriteRequest commit;
  commit.set_write_id(open.write_id());
  commit.set_bucket(kBucket);
  commit.set_key(key);
  commit.set_etag("etag of " + (payloads.empty() ? "" : payloads.front()));
  for (const std::string& payload : payloads) {
    proto::WrittenBlock& block = *commit.add_blocks();
    block.set_block_id(MakeId());
    SetDigests(payload, block);
    for (NodeId replica = 0; replica < 3; ++replica) {
      proto::SyncedCopy& copy = *block.add_copies();
      copy.set_copy_id(MakeId());
      copy.set_node_id((first_node + (replica * kNodesPerRack)) % kNodeCount);
      copy.set_incarnation(state().GetNode(copy.node_id())->incarnation());
      proto::CopyLocation& location = *open.add_copies();
      location.set_copy_id(copy.copy_id());
      location.set_node_id(copy.node_id());
    }
    ++first_node;
  }
  Call(open);
  return commit;
}

proto::BlockRecord MetadataTest::PutObject(const std::string& key, const std::string& payload,
                                           NodeId first_node) {
  const proto::CommitWriteRequest commit = OpenObject(key, {payload}, first_node);
  EXPECT_EQ(Call(commit).outcome(), proto::OBJECT_OK);
  return state().GetBlock(commit.blocks(0).block_id());
}

void MetadataTest::DeleteObject(const std::string& key) {
  proto::DeleteObjectsRequest request;
  request.set_bucket(kBucket);
  request.add_keys(key);
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_OK);
}

proto::LookupObjectResponse MetadataTest::LookUp(const std::string& key) {
  proto::LookupObjectRequest request;
  request.set_bucket(kBucket);
  request.set_key(key);
  request.set_max_block_count(1000);
  request.set_with_stripes(true);
  return Call(request);
}

proto::VerifiedCopy MetadataTest::MakeReport(const proto::BlockRecord& block, NodeId node,
                                             const std::string& copy_id) const {
  proto::VerifiedCopy copy;
  copy.set_block_id(block.block_id());
  copy.set_copy_id(copy_id);
  copy.set_node_id(node);
  copy.set_incarnation(state().GetNode(node)->incarnation());
  copy.set_length(block.length());
  copy.set_crc32c(block.crc32c());
  copy.set_fingerprint(block.fingerprint());
  return copy;
}

void MetadataTest::OpenAttempt(const std::string& attempt_id,
                               std::span<const proto::VerifiedCopy> copies) {
  proto::OpenAttemptsRequest request;
  request.set_epoch(kEpoch);
  proto::OpenAttemptsRequest::Attempt& attempt = *request.add_attempts();
  attempt.set_attempt_id(attempt_id);
  for (const proto::VerifiedCopy& copy : copies) {
    proto::CopyLocation& location = *attempt.add_copies();
    location.set_copy_id(copy.copy_id());
    location.set_node_id(copy.node_id());
  }
  Call(request);
}

proto::CommitStripesRequest MetadataTest::PrepareStripe(const std::vector<NodeId>& parity_nodes) {
  proto::CommitStripesRequest request;
  request.set_epoch(kEpoch);
  request.set_max_pieces_per_rack(4);
  proto::StripeCommit& commit = *request.add_stripes();
  commit.set_stripe_id(MakeId());
  std::vector<std::string> payloads;
  for (NodeId index = 0; index < kDataPieceCount; ++index) {
    payloads.emplace_back(100 + index, static_cast<char>('a' + index));
    const proto::BlockRecord block = PutObject(std::to_string(index), payloads.back(), index);
    *commit.add_pieces() = MakeReport(block, index, block.copies(0).copy_id());
  }
  const std::vector<std::string_view> sources(payloads.begin(), payloads.end());
  std::vector<proto::VerifiedCopy> parities;
  for (int row = 0; row < kParityPieceCount; ++row) {
    proto::BlockRecord block;
    block.set_block_id(MakeId());
    SetDigests(CombinePieces(GetParityCoefficients(row), sources, payloads.back().size()), block);
    parities.push_back(MakeReport(block, parity_nodes[row], MakeId()));
    *commit.add_pieces() = parities.back();
  }
  OpenAttempt(commit.stripe_id(), parities);
  return request;
}

std::string MetadataTest::CommitStripe(bool reclaim_spares) {
  proto::CommitStripesRequest request = PrepareStripe();
  request.set_reclaim_spares(reclaim_spares);
  const proto::AttemptResult result = Call(request).results(0);
  EXPECT_EQ(result.state(), proto::OPERATION_COMMITTED) << result.cause();
  return request.stripes(0).stripe_id();
}

proto::BlockRecord MetadataTest::GetPiece(const std::string& stripe_id, int piece_index) const {
  const auto stripe = state().Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id));
  return state().GetBlock(stripe.block_ids(piece_index));
}

}  // namespace stripeline::metadata
