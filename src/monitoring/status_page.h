#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "net/role.h"

namespace stripeline {

// Gets the ID of the requested job, or an empty one for the main page.
using PageRenderer = std::function<Task<std::string>(std::string job_id)>;

// Serves `render_page()` at "/" on the archiver's status port: over HTTPS with the process's
// certificate, to the user "admin" with status_page_password of credentials.toml.
absl::Status ServeStatusPage(const RoleContext& context, PageRenderer render_page);

}  // namespace stripeline
