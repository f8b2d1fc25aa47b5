#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "striping/block.h"

namespace stripeline {

struct ListedStripe {
  int line_number = 0;
  std::array<std::string, kStripeBlockCount> block_names;
};

// Parses an operator's stripe list: one stripe per line, as ten block names separated by spaces,
// tabs or commas. A name in double quotes may contain those. "#" before a name starts a comment.
// Accepts CRLF. The caller resolves the names.
//
// Returns InvalidArgument with `file_name`, the line and the cause for a line without exactly ten
// names, a name listed twice, an unclosed quote or a file without stripes.
absl::StatusOr<std::vector<ListedStripe>> ParseStripeList(std::string_view text,
                                                          std::string_view file_name);

}  // namespace stripeline
