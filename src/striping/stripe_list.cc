#include "striping/stripe_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace stripeline {
namespace {

constexpr std::string_view kSeparators = " \t\r,";

absl::StatusOr<std::vector<std::string>> SplitNames(std::string_view line) {
  std::vector<std::string> names;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kSeparators), line.size()));
    if (line.empty() || line.front() == '#') return names;
    if (line.front() == '"') {
      const size_t end = line.find('"', 1);
      if (end == std::string_view::npos) return absl::InvalidArgumentError("unclosed double quote");
      names.emplace_back(line.substr(1, end - 1));
      line.remove_prefix(end + 1);
    } else {
      names.emplace_back(line.substr(0, line.find_first_of(kSeparators)));
      line.remove_prefix(names.back().size());
    }
  }
}

class StripeListParser {
 public:
  absl::Status ParseLine(std::string_view line, int line_number) {
    ASSIGN_OR_RETURN(std::vector<std::string> names, SplitNames(line));
    if (names.empty()) return absl::OkStatus();
    if (names.size() != kStripeBlockCount) {
      return absl::InvalidArgumentError(
          absl::StrFormat("expected %d names separated by spaces or commas: found %d",
                          kStripeBlockCount, names.size()));
    }
    for (const std::string& name : names) {
      const auto [entry, is_new] = first_line_numbers_.emplace(name, line_number);
      if (!is_new) {
        return absl::InvalidArgumentError(
            absl::StrFormat("block \"%s\" is listed twice: first on line %d", name, entry->second));
      }
    }
    stripes_.push_back({.line_number = line_number});
    std::ranges::move(names, stripes_.back().block_names.begin());
    return absl::OkStatus();
  }

  std::vector<ListedStripe>& stripes() { return stripes_; }

 private:
  std::vector<ListedStripe> stripes_;
  std::unordered_map<std::string, int> first_line_numbers_;
};

}  // namespace

absl::StatusOr<std::vector<ListedStripe>> ParseStripeList(std::string_view text,
                                                          std::string_view file_name) {
  StripeListParser parser;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(ToAbsl(text), '\n')) {
    ++line_number;
    if (const absl::Status status = parser.ParseLine(ToStd(line), line_number); !status.ok()) {
      return AddContext(status, absl::StrFormat("%s:%d", file_name, line_number));
    }
  }
  if (parser.stripes().empty()) {
    return absl::InvalidArgumentError(absl::StrFormat("%s: the file lists no stripe", file_name));
  }
  return std::move(parser.stripes());
}

}  // namespace stripeline
