#pragma once

#include <cstring>
#include <string>

namespace stripeline {

// Orders names with their numbers by value: "r2n9", "r2n10", "r10n0".
inline bool IsNaturallyLess(const std::string& left, const std::string& right) {
  return strverscmp(left.c_str(), right.c_str()) < 0;
}

}  // namespace stripeline
