#include "gateway/storage/slice_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "gateway/storage/fake_cluster_test_support.h"
#include "gateway/storage/object_reader.h"
#include "metadata/copy_messages.h"
#include "tests/support/reference_encoder.h"
#include "tests/support/test_data.h"

namespace stripeline::gateway {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;
using testing::SizeIs;

// So low that no request becomes late: one piece takes minutes on its declared link.
constexpr double kNodeRate = 10;
constexpr double kUplinkRate = 1e9;

// Piece i of one stripe is on node i. The fixture answers for `meta` and for all 14 nodes.
class SliceReaderTest : public testing::Test {
 protected:
  explicit SliceReaderTest(uint64_t cache_bytes = 0) : cache_bytes_(cache_bytes) {
    cluster_.AddRack(kUplinkRate);
    for (NodeId node = 0; node < kStripePieceCount; ++node) {
      cluster_.AddNode(kNodeRate).Register<proto::ReadPieceRequest>(
          std::bind_front(&SliceReaderTest::ServePiece, this));
      AddPiece(node);
    }
  }

  // Reads piece 0, whose link is `slowdown` times slower than the others. Returns the indexes of
  // the pieces that were requested.
  std::vector<int> ReadFirstPiece(double slowdown) {
    view_.mutable_nodes(0)->mutable_declaration()->set_link_bytes_per_second(
        view_.nodes(1).declaration().link_bytes_per_second() / slowdown);
    StartBackend();
    const auto location = std::make_shared<BlockLocation>(stripe_.pieces(0), stripe_);
    EXPECT_EQ(loop_.Run(ReadSlice(*backend_, location, 0, kChunkBytes)).value().view(),
              payloads_[0]);
    // The requests share one connection, so all have arrived once a later one is answered.
    const proto::BlockRecord& piece = stripe_.pieces(1);
    EXPECT_TRUE(loop_
                    .Run(backend_->copy_reader().StartRead(piece.block_id(), piece.copies(0), 0,
                                                           kChunkBytes, 1h))
                    .ok());
    requested_indexes_.pop_back();
    return requested_indexes_;
  }

  // Reads a block with replicas on nodes 0 to 2, whose disks are busy for `busy_us`. Returns the
  // nodes that were asked.
  std::vector<int> ReadReplicas(std::vector<uint32_t> busy_us) {
    busy_us_ = std::move(busy_us);
    proto::BlockRecord block = stripe_.pieces(0);
    block.clear_stripe_id();
    for (const int node : {1, 2}) *block.add_copies() = stripe_.pieces(node).copies(0);
    StartBackend();
    const auto location = std::make_shared<BlockLocation>(block);
    EXPECT_EQ(loop_.Run(ReadSlice(*backend_, location, 0, kChunkBytes)).value().view(),
              payloads_[0]);
    return requested_indexes_;
  }

  // Returns one page of an object whose two extents are pieces 0 and 1.
  proto::LookupObjectResponse MakePage(int extent_index) const {
    proto::LookupObjectResponse page;
    page.mutable_object()->set_size(2 * kChunkBytes);
    page.mutable_object()->set_etag("etag");
    page.mutable_page()->set_extent_offset(extent_index * kChunkBytes);
    page.mutable_page()->mutable_first_extent()->set_block_id(stripe_.pieces(0).block_id());
    proto::Extent& extent = *page.mutable_object()->add_extents();
    extent.set_block_id(stripe_.pieces(extent_index).block_id());
    extent.set_length(kChunkBytes);
    *page.add_blocks() = stripe_.pieces(extent_index);
    page.mutable_blocks(0)->clear_stripe_id();
    return page;
  }

  // Reads the object of MakePage, starting with `first_page`. `meta` answers with `later_page`.
  absl::Status ReadPagedObject(const proto::LookupObjectResponse& first_page,
                               proto::LookupObjectResponse later_page) {
    later_page_ = std::move(later_page);
    StartBackend();
    ObjectReader reader(*backend_, first_page, 0, 2 * kChunkBytes, "bucket");
    std::string bytes;
    while (!reader.is_finished()) {
      ASSIGN_OR_RETURN(const ByteBuffer slice, loop_.Run(reader.ReadNextSlice()));
      bytes += slice;
    }
    EXPECT_EQ(bytes, payloads_[0] + payloads_[1]);
    return absl::OkStatus();
  }

