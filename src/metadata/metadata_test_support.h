#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <span>
#include <string>
#include <vector>

#include "metadata/state_machine.h"

namespace stripeline::metadata {

// A state machine on a memory store, with 24 reconciled nodes in six racks (node n is in rack
// n / 4), the bucket "media" and an archiver lease. It checks the store's consistency after every
// transaction.
class MetadataTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 24;
  static constexpr NodeId kNodesPerRack = 4;
  static constexpr uint64_t kEpoch = 1;
  static constexpr const char* kBucket = "media";

  MetadataTest();

  template <typename Request>
  proto::MetaRequest Wrap(const Request& request) {
    proto::MetaRequest envelope;
    envelope.set_method(Request::descriptor()->name());
    envelope.set_body(request.SerializeAsString());
    envelope.set_request_id(MakeId());
    envelope.set_issued_at_unix_ms(environment_.now_unix_ms);
    return envelope;
  }

  absl::StatusOr<std::string> Run(const proto::MetaRequest& request);

  template <typename Request>
  absl::StatusOr<MetaResponseOf<Request>> Try(const Request& request) {
    ASSIGN_OR_RETURN(const std::string body, Run(Wrap(request)));
    return ParseRecord<MetaResponseOf<Request>>(body);
  }

  // As Try, but an error fails the test.
  template <typename Request>
  MetaResponseOf<Request> Call(const Request& request) {
    auto response = Try(request);
    EXPECT_TRUE(response.ok()) << response.status();
    return response.value_or(MetaResponseOf<Request>());
  }

  std::string MakeId() { return RawId{.high = 1, .low = ++last_id_}.ToBytes(); }
  Reader state() const { return Reader(store_); }
  proto::SpaceCounters GetSpace() const;
  void AdvanceTime(Duration duration) { environment_.now_unix_ms += ToMilliseconds(duration); }
  void CollectAllGarbage();
  void PurgeAllTombstones();
  // Returns whether a node that never had a gap deletes a file of one byte for `tombstone`. No node
  // deletes more.
  static bool MayBeCarriedOut(const proto::CopyRecord& tombstone);
  // Reports the files of all other tombstones as kept.
  void ReportKeptFiles();

  static proto::RegisterNodeRequest MakeRegistration(NodeId node);
  // Starts a new incarnation, which has not reconciled.
  void RestartNode(NodeId node) { Call(MakeRegistration(node)); }
  proto::ReconcileNodeRequest MakeReconcile(NodeId node) const;
  void ReportBadCopy(NodeId node, const std::string& copy_id);

  // Opens a write of one block for each of `payloads` and returns its commit. Block i is on the
  // nodes first_node + i, + 4 and + 8.
  proto::CommitWriteRequest OpenObject(const std::string& key,
                                       const std::vector<std::string>& payloads,
                                       NodeId first_node = 0);
  // Writes a one-block object and returns its block.
  proto::BlockRecord PutObject(const std::string& key, const std::string& payload = "payload",
                               NodeId first_node = 0);
  void DeleteObject(const std::string& key);
  proto::LookupObjectResponse LookUp(const std::string& key);

  proto::VerifiedCopy MakeReport(const proto::BlockRecord& block, NodeId node,
                                 const std::string& copy_id) const;
  void OpenAttempt(const std::string& attempt_id, std::span<const proto::VerifiedCopy> copies);
  // Writes the objects "0" to "9", of unequal lengths, opens an attempt and returns a valid commit.
  // It keeps block i on node i and puts the parities on the nodes 10, 12, 16 and 20.
  proto::CommitStripesRequest PrepareStripe(const std::vector<NodeId>& parity_nodes = {10, 12, 16,
                                                                                       20});
  // Commits such a stripe and returns its ID.
  std::string CommitStripe(bool reclaim_spares = true);
  proto::BlockRecord GetPiece(const std::string& stripe_id, int piece_index) const;

  MemoryKeyValueStore store_;
  Environment environment_;
  std::set<NodeId> dead_nodes_;

 private:
  uint64_t last_id_ = 0;
};

}  // namespace stripeline::metadata
