#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "metadata/reader.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Checks the promises after every event that could break one. It sees every disk and knows every
// block's true bytes, and it computes parity with a plain ISA-L call.
class Invariants {
 public:
  explicit Invariants(World& world) : world_(world) {}

  // `payload` is a prefix of the block's true bytes.
  void RecordPayload(const std::string& block_id, const std::string& payload);
  std::string GetPayload(const std::string& block_id, uint64_t length) const {
    return payloads_.at(block_id).substr(0, length);
  }

  // A change sets `key` to the object with `etag`, or deletes it if that is empty. One that is
  // never acknowledged may take effect at any later time, once.
  void BeginChange(const std::string& key, const std::string& etag);
  void AcknowledgeChange(const std::string& key, const std::string& etag);

  // A lookup that began at GetChangeCount(key) == `change_count` has returned `etag`.
  size_t GetChangeCount(const std::string& key) { return etag_histories_[key].size(); }
  void CheckLookup(const std::string& key, size_t change_count, const std::string& etag);

  // An injected fault has destroyed a file. If `is_detectable`, the node's next reconcile finds it.
  void RecordDestroyedCopy(NodeId node, const std::string& copy_id, bool is_detectable);

  // `after` holds a transaction's writes on top of `before`.
  void CheckTransaction(GroupId group, const metadata::Reader& before,
                        const BufferedTransaction& after);
  void CheckDeletion(NodeId node, const std::string& copy_id);

  // Returns what keeps the cluster from being fully repaired, archived and cleaned up, or nothing.
  std::string FindUnfinishedWork(bool is_last_check) const;

 private:
  std::string FindUnfinishedGroupWork(const metadata::Reader& state, bool is_remainder_excused,
                                      size_t& copy_count) const;
  bool MayHaveLostChanges(const std::string& key) const;
  void CheckObject(const metadata::Reader& before, const metadata::Reader& after,
                   const std::string& key);
  void CheckBlock(const metadata::Reader& after, const std::optional<proto::BlockRecord>& old_block,
                  const proto::BlockRecord& block);
  void CheckNewCopy(const metadata::Reader& after, const proto::BlockRecord& block,
                    const proto::BlockCopy& copy);
  void CheckStripe(const metadata::Reader& after, const std::string& stripe_id, bool is_new);
  void CheckTombstone(const metadata::Reader& after, const proto::CopyRecord& copy);
  void RecordParities(const metadata::Reader& after, const proto::StripeRecord& stripe);
  bool IsIntact(const proto::BlockRecord& block, const proto::BlockCopy& copy) const;

  World& world_;
  std::map<std::string, std::string> payloads_;  // By block ID.
  // By key: the changes that have begun and have not taken effect.
  std::map<std::string, std::multiset<std::string>> pending_changes_;
  // By key: its etag after each change.
  std::map<std::string, std::vector<std::string>> etag_histories_;
  // By key: whether it has been absent at some time since its latest change began.
  std::map<std::string, bool> was_absent_;
  // By copy ID: the last incarnation that may be unaware of the loss.
  std::map<std::string, uint64_t> destroyed_copies_;
};

}  // namespace stripeline::simulation
