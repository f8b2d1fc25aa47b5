#pragma once

#include <string>

#include "archiver/status_snapshot.h"

namespace stripeline {

// Return a complete HTML document that reloads itself. It has no script and loads no resource, and
// every name, key and error message in it is escaped.
std::string RenderLeaderPage(const StatusSnapshot& snapshot);
std::string RenderStandbyPage(const std::string& name, const std::string& leader_name);

}  // namespace stripeline
