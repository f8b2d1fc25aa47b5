#include <gtest/gtest.h>

#include "leases/leader_election.h"
#include "leases/lease_issuer.h"
#include "leases/lease_timing.h"

namespace stripeline {
namespace {

using State = LeaderElection::State;

constexpr TimePoint kStart = TimePoint() + 1h;
constexpr TimePoint kLeadershipEnd = kStart + 1h;
constexpr uint64_t kEpoch = 7;
constexpr NodeId kNode = 3;

proto::AcquireLeaseResponse MakeAnswer(bool is_acquired, uint64_t epoch, uint64_t revision) {
  proto::AcquireLeaseResponse response;
  response.set_acquired(is_acquired);
  response.mutable_lease()->set_epoch(epoch);
  response.mutable_lease()->set_revision(revision);
  response.mutable_lease()->set_duration_ms(ToMilliseconds(kLeadershipDuration));
  return response;
}

LeaderElection MakeElection() { return {"holder", "archiver0", {.host = "host", .port = 1}}; }

TEST(LeaderElectionTest, StandbyClaimsOnlyARevisionThatWasUnchangedForAWholeLease) {
  LeaderElection election = MakeElection();
  election.OnResponse(MakeAnswer(false, 1, 10), kStart - 1s, kStart);
  election.OnResponse(MakeAnswer(false, 1, 11), kStart + 1s, kStart + 2s);
  election.OnResponse(MakeAnswer(false, 1, 11), kStart + 3s, kStart + 3s);
  EXPECT_EQ(election.MakeRequest(kStart + 2s + kLeadershipDuration).expired_revision(), 0);
  EXPECT_EQ(election.MakeRequest(kStart + 3s + kLeadershipDuration).expired_revision(), 11);
}

TEST(LeaderElectionTest, LeadershipCountsFromTheRequestAndWaitsForEarlierFlows) {
  LeaderElection election = MakeElection();
  election.OnResponse(MakeAnswer(true, 2, 12), kStart, kStart + 1s);
  EXPECT_EQ(election.state(), State::kLeader);
  EXPECT_EQ(election.valid_until(), kStart + kLeadershipDuration);
  EXPECT_EQ(election.links_idle_at(), kStart + 1s + kMaxRetransmissionTime);
}

TEST(LeaderElectionTest, AnEarlyTakeoverWaitsForTheRestOfThePreviousLease) {
  LeaderElection election = MakeElection();
  election.OnResponse(MakeAnswer(false, 1, 10), kStart, kStart);
  EXPECT_FALSE(election.IsRenewalOverdue(kStart + 100ms));
  EXPECT_TRUE(election.IsRenewalOverdue(kStart + 1s));
  EXPECT_EQ(election.MakeRequest(kStart + 1s, /*has_leader_exited=*/true).expired_revision(), 10);
  election.OnResponse(MakeAnswer(true, 2, 11), kStart + 1s, kStart + 1s);
  EXPECT_GE(election.links_idle_at(), kStart + kLeadershipDuration + kMaxRetransmissionTime);
}

TEST(LeaderElectionTest, LeaderIsDeposedForGoodByAnotherEpoch) {
  for (const bool is_acquired : {false, true}) {
    LeaderElection election = MakeElection();
    election.OnResponse(MakeAnswer(true, 1, 1), kStart, kStart);
    election.OnResponse(MakeAnswer(is_acquired, 3, 9), kStart + 9s, kStart + 9s);
    election.OnResponse(MakeAnswer(true, 1, 10), kStart + 10s, kStart + 10s);
    EXPECT_EQ(election.state(), State::kDeposed);
    EXPECT_EQ(election.valid_until(), kStart + kLeadershipDuration);
  }
}

TEST(LeaderElectionTest, StandbyTakesOverAfterTheMetadataIsRestoredToAnOlderRevision) {
  LeaderElection election = MakeElection();
  election.OnResponse(MakeAnswer(false, 5, 900), kStart, kStart);
  election.OnResponse(MakeAnswer(false, 2, 40), kStart + 1s, kStart + 1s);
  EXPECT_EQ(election.MakeRequest(kStart + 2s + kLeadershipDuration).expired_revision(), 40);
}

class LeaseIssuerTest : public testing::Test {
 protected:
  // Sends a heartbeat that presents the lease of the last reply.
  absl::StatusOr<proto::RenewLeaseResponse> Renew(TimePoint now, uint64_t incarnation = 1,
                                                  TimePoint leadership_end = kLeadershipEnd) {
    request_.set_node_id(kNode);
    request_.set_incarnation(incarnation);
    auto response = issuer_.RenewLease(request_, now, leadership_end);
    if (response.ok()) {
      request_.set_epoch(response->epoch());
      request_.set_session(response->session());
    }
    return response;
  }

  uint64_t EstablishSession(TimePoint now) {
    const uint64_t session = Renew(now)->session();
    EXPECT_EQ(issuer_.FindSession(kNode, now), std::nullopt);
    EXPECT_EQ(Renew(now)->session(), session);
    return session;
  }