  // GETs a key whose lookup finds the piece `index` on `node`. Returns the nodes that were asked
  // before the lookup's result was known, and then the others.
  std::pair<std::vector<int>, std::vector<int>> ReadKey(int index, int node) {
    StartBackend();
    proto::LookupObjectResponse lookup = MakePage(index);
    lookup.clear_page();
    lookup.mutable_object()->set_size(kChunkBytes);
    *lookup.mutable_blocks(0)->mutable_copies(0) = stripe_.pieces(node).copies(0);
    SpeculativeRead speculative_read(*backend_, "bucket", "key");
    speculative_read.Start(/*range_spec=*/std::nullopt);
    loop_.Run(Sleep(1ms));  // The request is queued once the loop has run.
    // It has arrived once a later request on the same connection is answered.
    for (const int other : {0, 1}) {
      const proto::BlockRecord& piece = stripe_.pieces(other);
      auto read =
          backend_->copy_reader().StartRead(piece.block_id(), piece.copies(0), 0, kChunkBytes, 1h);
      EXPECT_TRUE(loop_.Run(std::move(read)).ok());
      requested_indexes_.erase(std::ranges::find(requested_indexes_, other));
    }
    const std::vector<int> early_indexes = std::exchange(requested_indexes_, {});
    ObjectReader reader(*backend_, lookup, 0, kChunkBytes, "bucket", &speculative_read);
    EXPECT_EQ(loop_.Run(reader.ReadNextSlice()).value().view(), payloads_[index]);
    return {early_indexes, std::exchange(requested_indexes_, {})};
  }

  // Runs `count` concurrent GETs of the replicated object of MakePage(0). Returns the number of
  // requests that the nodes got.
  size_t ReadConcurrently(size_t count) {
    StartBackend();
    const proto::LookupObjectResponse lookup = MakePage(0);
    std::deque<ObjectReader> readers;
    std::vector<Task<absl::StatusOr<ByteBuffer>>> reads;
    while (reads.size() < count) {
      reads.push_back(
          readers.emplace_back(*backend_, lookup, 0, kChunkBytes, "bucket").ReadNextSlice());
    }
    for (const auto& bytes : loop_.Run(WhenAll(std::move(reads)))) {
      EXPECT_EQ(bytes.value().view(), payloads_[0]);
    }
    return std::exchange(requested_indexes_, {}).size();
  }

  void ExhaustDecodeLimit() {
    while (cluster_.shared().decode_limiter.CanDecode())
      cluster_.shared().decode_limiter.RecordDecode();
  }

  // Makes every link so fast that a piece takes `seconds`.
  void SetPieceSeconds(double seconds) {
    for (proto::NodeRecord& node : *view_.mutable_nodes()) {
      node.mutable_declaration()->set_link_bytes_per_second(kChunkBytes / seconds);
    }
  }

  // Returns the number of copies that `meta` has been told about, once it has heard of node 2's.
  int CountReportedCopies() {
    backend_->reporter().RecordBadCopy(MakeCopyLocation(2, CopyId(2, 2).ToBytes()),
                                       absl::DataLossError("corrupt"));
    while (!reported_nodes_.contains(2)) loop_.Run(Sleep(1ms));
    return static_cast<int>(reported_nodes_.size()) - 1;
  }

  void AnswerNextReadWithNotFound() { fails_next_read_ = true; }

  void StopNode(int node) { view_.mutable_statuses(node)->set_alive(false); }

 private:
  static std::vector<std::string> EncodePayloads() {
    std::vector<std::string> blocks(kDataPieceCount);
    for (size_t index = 0; index < blocks.size(); ++index) {
      blocks[index] = MakeRandomBytes(kChunkBytes, index);
    }
    return EncodeWithIsal(blocks);
  }

  void StartBackend() { backend_ = &cluster_.StartBackend(); }

  void AddPiece(NodeId index) {
    proto::BlockRecord& piece = *stripe_.add_pieces();
    piece.set_block_id(BlockId(1, index).ToBytes());
    piece.set_stripe_id(StripeId(3, 0).ToBytes());
    piece.set_piece_index(index);
    piece.set_length(kChunkBytes);
    proto::BlockCopy& copy = *piece.add_copies();
    copy.set_copy_id(CopyId(2, index).ToBytes());
    copy.set_node_id(index);
    copy.set_state(proto::COPY_LIVE);
  }

