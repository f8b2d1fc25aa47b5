#pragma once

#include <iostream>
#include <string_view>

#include "base/units.h"

namespace stripeline {

// Tells the operator what a command waits for, without noise if the wait is short.
class WaitNotice {
 public:
  // Call it at each poll. Prints "Waiting for SUBJECT" on stderr once per kInterval of waiting.
  void Print(std::string_view subject) {
    if (Clock::now() < next_time_) return;
    next_time_ = Clock::now() + kInterval;
    std::cerr << "Waiting for " << subject << "\n";
  }

 private:
  static constexpr Duration kInterval = 10s;

  TimePoint next_time_ = Clock::now() + kInterval;
};

}  // namespace stripeline
