#pragma once

#include <absl/strings/string_view.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <optional>
#include <string>

namespace stripeline::gateway {

// "Fri, 08 Jan 2027 07:00:00 GMT", for HTTP headers. Parsing also accepts "UTC", a numeric
// offset, and the RFC 850 and asctime forms (RFC 9110, section 5.6.7).
std::string FormatHttpDate(absl::Time time);
std::optional<absl::Time> ParseHttpDate(absl::string_view text);

// "2027-01-08T07:00:00.000Z", for XML documents. Whole seconds, so that it agrees with the above.
std::string FormatIsoDate(absl::Time time);
std::optional<absl::Time> ParseIsoDate(absl::string_view text);  // With any fraction and offset.

// "20270108T070000Z", for signatures.
std::string FormatCompactDate(absl::Time time);
std::optional<absl::Time> ParseCompactDate(absl::string_view text);

}  // namespace stripeline::gateway
