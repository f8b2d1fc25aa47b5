#include "metadata/digest_index.h"

#include "base/version.h"
#include "metadata/copy_digest.h"
#include "metadata/metadata_test_support.h"
#include "packing/parity_manifest.h"
#include "packing/trailer.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;

// The fixture compares the stored digests with the copy index after every transaction.
class DigestIndexTest : public MetadataTest {
 protected:
  CopyDigests GetDigests(NodeId node) {
    proto::GetCopyDigestsRequest request;
    request.set_node_id(node);
    return Call(request).digests();
  }

  void SetClusterVersion(uint32_t version) {
    auto cluster = state().Get<proto::ClusterRecord>(kClusterKey);
    cluster.set_format_version(version);
    store_.Put(std::string(kClusterKey), cluster.SerializeAsString());
  }

  // Leaves the store as version 0.2.1 would have written it.
  void RemoveDigests() {
    const std::string prefix = MakeKey(Table::kCopyDigest);
    for (const std::string& key : state().ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX)) {
      store_.Delete(key);
    }
    for (proto::BlockRecord& block : state().List<proto::BlockRecord>(MakeKey(Table::kBlock))) {
      block.clear_manifest_length();
      store_.Put(MakeKey(Table::kBlock, block.block_id()), block.SerializeAsString());
    }
    auto cursors = state().Get<proto::CursorRecord>(kCursorKey);
    cursors.clear_copy_digests();
    store_.Put(std::string(kCursorKey), cursors.SerializeAsString());
    SetClusterVersion(kPreviousProtocolVersion);
  }
};

TEST(CopyDigestTest, HasStableSums) {
  proto::CopyDigest digest;
  AddToDigest(digest, CopyId(1, 2), /*disk_index=*/3, /*file_length=*/4);
  EXPECT_EQ(digest.location_sum(), 0x8e816b6b2f6fd8feU);
  EXPECT_EQ(digest.length_sum(), 0x953e92aba6698327U);
}

TEST(CopyDigestTest, DiffersByIdAndDiskAndOnRequestByLength) {
  const auto make_digests = [](CopyId copy_id, DiskIndex disk_index, uint64_t length) {
    CopyDigests digests = MakeEmptyDigests();
    AddToDigest(digests[7], copy_id, disk_index, length);
    return digests;
  };
  const CopyDigests digests = make_digests(CopyId(1, 2), 3, 4);
  const CopyPrefixSet prefix = CopyPrefixSet().set(7);
  EXPECT_TRUE(FindDifferingPrefixes(digests, digests, true).none());
  EXPECT_EQ(FindDifferingPrefixes(digests, make_digests(CopyId(1, 3), 3, 4), false), prefix);
  EXPECT_EQ(FindDifferingPrefixes(digests, make_digests(CopyId(1, 2), 4, 4), false), prefix);
  EXPECT_EQ(FindDifferingPrefixes(digests, make_digests(CopyId(1, 2), 3, 3), true), prefix);
  EXPECT_TRUE(FindDifferingPrefixes(digests, make_digests(CopyId(1, 2), 3, 3), false).none());
  EXPECT_TRUE(FindDifferingPrefixes(digests, {}, false).all());
  EXPECT_TRUE(FindDifferingPrefixes({}, {}, false).all());
}

TEST(CopyDigestTest, JoinsConsecutivePrefixes) {
  CopyPrefixSet prefixes;
  for (const int prefix : {1, 2, 3, 5, 255}) prefixes.set(prefix);
  EXPECT_THAT(ListPrefixRanges(prefixes, 2),
              ElementsAre(CopyIdRange{"\x01", "\x03"}, CopyIdRange{"\x03", "\x04"},
                          CopyIdRange{"\x05", "\x06"}, CopyIdRange{"\xff", ""}));
}

TEST_F(DigestIndexTest, CoversTheFileOfAParityWithItsManifest) {
  const std::string stripe_id = CommitStripe();
  const proto::StripeDetail stripe = state().GetStripeDetail(*state().FindStripe(stripe_id));
  const std::vector<proto::BlockRecord> pieces(stripe.pieces().begin(), stripe.pieces().end());
  const proto::BlockRecord& parity = pieces.back();
  const std::string trailer =
      EncodeTrailer(TrailerKind::kParity, parity.block_id(), MakeParityManifest(pieces, 13));
  CopyDigests files = MakeEmptyDigests();
  AddToDigest(files[0], *CopyId::FromBytes(parity.copies(0).copy_id()), 0,
              parity.length() + trailer.size());
  EXPECT_TRUE(FindDifferingPrefixes(files, GetDigests(parity.copies(0).node_id()), true).none());
}

TEST_F(DigestIndexTest, MigratesInStepsAmongOtherTransactionsOnceTheVersionAllowsIt) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  for (int index = 0; index < 25; ++index) {
    Call(OpenObject(absl::StrCat("large", index), std::vector<std::string>(16, "payload")));
  }
  const uint32_t manifest_length = GetPiece(stripe_id, 13).manifest_length();
  RemoveDigests();
  Call(proto::MigrateCopyDigestsRequest());
  PutObject("before");
  EXPECT_FALSE(IsDigestMigrationDue(state()));
  EXPECT_TRUE(GetDigests(0).empty());

  SetClusterVersion(kProtocolVersion);
  Call(proto::MigrateCopyDigestsRequest());
  EXPECT_FALSE(GetDigests(0).empty());
  EXPECT_TRUE(GetDigests(kNodeCount - 1).empty());
  int step_count = 1;
  for (; IsDigestMigrationDue(state()); ++step_count) {
    DeleteObject(absl::StrCat("large", step_count));
    Call(OpenObject(absl::StrCat("new", step_count), std::vector<std::string>(16, "payload")));
    Call(proto::MigrateCopyDigestsRequest());
  }
  EXPECT_EQ(step_count, 3);
  EXPECT_FALSE(GetDigests(kNodeCount - 1).empty());
  EXPECT_EQ(GetPiece(stripe_id, 13).manifest_length(), manifest_length);
}

TEST_F(DigestIndexTest, MigrationCorrectsAStaleLength) {
  const proto::BlockCopy copy = PutObject("photo", "payload").copies(0);
  RemoveDigests();
  proto::CopyRecord entry = *state().FindCopy(copy.node_id(), copy.copy_id());
  entry.set_length(1);
  store_.Put(MakeKey(Table::kCopy, copy.node_id(), copy.copy_id()), entry.SerializeAsString());
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(copy.node_id());
  EXPECT_EQ(Call(listing).copies(0).length(), 7);
  SetClusterVersion(kProtocolVersion);
  Call(proto::MigrateCopyDigestsRequest());
  EXPECT_EQ(Call(listing).copies(0).length(), 7);
}

}  // namespace
}  // namespace stripeline::metadata
