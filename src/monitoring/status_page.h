#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "net/role.h"

namespace stripeline {

// Serves `render_page()` at "/" on the archiver's status port: over HTTPS with the process's
// certificate, to the user "admin" with status_page_password of credentials.toml.
absl::Status ServeStatusPage(const RoleContext& context,
                             std::function<Task<std::string>()> render_page);

}  // namespace stripeline
