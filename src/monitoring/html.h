#pragma once

#include <absl/strings/str_replace.h>

#include <string>

namespace stripeline {

// Makes `text` safe as element content and as a quoted attribute value.
inline std::string EscapeHtml(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

}  // namespace stripeline
