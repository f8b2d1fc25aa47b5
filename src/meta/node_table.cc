#include "meta/node_table.h"

namespace stripeline {

proto::NodeTablePosition NodeTable::GetPosition() const {
  const std::scoped_lock lock(mutex_);
  proto::NodeTablePosition position;
  position.set_table_id(table_id_);
  position.set_version(head_version_);
  return position;
}

void NodeTable::ApplyUpdate(proto::NodeTablePage update) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(table_id_, update.table_id()) != update.table_id()) {
    entries_.clear();
    versions_.clear();
  }
  head_version_ = update.head_version();
  for (proto::NodeTableEntry& entry : *update.mutable_entries()) {
    const uint64_t version = entry.version();
    entries_.erase(std::exchange(versions_[{entry.kind(), entry.node_id()}], version));
    entries_.emplace_hint(entries_.end(), version, std::move(entry));
  }
}

proto::NodeTablePage NodeTable::ReadPage(const proto::NodeTablePosition& position,
                                         size_t max_bytes) const {
  const std::scoped_lock lock(mutex_);
  proto::NodeTablePage page;
  page.set_table_id(table_id_);
  page.set_head_version(head_version_);
  page.set_last_version(head_version_);
  const uint64_t known_version = position.table_id() == table_id_ ? position.version() : 0;
  size_t page_bytes = 0;
  for (auto next = entries_.upper_bound(known_version); next != entries_.end(); ++next) {
    const proto::NodeTableEntry& entry = next->second;
    if (entry.topology_version() != 0 && entry.topology_version() == position.topology_version()) {
      continue;
    }
    page_bytes += (*page.add_entries() = entry).ByteSizeLong();
    if (page_bytes >= max_bytes) {
      page.set_last_version(entry.version());
      break;
    }
  }
  return page;
}

}  // namespace stripeline
