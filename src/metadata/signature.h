#pragma once

#include <string>
#include <string_view>

namespace stripeline {

// Returns the first eight bytes of the HMAC-SHA256 of `text`.
std::string ComputeSignature(std::string_view secret, std::string_view text);

}  // namespace stripeline
