#include "tests/simulation/planted_bugs.h"

#include <vector>

#include "coding/fingerprint.h"
#include "leases/lease_timing.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"
#include "tests/support/metadata_checker.h"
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
    const auto block = world.GetIdOwner(stripe.stripe_id())
                           .state()
                           .FindBlock(stripe.pieces(0).block_id())
                           .value_or(proto::BlockRecord());
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.copy_id() != stripe.pieces(0).copy_id())
        DeleteCopy(world, copy.node_id(), copy.copy_id());
    }
  }
}

template <typename Request>
bool HasMethod(const proto::MetaRequest& request) {
  return request.method() == Request::descriptor()->name();
}

// Applies `edit` to the body of `request` if that is a `Request`.
template <typename Request, typename Function>
void EditBody(proto::MetaRequest& request, Function edit) {
  if (!HasMethod<Request>(request)) return;
  auto body = metadata::ParseRecord<Request>(request.body());
  edit(body);
  request.set_body(body.SerializeAsString());
}

// As EditBody, for the response to `request`.
template <typename Request, typename Function>
void EditResponse(const proto::MetaRequest& request, proto::MetaResponse& response, Function edit) {
  if (!HasMethod<Request>(request)) return;
  auto body = metadata::ParseRecord<MetaResponseOf<Request>>(response.body());
  edit(body);
  response.set_body(body.SerializeAsString());
}

void ApplyMoveBug(World& world, proto::MetaRequest& request) {
  if (world.bug == PlantedBug::kDropLastBatch) {
    EditBody<proto::ImportNamesRequest>(request, [](auto& body) {
      if (!body.generations().empty()) body.clear_records();
    });
  }
  if (world.bug == PlantedBug::kApplyBatchOutOfOrder) {
    EditBody<proto::ImportNamesRequest>(request, [&](auto& body) {
      const proto::SlotState slots =
          metadata::LoadSlotState(world.metas[request.group_id()]->state());
      for (const proto::IncomingMove& move : slots.incoming_moves()) {
        if (move.move_id() == body.move_id())
          body.set_previous_batch_id(move.progress().batch_id());
      }
    });
  }
  if (world.bug == PlantedBug::kDropForeignReleases) {
    EditBody<proto::ApplyReleasesRequest>(request, [](auto& body) { body.Clear(); });
  }
}

void ApplyMoveBug(World& world, const proto::MetaRequest& request, proto::MetaResponse& response) {
  if (world.bug == PlantedBug::kTakeBackCompleteMove) {
    EditResponse<proto::ImportNamesRequest>(request, response, [](auto& body) {
      if (body.state() == proto::ImportNamesResponse::COMPLETE) {
        body.set_state(proto::ImportNamesResponse::CANCELLED);
      }
    });
  }
  if (world.bug == PlantedBug::kIgnoreSlotCoverage) {
    EditResponse<proto::ListObjectsRequest>(request, response, [&](auto& body) {
      const auto is_first = [&](SlotIndex slot) {
        return slot % world.group_count == request.group_id();
      };
      body.set_owned_slots(SlotSet::Select(is_first).Encode());
    });
  }
  if (world.bug == PlantedBug::kReleaseMovedExtents &&
      HasMethod<proto::ImportNamesRequest>(request) &&
      metadata::ParseRecord<proto::ImportNamesResponse>(response.body()).state() ==
          proto::ImportNamesResponse::COMPLETE) {
    for (const auto& extent :
         metadata::ListNamedExtents(world.metas[request.group_id()]->state())) {
      proto::ApplyReleasesRequest release;
      release.add_records()->add_block_ids(extent.block_id());
      if (GetOwnerGroup(extent.block_id()) == request.group_id()) continue;
      world.GetIdOwner(extent.block_id()).RunRequest(release).IgnoreError();
    }
  }
}

}  // namespace

void ApplyPlantedBug(World& world, proto::MetaRequest& request) {
  ApplyMoveBug(world, request);
  if (world.bug == PlantedBug::kRetryAsNewRequest)
    request.set_request_id(RawId::Generate().ToBytes());
  if (world.bug == PlantedBug::kNeverPurgeCopies)
    EditBody<proto::PurgeCopiesRequest>(request, [](auto& body) { body.Clear(); });
  if (world.bug == PlantedBug::kNeverAbortAttempts) {
    EditBody<proto::AbortAttemptsRequest>(request, [](auto& body) {
      for (std::string& attempt_id : *body.mutable_attempt_ids())
        attempt_id = RawId::Generate().ToBytes();
    });
  }
  if (world.bug == PlantedBug::kRemoveIntentWithoutAbort) {
    EditBody<proto::AbortWriteRequest>(request, [](auto& body) {
      body.set_write_id(WriteId::Generate(GetOwnerGroup(body.write_id())).ToBytes());
    });
  }
  if (world.bug == PlantedBug::kListRootOnly && request.group_id() != kRootGroup) {
    EditBody<proto::ListObjectsRequest>(request, [](auto& body) { body.set_max_keys(0); });
  }
  if (world.bug == PlantedBug::kTakeOverUnexpiredLease &&
      world.lease_invariants->GetLeadershipAge() > kLeadershipDuration / 2) {
    EditBody<proto::AcquireLeaseRequest>(request, [&](auto& body) {
      body.set_expired_revision(
          world.root().state().Get<proto::LeaseRecord>(metadata::kLeaseKey).revision());
    });
  }
  EditBody<proto::CommitStripesRequest>(request, [&](auto& body) {
    for (proto::StripeCommit& stripe : *body.mutable_stripes()) ApplyToCommit(world, stripe);
  });
}

void ApplyPlantedBug(World& world, const proto::MetaRequest& request,
                     proto::MetaResponse& response) {
  ApplyMoveBug(world, request, response);
  if (world.bug == PlantedBug::kSkipEmptinessCheck &&
      HasMethod<proto::CheckBucketEmptyRequest>(request)) {
    response.clear_body();
  }
  if (world.bug != PlantedBug::kLeadAfterDeposition ||
      !HasMethod<proto::AcquireLeaseRequest>(request)) {
    return;
  }
  static std::map<std::string, std::string> accepted_responses;  // By holder ID.
  const auto holder_id =
      metadata::ParseRecord<proto::AcquireLeaseRequest>(request.body()).holder_id();
  if (metadata::ParseRecord<proto::AcquireLeaseResponse>(response.body()).acquired())
    accepted_responses[holder_id] = response.body();
  if (accepted_responses.contains(holder_id)) response.set_body(accepted_responses[holder_id]);
}

}  // namespace stripeline::simulation
