#include "tests/simulation/planted_bugs.h"

#include <vector>

#include "coding/fingerprint.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"
#include "tests/support/reference_encoder.h"

namespace stripeline::simulation {
namespace {

constexpr int kDataPieces = 10;

void DeleteCopy(World& world, NodeId node, const std::string& copy_id) {
  world.invariants->CheckDeletion(node, copy_id);
  world.nodes[node]->disk().Remove(copy_id);
  world.nodes[node]->disk().SyncFile(copy_id);
}

void ForgeFingerprints(World& world, proto::StripeCommit& stripe) {
  std::vector<std::string> blocks;
  blocks.reserve(kDataPieces);
  for (int index = 0; index < kDataPieces; ++index) {
    blocks.push_back(world.invariants->GetPayload(stripe.pieces(index).block_id(),
                                                  stripe.pieces(index).length()));
  }
  const std::vector<std::string> pieces = EncodeWithIsal(blocks);
  for (int index = kDataPieces; index < stripe.pieces_size(); ++index) {
    stripe.mutable_pieces(index)->set_fingerprint(ComputeFingerprint(pieces[index]));
  }
}

void ApplyToCommit(World& world, proto::StripeCommit& stripe) {
  if (world.bug == PlantedBug::kSkipFingerprintCheck) ForgeFingerprints(world, stripe);
  if (world.bug == PlantedBug::kDeleteParityAfterTimeout) {
    const auto& parity = stripe.pieces(kDataPieces);
    DeleteCopy(world, parity.node_id(), parity.copy_id());
  }
  if (world.bug == PlantedBug::kDeleteSparesBeforeCommit) {
    const auto block =
        world.meta->state().FindBlock(stripe.pieces(0).block_id()).value_or(proto::BlockRecord());
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.copy_id() != stripe.pieces(0).copy_id())
        DeleteCopy(world, copy.node_id(), copy.copy_id());
    }
  }
}

}  // namespace

void ApplyPlantedBug(World& world, proto::MetaRequest& request) {
  if (world.bug == PlantedBug::kRetryAsNewRequest)
    request.set_request_id(RawId::Generate().ToBytes());
  if (world.bug == PlantedBug::kNeverPurgeCopies &&
      request.method() == proto::PurgeCopiesRequest::descriptor()->name()) {
    request.clear_body();
  }
  if (request.method() == proto::CommitStripesRequest::descriptor()->name()) {
    auto commit = metadata::ParseRecord<proto::CommitStripesRequest>(request.body());
    for (proto::StripeCommit& stripe : *commit.mutable_stripes()) ApplyToCommit(world, stripe);
    request.set_body(commit.SerializeAsString());
  }
}

}  // namespace stripeline::simulation
