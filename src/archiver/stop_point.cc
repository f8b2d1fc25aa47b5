#include "archiver/stop_point.h"

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <system_error>
#include <tuple>

namespace stripeline {

void ReachStopPoint(std::string_view name) {
  // Thread-safe: nothing changes the environment.
  static const char* const kDirectory = std::getenv("STRIPELINE_STOP_POINT_DIRECTORY");
  std::error_code error;
  if (kDirectory != nullptr &&
      std::filesystem::remove(std::filesystem::path(kDirectory) / name, error)) {
    std::ignore = std::raise(SIGSTOP);
  }
}

}  // namespace stripeline
