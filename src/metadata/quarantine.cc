#include "metadata/quarantine.h"

namespace stripeline::metadata {

proto::CopyRecord MakeUnownedCopy(NodeId node_id, const std::string& copy_id) {
  proto::CopyRecord copy;
  copy.set_copy_id(copy_id);
  copy.set_node_id(node_id);
  return copy;
}

void AddQuarantineEntry(Transaction& state, const proto::CopyRecord& file, Duration start_delay) {
  if (FindQuarantineEntry(state, file.node_id(), file.copy_id())) return;
  state.Put(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()), file.delete_condition());
  state.Put(MakeKey(Table::kQuarantineQueue, state.now_unix_ms() + ToMilliseconds(start_delay),
                    file.node_id(), file.copy_id()),
            file);
}

std::optional<proto::DeleteCondition> FindQuarantineEntry(const Reader& state, NodeId node_id,
                                                          std::string_view copy_id) {
  return state.Find<proto::DeleteCondition>(MakeKey(Table::kQuarantine, node_id, copy_id));
}

std::vector<proto::CopyRecord> PopQuarantineEntries(Transaction& state, int64_t cutoff_unix_ms,
                                                    size_t max_count) {
  std::vector<proto::CopyRecord> files;
  for (const std::string& key :
       state.ListKeys(MakeKey(Table::kQuarantineQueue),
                      MakeKey(Table::kQuarantineQueue, cutoff_unix_ms), max_count)) {
    const proto::CopyRecord& file = files.emplace_back(state.Get<proto::CopyRecord>(key));
    state.Delete(key);
    state.Delete(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()));
    SetAttemptOutput(state, file, false);
  }
  return files;
}

void SetAttemptOutput(Transaction& state, const proto::CopyRecord& file, bool is_output) {
  std::string key = MakeKey(Table::kAttemptOutput, file.node_id(), file.copy_id());
  if (is_output) {
    state.PutBytes(std::move(key));
  } else if (state.Contains(key)) {
    state.Delete(std::move(key));
  }
}

bool IsAttemptOutput(const Reader& state, NodeId node_id, std::string_view copy_id) {
  return state.Contains(MakeKey(Table::kAttemptOutput, node_id, copy_id));
}

std::vector<proto::CopyRecord> ListAttemptOutputs(const Reader& state, size_t max_count) {
  std::vector<proto::CopyRecord> files;
  const std::string prefix = MakeKey(Table::kAttemptOutput);
  for (const std::string& key : state.ListKeys(prefix, GetPrefixEnd(prefix), max_count)) {
    files.push_back(MakeUnownedCopy(DecodeKeyInteger<NodeId>(std::string_view(key).substr(1)),
                                    GetTrailingId(key)));
  }
  return files;
}

}  // namespace stripeline::metadata
