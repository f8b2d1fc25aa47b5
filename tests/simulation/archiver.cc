#include "tests/simulation/archiver.h"

#include "protocol/archival/lease_timing.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/leader.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {

Archiver::Archiver(World& world, size_t index)
    : Process(world.timeline), world_(world), index_(index) {}

Archiver::~Archiver() = default;

void Archiver::OnCrash() { leader_.reset(); }

Coroutine<> Archiver::RunElection() {
  // Nodes find the leader by its port, which here is its index.
  LeaderElection election(timeline().DrawId().ToBytes(), "archiver",
                          {.port = static_cast<uint16_t>(index_)});
  for (;; co_await Sleep(kLeadershipRenewalInterval)) {
    const TimePoint sent_at = now();
    const Duration clock_error =
        world_.bug == PlantedBug::kTakeOverUnexpiredLease ? kLeadershipDuration / 2 : Duration();
    const auto response =
        co_await world_.meta->Call(*this, election.MakeRequest(sent_at + clock_error), 1s);
    if (!response.ok()) continue;
    election.OnResponse(*response, sent_at, now());
    if (election.state() == LeaderElection::State::kDeposed) break;
    if (election.state() != LeaderElection::State::kLeader) continue;
    if (!leader_) {
      world_.Count("leader_elected");
      world_.invariants->CheckElection(election.epoch());
      leader_ = std::make_unique<Leader>(world_, *this, election.epoch(), election.links_idle_at());
    }
    leader_->leases().ExtendLeadership(election.valid_until(), now());
  }
  timeline().Schedule({}, [this] {
    Crash();
    Restart();
  });
}

std::optional<uint64_t> Archiver::GetLeadingEpoch() const {
  if (!leader_ || !leader_->leases().GetLeadingSince(now())) return std::nullopt;
  return leader_->leases().epoch();
}

Coroutine<absl::StatusOr<proto::RenewLeaseResponse>> Archiver::RenewLease(
    proto::RenewLeaseRequest request) {
  if (!leader_) co_return absl::UnavailableError("not the leader");
  co_return leader_->leases().RenewLease(request, now());
}

}  // namespace stripeline::simulation
