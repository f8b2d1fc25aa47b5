#include "gateway/s3/target.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include <algorithm>
#include <boost/beast/websocket/detail/utf8_checker.hpp>
#include <charconv>
#include <utility>

#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kMinBucketNameLength = 3;
constexpr size_t kMaxBucketNameLength = 63;

using ViewPair = std::pair<absl::string_view, absl::string_view>;

absl::StatusOr<std::string> DecodeUri(absl::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const absl::string_view digits = text.substr(index + 1, 2);
    uint8_t byte = 0;
    if (digits.size() != 2 ||
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
      return MakeS3Error(kInvalidUri, absl::StrCat("invalid percent-encoding at index ", index));
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  return decoded;
}

std::string EncodeUri(absl::string_view text, absl::string_view unreserved_symbols) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || absl::StrContains(unreserved_symbols, character)) {
      encoded += character;
    } else {
      absl::StrAppendFormat(&encoded, "%%%02X", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

absl::Status ParseQuery(absl::string_view text, Target& target) {
  const std::string with_spaces = absl::StrReplaceAll(text, {{"+", " "}});
  for (const absl::string_view parameter : absl::StrSplit(with_spaces, '&', absl::SkipEmpty())) {
    const ViewPair encoded = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    ASSIGN_OR_RETURN(std::string name, DecodeUri(encoded.first));
    ASSIGN_OR_RETURN(std::string value, DecodeUri(encoded.second));
    if (target.query.Contains(name)) {
      target.repeated_parameters.emplace(std::move(name), std::move(value));
    } else {
      target.query.Set(std::move(name), std::move(value));
    }
  }
  return absl::OkStatus();
}

bool IsHeaderParameter(const std::string& name, const std::string& value) {
  if (name == "X-Amz-Content-Sha256") return value != "UNSIGNED-PAYLOAD";
  return absl::EqualsIgnoreCase(name, "content-md5") ||
         (absl::StartsWithIgnoreCase(name, "x-amz-") &&
          !absl::c_linear_search(kVersion4Parameters, name) && EncodeUriComponent(name) == name);
}

bool IsDnsLabel(absl::string_view label) {
  const auto is_valid = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '-';
  };
  return !label.empty() && label.front() != '-' && label.back() != '-' &&
         std::ranges::all_of(label, is_valid);
}

// Returns an empty string for a host that is one of `domains` or in none of them.
std::string FindHostBucket(absl::string_view host, std::span<const std::string> domains) {
  host = absl::StripSuffix(host.substr(0, host.find(':')), ".");
  size_t length = SIZE_MAX;  // Of the bucket's name, with the longest domain.
  for (const std::string& domain : domains) {
    if (!absl::EndsWithIgnoreCase(host, domain)) continue;
    if (host.size() == domain.size()) return "";
    const size_t dot_index = host.size() - domain.size() - 1;
    if (host[dot_index] == '.') length = std::min(length, dot_index);
  }
  return length == SIZE_MAX ? "" : absl::AsciiStrToLower(host.substr(0, length));
}

}  // namespace

bool IsValidUtf8(absl::string_view text) {
  return boost::beast::websocket::detail::check_utf8(text.data(), text.size());
}

std::string Target::GetRequestPath() const {
  return EncodeUriPath(absl::string_view(path).substr(is_virtual_hosted ? 1 + bucket.size() : 0));
}

absl::StatusOr<Target> ParseRequestTarget(const HttpRequest& request,
                                          std::span<const std::string> domains) {
  const std::string* host = request.headers.Find("host");
  const std::string bucket = host == nullptr ? "" : FindHostBucket(*host, domains);
  if (bucket.empty() || !request.target.starts_with('/')) return ParseTarget(request.target);
  RETURN_IF_ERROR(ValidateBucketName(bucket));
  ASSIGN_OR_RETURN(Target target, ParseTarget(absl::StrCat("/", bucket, request.target)));
  target.is_virtual_hosted = true;
  return target;
}

absl::StatusOr<Target> ParseTarget(absl::string_view text) {
  if (!absl::StartsWith(text, "/")) {
    return MakeS3Error(kInvalidUri, "the request target must start with \"/\"");
  }
  const ViewPair path_and_query = absl::StrSplit(text, absl::MaxSplits('?', 1));
  Target target{.encoded_path = std::string(path_and_query.first)};
  ASSIGN_OR_RETURN(target.path, DecodeUri(path_and_query.first));
  RETURN_IF_ERROR(ParseQuery(path_and_query.second, target));
  const ViewPair bucket_and_key =
      absl::StrSplit(absl::string_view(target.path).substr(1), absl::MaxSplits('/', 1));
  target.bucket = std::string(bucket_and_key.first);
  target.key = std::string(bucket_and_key.second);
  if (target.key.empty()) return target;
  if (target.bucket.empty()) return MakeS3Error(kInvalidUri, "the bucket name is empty");
  RETURN_IF_ERROR(ValidateKey(target.key));
  return target;
}

absl::Status MoveQueryToHeaders(Target& target, FieldMap& headers) {
  absl::Status status;
  FieldMap remaining;
  for (const auto& [name, value] : target.query) {
    if (!IsHeaderParameter(name, value)) {
      remaining.Set(name, value);
      continue;
    }
    const std::string header_name = absl::AsciiStrToLower(name);
    if (headers.Contains(header_name) && headers.Get(header_name) != value) {
      status = MakeS3Error(kInvalidArgument, "the request has different values of " + header_name);
    }
    if (std::ranges::any_of(value, IsInvalidInHeaderValue)) {
      status =
          MakeS3Error(kInvalidArgument, "a control character is in the value of " + header_name);
    }
    headers.Set(header_name, value);
  }
  target.query = std::move(remaining);
  return status;
}

std::string EncodeUriComponent(absl::string_view text) { return EncodeUri(text, "-._~"); }
std::string EncodeUriPath(absl::string_view text) { return EncodeUri(text, "-._~/"); }

bool IsDnsName(absl::string_view name) {
  in_addr ip_address{};
  return absl::c_all_of(absl::StrSplit(name, '.'), IsDnsLabel) &&
         inet_pton(AF_INET, std::string(name).c_str(), &ip_address) == 0;
}

absl::Status ValidateBucketName(absl::string_view name) {
  if (name.size() >= kMinBucketNameLength && name.size() <= kMaxBucketNameLength &&
      IsDnsName(name)) {
    return absl::OkStatus();
  }
  return MakeS3Error(kInvalidBucketName,
                     absl::StrCat("a bucket name must be a lower-case DNS name of 3 to 63 "
                                  "characters and not an IP address: bucket=",
                                  EncodeUriComponent(name)));
}

absl::Status ValidateKey(absl::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    return MakeS3Error(kKeyTooLong, absl::StrCat("the key is too long: key_bytes=", key.size(),
                                                 " max_key_bytes=", kMaxKeyBytes));
  }
  if (key.empty() || absl::StrContains(key, '\0') || !IsValidUtf8(key)) {
    return MakeS3Error(kInvalidUri, absl::StrCat("a key must be non-empty UTF-8 without NUL: key=",
                                                 EncodeUriPath(key)));
  }
  return absl::OkStatus();
}

std::optional<uint64_t> ParseDecimal(absl::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace stripeline::gateway
