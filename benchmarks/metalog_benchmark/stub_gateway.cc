#include "benchmarks/metalog_benchmark/stub_gateway.h"

#include <utility>

#include "base/ids.h"
#include "benchmarks/metalog_benchmark/records.h"
#include "coding/fingerprint.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

constexpr uint64_t kBlockBytes = 64 * kMiB;

}  // namespace

Task<absl::Status> StubGateway::GetObject(const proto::ObjectRecord& expected) {
  proto::LookupObjectRequest request;
  request.set_bucket(kBenchmarkBucket);
  request.set_key(expected.key());
  request.set_max_block_count(1);
  request.set_allows_partial(true);
  CO_ASSIGN_OR_RETURN(const auto found, co_await lookups_.LookUp(meta_, std::move(request)));
  const proto::ObjectRecord& object = found.object();
  if (object.key() == expected.key() && object.size() == expected.size() &&
      object.etag() == expected.etag() && found.blocks_size() == 1 &&
      found.blocks(0).block_id() == object.extents(0).block_id()) {
    co_return absl::OkStatus();
  }
  co_return absl::DataLossError("GetObject: wrong answer: key=" + expected.key());
}

Task<absl::Status> StubGateway::PutObject(const proto::ObjectRecord& object) {
  while (true) {
    CO_ASSIGN_OR_RETURN(proto::CommitAppendsRequest request, co_await AppendObject(object));
    absl::StatusOr<proto::CommitAppendsResponse> response;
    Event is_finished;
    committer_.Submit(std::move(request), [&](absl::StatusOr<proto::CommitAppendsResponse> own) {
      response = std::move(own);
      is_finished.Set();
    });
    co_await is_finished.Wait();
    CO_RETURN_IF_ERROR(response.status());
    if (block_ && std::ranges::count(response->refused_block_ids(), block_->block_id()) > 0) {
      block_.reset();
    }
    const auto& result = response->results(0);
    if (!result.has_change() && result.error_code() == 0) continue;
    if (result.has_change() && result.change().outcome() == proto::OBJECT_OK) break;
    co_return absl::InternalError("PutObject: " + result.ShortDebugString());
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::WrittenBlock>> StubGateway::OpenBlock() {
  const BlockId block_id = BlockId::Generate();
  proto::WrittenBlock block;
  block.set_block_id(block_id.ToBytes());
  block.set_fingerprint(std::string(kFingerprintBytes, '\0'));
  proto::OpenWriteRequest request;
  request.set_write_id(block.block_id());
  for (int index = 0; index < kLiveReplicaCount; ++index) {
    const proto::NodeRecord& node = nodes_[(block_id.low() + index) % nodes_.size()];
    proto::SyncedCopy& copy = *block.add_copies();
    copy.set_copy_id(CopyId::Generate().ToBytes());
    copy.set_node_id(node.node_id());
    copy.set_incarnation(node.incarnation());
    proto::CopyLocation& location = *request.add_copies();
    location.set_copy_id(copy.copy_id());
    location.set_node_id(copy.node_id());
  }
  CO_RETURN_IF_ERROR((co_await meta_.Call(std::move(request))).status());
  co_return block;
}

Task<absl::StatusOr<proto::CommitAppendsRequest>> StubGateway::AppendObject(
    const proto::ObjectRecord& object) {
  const Semaphore::Permit lock = co_await block_mutex_.Acquire();
  if (!block_) {
    CO_ASSIGN_OR_RETURN(block_, co_await OpenBlock());
  }
  proto::CommitAppendsRequest request;
  proto::BlockAppend& append = *request.add_appends();
  append.set_bucket(kBenchmarkBucket);
  append.set_previous_length(block_->length());
  proto::CommitWriteRequest& write = *request.add_writes();
  write.set_bucket(kBenchmarkBucket);
  write.set_key(object.key());
  write.set_etag(object.etag());
  write.set_signer_access_key("benchmark");
  *write.mutable_attributes() = object.attributes();
  proto::Extent& frame = *write.add_frames() = object.extents(0);
  frame.set_block_id(block_->block_id());
  frame.set_offset(block_->length() + frame.header_length());
  block_->set_length(frame.offset() + frame.length());
  *append.mutable_block() = *block_;
  if (block_->length() >= kBlockBytes) {
    request.add_sealed_block_ids(block_->block_id());
    block_.reset();
  }
  co_return request;
}

}  // namespace stripeline
