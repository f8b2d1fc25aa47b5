#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/string_view.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/byte_buffer.h"

namespace stripeline::gateway {

// Header fields or query parameters, sorted by name.
class FieldMap {
 public:
  using Map = std::map<std::string, std::string, std::less<>>;

  FieldMap() = default;
  FieldMap(std::initializer_list<Map::value_type> fields) : fields_(fields) {}

  void Set(std::string name, std::string value) { fields_[std::move(name)] = std::move(value); }

  void Erase(const std::string& name) { fields_.erase(name); }

  // Joins the values of a repeated name with commas, as HTTP does.
  void Append(std::string name, std::string value) {
    const auto [field, is_new] = fields_.try_emplace(std::move(name), value);
    if (!is_new) field->second += "," + value;
  }

  // Returns null if `name` is absent.
  const std::string* Find(absl::string_view name) const {
    const auto field = fields_.find(name);
    return field == fields_.end() ? nullptr : &field->second;
  }

  bool Contains(absl::string_view name) const { return Find(name) != nullptr; }

  // Returns an empty string if `name` is absent.
  std::string Get(absl::string_view name) const {
    const std::string* value = Find(name);
    return value == nullptr ? std::string() : *value;
  }

  Map::const_iterator begin() const { return fields_.begin(); }
  Map::const_iterator end() const { return fields_.end(); }

 private:
  Map fields_;
};

// RFC 9110, section 5.5, permits no control character but the tab.
inline bool IsInvalidInHeaderValue(char character) {
  return absl::ascii_iscntrl(character) && character != '\t';
}

// A request without its body.
struct HttpRequest {
  std::string method;
  std::string target;  // Path and query, still percent-encoded.
  FieldMap headers;    // Names are lower-case.
  std::optional<uint64_t> content_length;
  bool accepts_chunks = true;  // False for HTTP/1.0.
};

struct HttpResponse {
  int status_code = 200;
  FieldMap headers;
  // The whole body, or its first part if `content_length` is larger.
  ByteBuffer body;
  // The size of `body` if absent.
  std::optional<uint64_t> content_length;
  // The body's length is unknown. It starts with `body`, which must not be empty.
  bool is_chunked = false;
};

}  // namespace stripeline::gateway
