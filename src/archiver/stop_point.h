#pragma once

#include <string_view>

namespace stripeline {

// Lets a test freeze the leader between two steps of the commit protocol, crash any role there and
// continue. If STRIPELINE_STOP_POINT_DIRECTORY names a directory that holds a file `name`, removes
// the file and stops the process with SIGSTOP. Without that variable it does nothing.
void ReachStopPoint(std::string_view name);

}  // namespace stripeline
