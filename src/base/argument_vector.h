#pragma once

#include <span>
#include <string>
#include <vector>

namespace stripeline {

// Returns the null-terminated `argv` of exec and posix_spawn. It points into `arguments`.
inline std::vector<char*> MakeArgumentVector(std::span<const std::string> arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  // The element type is not const for historical reasons; neither call writes through it.
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace stripeline
