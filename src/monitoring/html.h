#pragma once

#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string>

namespace stripeline {

// Makes `text` safe as element content and as a quoted attribute value.
inline std::string EscapeHtml(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

inline double GetPercent(double part, double total) {
  return total > 0 ? std::clamp(100 * part / total, 0.0, 100.0) : 0;
}

inline std::string RenderSegment(const char* kind, double percent) {
  return absl::StrFormat(R"(<div class="%s" style="width:%.1f%%"></div>)", kind, percent);
}

inline std::string RenderMetric(const char* id, const std::string& label,
                                const std::string& value) {
  return absl::StrFormat(R"(<div><dt>%s</dt><dd id="%s">%s</dd></div>)", label, id,
                         EscapeHtml(value));
}

}  // namespace stripeline
