#pragma once

// Version 0.1.0 rejects an unknown key, and later versions do not start on a shared host without
// `test_stand_in`. So that processes of both can restart during an upgrade, `init` can hide the key
// in a comment that only this version reads.

#include <string>
#include <string_view>

namespace stripeline {

// Returns the text of the configuration file that replaces `previous_text`. Hides the key of
// `topology_text` unless `previous_text` has it unhidden, as that of a running 0.2.0 needs to.
std::string HideNewSettings(std::string_view topology_text, std::string_view previous_text);

// Returns `text` with its hidden settings as plain lines.
std::string RevealHiddenSettings(std::string_view text);

}  // namespace stripeline
