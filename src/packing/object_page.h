#pragma once

// Properties of a whole object, from a lookup that returned either its record or one page of it.

#include <cstdint>

#include "proto/meta.pb.h"

namespace stripeline {

// Returns an empty extent if the object has none.
inline const proto::Extent& GetFirstExtent(const proto::ObjectRecord& object) {
  return object.extents().empty() ? proto::Extent::default_instance() : object.extents(0);
}

inline const proto::Extent& GetFirstExtent(const proto::LookupObjectResponse& lookup) {
  return lookup.has_page() ? lookup.page().first_extent() : GetFirstExtent(lookup.object());
}

inline uint32_t GetPartCount(const proto::LookupObjectResponse& lookup) {
  return lookup.has_page() ? lookup.page().part_count() : lookup.object().parts_size();
}

// Returns whether two lookups of one key found the same extents, whatever the attributes. No two
// writes share an extent, so the first identifies the write or upload. The etag and size differ if
// that upload was completed again, with other parts, after a restore of the metadata.
inline bool HasSameData(const proto::LookupObjectResponse& left,
                        const proto::LookupObjectResponse& right) {
  return GetFirstExtent(left).block_id() == GetFirstExtent(right).block_id() &&
         GetFirstExtent(left).offset() == GetFirstExtent(right).offset() &&
         left.object().etag() == right.object().etag() &&
         left.object().size() == right.object().size();
}

}  // namespace stripeline
