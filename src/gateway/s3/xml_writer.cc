#include "gateway/s3/xml_writer.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace stripeline::gateway {
namespace {

void AppendEscaped(absl::string_view text, std::string& output) {
  const auto needs_escape = [](char character) {
    return character == '&' || character == '<' || character == '>' ||
           static_cast<uint8_t>(character) < ' ';
  };
  if (std::ranges::none_of(text, needs_escape)) {
    output.append(text.data(), text.size());
    return;
  }
  for (const char character : text) {
    if (character == '&') {
      output += "&amp;";
    } else if (character == '<') {
      output += "&lt;";
    } else if (character == '>') {
      output += "&gt;";
    } else if (needs_escape(character)) {
      absl::StrAppend(&output, "&#", static_cast<int>(character), ";");
    } else {
      output += character;
    }
  }
}

}  // namespace

XmlWriter::XmlWriter(absl::string_view root_name) : text_(kXmlDeclaration) {
  // Clients do not recognize an error document that has a namespace.
  Open(root_name, root_name == "Error" ? "" : R"(xmlns="http://s3.amazonaws.com/doc/2006-03-01/")");
}

void XmlWriter::Open(absl::string_view name, absl::string_view attributes) {
  absl::StrAppend(&text_, "<", name, attributes.empty() ? "" : " ", attributes, ">");
  open_names_.push_back(name);
}

void XmlWriter::Close() {
  absl::StrAppend(&text_, "</", open_names_.back(), ">");
  open_names_.pop_back();
}

void XmlWriter::Add(absl::string_view name, const absl::AlphaNum& text) {
  Open(name);
  AppendEscaped(text.Piece(), text_);
  Close();
}

HttpResponse XmlWriter::Finish(int status_code) {
  while (!open_names_.empty()) Close();
  return {.status_code = status_code,
          .headers = {{"Content-Type", "application/xml"}},
          .body = std::move(text_)};
}

}  // namespace stripeline::gateway
