#include "gateway/api/lifecycle.h"

#include <absl/strings/str_replace.h>

#include "gateway/http/date.h"
#include "metadata/lifecycle_rules.h"

namespace stripeline::gateway {

Task<void> DescribeExpiration(Call& call, uint64_t size, int64_t age_origin_unix_ms) {
  // The request itself has succeeded.
  if (!(co_await call.LoadBucket()).ok()) co_return;
  // Another gateway may have stored the first rules since the last poll.
  if (call.bucket->lifecycle.rules().empty() && !(co_await call.RefreshBucket()).ok()) co_return;
  const std::optional<DueRule> due =
      FindExpiration(call.bucket->lifecycle, call.target.key, size, age_origin_unix_ms);
  if (!due) co_return;
  call.expiration = absl::StrFormat(
      R"(expiry-date="%s", rule-id="%s")", FormatHttpDate(absl::FromUnixMillis(due->due_unix_ms)),
      absl::StrReplaceAll(due->rule->id(), {{"%", "%25"}, {"\"", "%22"}}));
}

}  // namespace stripeline::gateway
