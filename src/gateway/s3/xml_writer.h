#pragma once

#include <absl/strings/str_cat.h>

#include <string>
#include <utility>
#include <vector>

#include "gateway/http/message.h"

namespace stripeline::gateway {

inline constexpr absl::string_view kXmlDeclaration = R"(<?xml version="1.0" encoding="UTF-8"?>)";

// Writes a response document in order. Element names must outlive the writer.
class XmlWriter {
 public:
  explicit XmlWriter(absl::string_view root_name);

  void Open(absl::string_view name, absl::string_view attributes = "");
  void Close();
  // Adds an element with the escaped `text`.
  void Add(absl::string_view name, const absl::AlphaNum& text);
  void AddBool(absl::string_view name, bool value) { Add(name, value ? "true" : "false"); }

  size_t size_bytes() const { return text_.size(); }
  // Removes and returns what has been written so far.
  std::string TakeText() { return std::exchange(text_, {}); }

  // Closes all open elements.
  HttpResponse Finish(int status_code = 200);

 private:
  std::string text_;
  std::vector<absl::string_view> open_names_;
};

}  // namespace stripeline::gateway