  LeaseIssuer issuer_{kEpoch};
  proto::RenewLeaseRequest request_;
};

TEST_F(LeaseIssuerTest, SessionIsUsableFromItsEchoUntilALongLapse) {
  const uint64_t session = EstablishSession(kStart);
  EXPECT_EQ(issuer_.FindSession(kNode, kStart),
            (NodeSession{.session = session, .incarnation = 1}));
  EXPECT_EQ(issuer_.FindSession(kNode, kStart + kMaxStallDuration), std::nullopt);
  EXPECT_NE(Renew(kStart + kMaxStallDuration)->session(), session);
}

TEST_F(LeaseIssuerTest, AStalledNodeKeepsItsSessionUnlessItIsAbandoned) {
  const uint64_t session = EstablishSession(kStart);
  EXPECT_FALSE(issuer_.IsStalled(kNode, kStart + kNodeLeaseRenewalInterval));
  EXPECT_TRUE(issuer_.IsStalled(kNode, kStart + kStallDetectionTime));
  EXPECT_TRUE(issuer_.FindSession(kNode, kStart + 5s).has_value());
  EXPECT_EQ(Renew(kStart + 5s)->session(), session);
  EXPECT_FALSE(issuer_.IsStalled(kNode, kStart + 5s));
  EXPECT_GE(issuer_.AbandonSession(kNode, session), kStart + 7s + kMaxRetransmissionTime);
  EXPECT_NE(Renew(kStart + 10s)->session(), session);
}

TEST_F(LeaseIssuerTest, LeaseNeverOutlivesTheLeadership) {
  EXPECT_EQ(Renew(kStart, 1, kStart + 300ms)->duration_ms(), 300);
  EXPECT_TRUE(absl::IsUnavailable(Renew(kStart + 300ms, 1, kStart + 300ms).status()));
}

TEST_F(LeaseIssuerTest, AbandonedSessionIsNotRenewedAndDrainsAfterItsLastRenewal) {
  const uint64_t session = EstablishSession(kStart);
  const TimePoint idle_at = issuer_.AbandonSession(kNode, session);
  EXPECT_GE(idle_at, kStart + kNodeLeaseDuration + kMaxRetransmissionTime);
  EXPECT_EQ(issuer_.FindSession(kNode, kStart), std::nullopt);

  EXPECT_NE(EstablishSession(kStart + 1s), session);
  EXPECT_EQ(issuer_.AbandonSession(kNode, session), idle_at);
  EXPECT_TRUE(issuer_.FindSession(kNode, kStart + 1s).has_value());
}

TEST_F(LeaseIssuerTest, RestartEndsTheSessionAndTheOldIncarnationIsRefused) {
  const uint64_t session = EstablishSession(kStart);
  EXPECT_NE(Renew(kStart, 2)->session(), session);
  EXPECT_TRUE(absl::IsFailedPrecondition(Renew(kStart, 1).status()));
}

// Renews the lease that `request` presents, stores the new one in it and returns its duration.
uint32_t RenewAndEcho(LeaseIssuer& issuer, proto::RenewLeaseRequest& request, TimePoint now) {
  const auto response = issuer.RenewLease(request, now, kLeadershipEnd).value();
  request.set_epoch(response.epoch());
  request.set_session(response.session());
  return response.duration_ms();
}

TEST(LeaseLimitTest, ALimitEndsEarlierSessionsAndLeavesLaterOnes) {
  LeaseIssuer issuer(kEpoch);
  proto::RenewLeaseRequest request;
  RenewAndEcho(issuer, request, kStart);
  const uint64_t session = request.session();
  const LeaseLimitHandle limit = issuer.LimitAllLeases(kStart);

  EXPECT_EQ(RenewAndEcho(issuer, request, kStart + 1500ms), 500);
  EXPECT_EQ(request.session(), session);
  RenewAndEcho(issuer, request, kStart + 2s);
  EXPECT_EQ(RenewAndEcho(issuer, request, kStart + 3s), 2000);
  EXPECT_EQ(request.session(), session + 1);
}

TEST(LeaseLimitTest, ANodesLimitAppliesOnlyToItAndOnlyWhileItsHandleExists) {
  LeaseIssuer issuer(kEpoch);
  proto::RenewLeaseRequest limited;
  limited.set_node_id(kNode);
  proto::RenewLeaseRequest other;
  RenewAndEcho(issuer, limited, kStart);
  RenewAndEcho(issuer, other, kStart);
  LeaseLimitHandle limit = issuer.LimitLease(kNode, *issuer.LimitAllLeases(kStart));

  EXPECT_EQ(RenewAndEcho(issuer, other, kStart + 1s), 2000);
  EXPECT_EQ(RenewAndEcho(issuer, limited, kStart + 1s), 1000);
  limit.reset();
  EXPECT_EQ(RenewAndEcho(issuer, limited, kStart + 1500ms), 2000);
  EXPECT_EQ(limited.session(), 1);
}

}  // namespace
}  // namespace stripeline
