#pragma once
#include <cstdlib>
namespace stripeline {
inline double GetKnob(const char* name, double value) {
  const char* text = std::getenv(name);
  return text ? std::atof(text) : value;
}
}
