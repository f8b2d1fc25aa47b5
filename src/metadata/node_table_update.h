#pragma once

#include <utility>

#include "proto/meta.pb.h"

namespace stripeline {

// Collects consecutive pages of a node table. Their entries form a consistent state only once they
// reach the table's head, so a reader applies them together.
class NodeTableUpdate {
 public:
  explicit NodeTableUpdate(proto::NodeTablePosition position) : position_(std::move(position)) {}

  // From which to request the next page.
  const proto::NodeTablePosition& position() const { return position_; }
  uint64_t head_version() const { return pages_.head_version(); }

  // A page of another table starts from that table's first entry.
  void AddPage(proto::NodeTablePage page) {
    if (page.table_id() != position_.table_id()) pages_.Clear();
    position_.set_table_id(page.table_id());
    position_.set_version(page.last_version());
    pages_.set_table_id(page.table_id());
    pages_.set_last_version(page.last_version());
    pages_.set_head_version(page.head_version());
    for (auto& entry : *page.mutable_entries()) *pages_.add_entries() = std::move(entry);
  }

  bool IsComplete() const { return pages_.last_version() == pages_.head_version(); }

  // Returns all pages as one. Of two entries with one key, the later one holds.
  proto::NodeTablePage TakePages() && { return std::move(pages_); }

 private:
  proto::NodeTablePosition position_;
  proto::NodeTablePage pages_;
};

}  // namespace stripeline