  std::string ServeMeta(const proto::MetaRequest& request) {
    proto::ReportBadCopiesRequest report;
    if (request.method() == report.GetDescriptor()->name() &&
        report.ParseFromString(request.body())) {
      for (const auto& copy : report.copies()) reported_nodes_.insert(copy.node_id());
    }
    const bool is_lookup = request.method() == proto::LookupObjectRequest::descriptor()->name();
    return is_lookup ? later_page_.SerializeAsString() : "";
  }

  Task<absl::StatusOr<proto::ReadPieceResponse>> ServePiece(proto::ReadPieceRequest request,
                                                            ServerCall& call) {
    const uint64_t index = CopyId::FromBytes(request.copy_id())->low();
    requested_indexes_.push_back(static_cast<int>(index));
    proto::ReadPieceResponse response;
    if (request.max_wait_us() > 0 && busy_us_.at(index) > request.max_wait_us()) {
      response.set_busy_us(busy_us_[index]);
      co_return response;
    }
    const BlockId block_id = BlockId::FromBytes(request.block_id()).value();
    if (std::exchange(fails_next_read_, false)) {
      co_return absl::NotFoundError("no such file");
    }
    call.response_payload = payloads_[block_id.low()];
    response.set_chunk_checksums(ComputeChunkChecksums(block_id, 0, call.response_payload));
    co_return response;
  }

