#pragma once

#include <cstdlib>

namespace stripeline {

inline double GetExperimentValue(const char* variable, double default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::atof(text);
}

}  // namespace stripeline
