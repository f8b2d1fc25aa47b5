#include "gateway/api/lifecycle.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>

#include "gateway/http/date.h"
#include "metadata/lifecycle_rules.h"

namespace stripeline::gateway {
namespace {

std::string EncodeRuleId(const std::string& id) {
  const auto is_plain = [](char byte) {
    return absl::ascii_isprint(byte) && byte != '"' && byte != '%' && byte != '\\';
  };
  return std::ranges::all_of(id, is_plain) ? id : EncodeUriComponent(id);
}

}  // namespace

Task<void> DescribeExpiration(Call& call, uint64_t size, int64_t age_origin_unix_ms) {
  // The request itself has succeeded.
  if (!(co_await call.LoadBucket()).ok()) co_return;
  // Another gateway may have stored the first rules since the last poll.
  if (call.bucket->lifecycle.rules().empty() && !(co_await call.RefreshBucket()).ok()) co_return;
  const std::optional<DueRule> due =
      FindExpiration(call.bucket->lifecycle, call.target.key, size, age_origin_unix_ms);
  if (!due) co_return;
  call.expiration = absl::StrFormat(R"(expiry-date="%s", rule-id="%s")",
                                    FormatHttpDate(absl::FromUnixMillis(due->due_unix_ms)),
                                    EncodeRuleId(due->rule->id()));
}

}  // namespace stripeline::gateway
