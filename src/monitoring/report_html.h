#pragma once

#include <string>

#include "proto/archiver.pb.h"

namespace stripeline {

// Returns the status page's section on where the time of `job` went. Its record has its profile.
std::string RenderJobReport(const proto::JobStatus& job);

}  // namespace stripeline