  const std::vector<std::string> payloads_ = EncodePayloads();
  proto::StripeDetail stripe_;
  proto::LookupObjectResponse later_page_;
  std::vector<int> requested_indexes_;
  std::vector<uint32_t> busy_us_;
  bool fails_next_read_ = false;
  std::set<NodeId> reported_nodes_;
  const uint64_t cache_bytes_;
  FakeCluster cluster_{{.buffer_memory_bytes = kMiB, .cache_memory_bytes = cache_bytes_},
                       std::bind_front(&SliceReaderTest::ServeMeta, this)};
  EventLoop& loop_ = cluster_.loop();
  proto::ClusterView& view_ = cluster_.view();
  Backend* backend_ = nullptr;
};

class CachedSliceReaderTest : public SliceReaderTest {
 protected:
  CachedSliceReaderTest() : SliceReaderTest(/*cache_bytes=*/kMiB) {}
};

TEST_F(CachedSliceReaderTest, ConcurrentReadsOfAReplicatedObjectShareOneRequestAndFillTheCache) {
  EXPECT_EQ(ReadConcurrently(3), 3);
  EXPECT_EQ(ReadConcurrently(100), 1);
  EXPECT_EQ(ReadConcurrently(1), 0);
}

TEST_F(SliceReaderTest, WithoutACacheEveryConcurrentReadReachesANode) {
  EXPECT_EQ(ReadConcurrently(10), 10);
}

TEST_F(SliceReaderTest, ReadsOnlyTheCopyIfItIsCheaperThanTenOtherPieces) {
  EXPECT_THAT(ReadFirstPiece(/*slowdown=*/9), ElementsAre(0));
}

TEST_F(SliceReaderTest, ADecodeAlsoProbesTheCopyOnTheSlowLink) {
  const std::vector<int> indexes = ReadFirstPiece(/*slowdown=*/39);
  EXPECT_THAT(indexes, SizeIs(kDataPieceCount + 1));
  EXPECT_THAT(indexes, Contains(0));
}

TEST_F(SliceReaderTest, ADecodeDoesNotProbeACopyThatCostsOverFourTimesAsMuch) {
  const std::vector<int> indexes = ReadFirstPiece(/*slowdown=*/41);
  EXPECT_THAT(indexes, SizeIs(kDataPieceCount));
  EXPECT_THAT(indexes, Not(Contains(0)));
}

TEST_F(SliceReaderTest, ABusyDiskSendsTheReadToAnotherReplica) {
  EXPECT_THAT(ReadReplicas({50'000, 0, 0}), ElementsAre(0, 1));
}

TEST_F(SliceReaderTest, TheLeastBusyDiskServesTheReadIfAllAreBusy) {
  EXPECT_THAT(ReadReplicas({100'000'000, 10'000'000, 100'000'000}), ElementsAre(0, 1, 2, 1));
}

TEST_F(SliceReaderTest, TheDecodeLimitKeepsAReadOnItsSlowCopy) {
  ExhaustDecodeLimit();
  SetPieceSeconds(0.01);
  EXPECT_THAT(ReadFirstPiece(/*slowdown=*/90), ElementsAre(0));
}

TEST_F(SliceReaderTest, TheDecodeLimitDoesNotApplyWithoutAUsableCopy) {
  ExhaustDecodeLimit();
  SetPieceSeconds(0.01);
  StopNode(0);
  EXPECT_THAT(ReadFirstPiece(/*slowdown=*/1), SizeIs(testing::Ge(kDataPieceCount)));
}

TEST_F(SliceReaderTest, ARepeatedGetReadsItsNodeOnceAndBeforeTheLookupEnds) {
  EXPECT_THAT(ReadKey(/*index=*/0, /*node=*/0), Pair(IsEmpty(), ElementsAre(0)));
  EXPECT_THAT(ReadKey(/*index=*/0, /*node=*/0), Pair(ElementsAre(0), IsEmpty()));
}

TEST_F(SliceReaderTest, TheSpeculativeReadOfAnOverwrittenObjectIsDiscarded) {
  ReadKey(/*index=*/0, /*node=*/0);
  EXPECT_THAT(ReadKey(/*index=*/1, /*node=*/0), Pair(ElementsAre(0), ElementsAre(0)));
  EXPECT_THAT(ReadKey(/*index=*/1, /*node=*/0), Pair(ElementsAre(0), IsEmpty()));
}

TEST_F(SliceReaderTest, ACopyThatOnlyTheHintListsIsNotReportedAsAbsent) {
  ReadKey(/*index=*/0, /*node=*/0);
  AnswerNextReadWithNotFound();
  EXPECT_THAT(ReadKey(/*index=*/0, /*node=*/1), Pair(ElementsAre(0), ElementsAre(1)));
  EXPECT_EQ(CountReportedCopies(), 0);
}

TEST_F(SliceReaderTest, AnAbsentCopyThatTheLookupListsIsReported) {
  AnswerNextReadWithNotFound();
  EXPECT_THAT(ReadReplicas({0, 0, 0}), ElementsAre(0, 1));
  EXPECT_EQ(CountReportedCopies(), 1);
}

TEST_F(SliceReaderTest, TheHintFollowsACopyThatHasMoved) {
  ReadKey(/*index=*/0, /*node=*/0);
  ReadKey(/*index=*/0, /*node=*/1);
  EXPECT_THAT(ReadKey(/*index=*/0, /*node=*/1), Pair(ElementsAre(1), IsEmpty()));
}

TEST_F(SliceReaderTest, ObjectReaderAcceptsPagesAndWholeRecordsOfTheSameData) {
  proto::LookupObjectResponse updated = MakePage(1);
  updated.mutable_object()->set_modified_at_unix_ms(1);
  EXPECT_EQ(ReadPagedObject(MakePage(0), updated), absl::OkStatus());

  // A member of an earlier release returns the whole record.
  proto::LookupObjectResponse whole = MakePage(0);
  whole.MergeFrom(MakePage(1));
  whole.clear_page();
  EXPECT_EQ(ReadPagedObject(MakePage(0), whole), absl::OkStatus());
  EXPECT_EQ(ReadPagedObject(MakePage(1), whole), absl::OkStatus());
}

TEST_F(SliceReaderTest, ObjectReaderRefusesAPageOfOtherData) {
  std::vector<proto::LookupObjectResponse> pages(5, MakePage(1));
  pages[0].mutable_page()->mutable_first_extent()->set_block_id("other");
  pages[1].mutable_page()->mutable_first_extent()->set_offset(1);
  pages[2].mutable_object()->set_etag("other");
  pages[3].mutable_object()->set_size(3 * kChunkBytes);
  pages[4].Clear();
  pages[4].set_outcome(proto::OBJECT_NO_SUCH_KEY);
  for (const proto::LookupObjectResponse& page : pages) {
    EXPECT_TRUE(absl::IsNotFound(ReadPagedObject(MakePage(0), page))) << page.DebugString();
  }
}

}  // namespace
}  // namespace stripeline::gateway
