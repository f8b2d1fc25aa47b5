#pragma once

#include <memory>
#include <vector>

#include "metalog/environment.h"

namespace stripeline::metalog {

// Verifies, once, the state of a database that a release up to 0.2.0 has written. Such a release
// may have recovered past a gap and then trimmed the log that shows it.
//
// While any replica is unverified, each computes a digest of its state after the first entry of a
// generation, in the background. A replica that agrees with three voters, itself included, is
// verified. One that differs from three stops.
class StateComparison {
 public:
  StateComparison(Environment& environment, const TlsContext& tls, RpcServer& server);

  // Never returns.
  Task<void> Run();

 private:
  // Returns DataLoss if the state is damaged. It and ComputeDigest return Aborted once a later
  // generation has started.
  Task<absl::Status> CompareState(std::shared_ptr<Database> database, PositionedSnapshot start);
  Task<absl::StatusOr<uint32_t>> ComputeDigest(ReadSnapshot snapshot);
  // Returns the answers of all replicas, including this one.
  Task<std::vector<pb::StateDigest>> CollectDigests();
  absl::Status CheckGenerationIsCurrent() const;

  Environment& environment_;
  RpcClient client_;
  pb::StateDigest digest_;
};

}  // namespace stripeline::metalog
