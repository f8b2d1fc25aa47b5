#pragma once

#include <string>
#include <string_view>

namespace stripeline {

// Writes the buffered lines and `text` to stderr before an exit. Waits a few seconds at most for a
// stalled reader.
void WriteFinalMessage(std::string_view text);

// Sends the log of the process `name` to stderr. While its reader is stalled, lines are buffered up
// to a limit and then dropped, so that the process keeps serving.
void ConfigureLogging(const std::string& name);

}  // namespace stripeline
