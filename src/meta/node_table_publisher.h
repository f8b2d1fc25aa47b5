#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "meta/node_health.h"
#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Turns the writer's state into updates of a NodeTable: it compares the state with what it has
// published, and serializes each difference once. Thread-compatible.
class NodeTablePublisher {
 public:
  // `table_id` is random and not 0.
  NodeTablePublisher(proto::ViewPrecision precision, uint64_t table_id, std::string writer_name)
      : precision_(precision), table_id_(table_id), writer_name_(std::move(writer_name)) {}

  // Returns the changes since the last call. `store` continues the history of that call.
  proto::NodeTablePage PublishChanges(const KeyValueReader& store, const NodeHealthTable& health,
                                      int64_t now_unix_ms);

 private:
  struct PublishedNode {
    proto::NodeRecord record;
    std::string record_bytes;
    std::optional<proto::NodeStatus> liveness;
    std::shared_ptr<const proto::NodeLoad> load;
    std::string load_bytes;
    std::shared_ptr<const proto::NodeLoad> examined_load;  // The latest one that was compared.
  };

  proto::NodeTableEntry& AddEntry(proto::NodeTableEntry::Kind kind, NodeId node_id,
                                  std::string value);
  void PublishHeader(proto::ClusterView header);
  void PublishRecords(proto::ClusterView records);
  void PublishLiveness(NodeId node_id, const NodeHealthTable& health, int64_t now_unix_ms);
  void PublishLoad(NodeId node_id, std::shared_ptr<const proto::NodeLoad> load);

  bool IsExact() const { return precision_ == proto::VIEW_EXACT; }

  proto::ViewPrecision precision_;
  uint64_t table_id_;
  std::string writer_name_;
  uint64_t version_ = 0;
  std::optional<proto::ClusterView> header_;
  std::string rack_bytes_;
  std::vector<PublishedNode> nodes_;
  proto::NodeTablePage update_;  // Of the current call.
};

}  // namespace stripeline
