#pragma once

#include <absl/strings/str_join.h>

#include <array>
#include <cstddef>
#include <string_view>

#include "base/status.h"

namespace stripeline {

// Returns the enumerator whose value is the index of `name` in `names`, or InvalidArgument that
// names `parameter` and lists the valid names.
template <typename Enum, size_t Count>
absl::StatusOr<Enum> ParseEnumName(const std::array<const char*, Count>& names,
                                   std::string_view name, const char* parameter) {
  for (size_t index = 0; index < Count; ++index) {
    if (name == names[index]) return static_cast<Enum>(index);
  }
  return absl::InvalidArgumentError(absl::StrFormat("unknown %s \"%s\": expected one of %s",
                                                    parameter, name, absl::StrJoin(names, ", ")));
}

}  // namespace stripeline
