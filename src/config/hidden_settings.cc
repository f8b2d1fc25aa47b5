#include "config/hidden_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <vector>

#include "base/status.h"

namespace stripeline {
namespace {

constexpr absl::string_view kHiddenPrefix = "#hidden-from-0.1.0: ";
constexpr absl::string_view kKey = "test_stand_in";

std::vector<std::string> SplitLines(std::string_view text) {
  return absl::StrSplit(ToAbsl(text), '\n');
}

bool StartsWithKey(const std::string& line) {
  return absl::StartsWith(absl::StripPrefix(absl::StripLeadingAsciiWhitespace(line), "cluster."),
                          kKey);
}

bool HasKeyOutsideComment(const std::string& line) {
  return line.find(ToStd(kKey)) < line.find('#');
}

}  // namespace

std::string HideNewSettings(std::string_view topology_text, std::string_view previous_text) {
  std::vector<std::string> lines = SplitLines(topology_text);
  if (std::ranges::none_of(SplitLines(previous_text), HasKeyOutsideComment)) {
    for (std::string& line : lines) {
      if (StartsWithKey(line)) line.insert(0, ToStd(kHiddenPrefix));
    }
  }
  return absl::StrJoin(lines, "\n");
}

std::string RevealHiddenSettings(std::string_view text) {
  return absl::StrJoin(SplitLines(text), "\n", [](std::string* output, const std::string& line) {
    absl::StrAppend(output, absl::StripPrefix(line, kHiddenPrefix));
  });
}

}  // namespace stripeline
