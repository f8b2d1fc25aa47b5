#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "topology/topology.h"

namespace stripeline {

// A set of links with constant-time insertion, iterated in insertion order.
class LinkSet {
 public:
  void Resize(size_t link_id_limit) { is_member_.resize(link_id_limit); }

  void Insert(LinkId link) {
    if (is_member_[link] != 0) return;
    is_member_[link] = 1;
    members_.push_back(link);
  }

  // Removes the links for which `predicate(link)` holds.
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    std::erase_if(members_, [&](LinkId link) {
      const bool is_removed = predicate(link);
      is_member_[link] = is_removed ? 0 : 1;
      return is_removed;
    });
  }

  void Clear() {
    RemoveIf([](LinkId) { return true; });
  }

  const std::vector<LinkId>& members() const { return members_; }

 private:
  std::vector<uint8_t> is_member_;
  std::vector<LinkId> members_;
};

}  // namespace stripeline
