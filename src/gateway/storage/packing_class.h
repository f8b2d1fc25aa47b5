#pragma once

#include <cstdint>
#include <optional>

namespace stripeline::gateway {

// Packed blocks hold only objects of one class, so that they are due for archival together.
struct PackingClass {
  bool is_infrequent_access = false;
  // Equal for objects that their buckets' rules archive at the same age. An object without it
  // shares no block with other buckets. See journal/shared-blocks.md.
  std::optional<int64_t> transition_id;
  // In its place while buckets do not share: it keeps the prefixes of one bucket apart.
  std::optional<int64_t> unshared_transition_id;

  auto operator<=>(const PackingClass&) const = default;
};

}  // namespace stripeline::gateway
