#pragma once

namespace stripeline {

// CMakeLists.txt reads the package's version from this line.
inline constexpr const char* kVersion = "0.2.1";

}  // namespace stripeline
