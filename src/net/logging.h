#pragma once

#include <string>
#include <string_view>

namespace stripeline {

// Writes `text` at once if stderr has room. While its reader is stalled, text is buffered up to a
// limit and then dropped, so that the caller does not wait. Thread-safe.
void WriteToStderr(std::string_view text);

// Sends the log of the process `name` to WriteToStderr.
void ConfigureLogging(const std::string& name);

}  // namespace stripeline
