#include "gateway/s3/xml_document.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <set>
#include <string_view>

#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

// pugixml ends a value at NUL and wraps large code points, so it would read the keys "a&#0;b" and
// "a&#4294967296;b" as "a".
bool ContainsInvalidCharacter(absl::string_view text) {
  constexpr uint32_t kMaxCodePoint = 0x10FFFF;
  for (size_t index = text.find("&#"); index != absl::string_view::npos;
       index = text.find("&#", index + 1)) {
    absl::string_view digits = text.substr(index + 2);
    const int base = absl::ConsumePrefix(&digits, "x") ? 16 : 10;
    uint32_t code_point = 0;  // Unchanged on overflow.
    const char* end = std::from_chars(digits.begin(), digits.end(), code_point, base).ptr;
    const bool is_reference = end != digits.end() && *end == ';';
    if (is_reference && (code_point == 0 || code_point > kMaxCodePoint)) return true;
  }
  return absl::StrContains(text, '\0');
}

}  // namespace

absl::Status CheckFields(const pugi::xml_node& element) {
  const auto is_element = [](pugi::xml_node node) { return node.type() == pugi::node_element; };
  std::set<std::string_view> names;
  for (const pugi::xml_node& field : element.children()) {
    if (is_element(field) && (!names.insert(field.name()).second || field.find_child(is_element))) {
      return MakeS3Error(kMalformedXml, absl::StrCat("a field of <", element.name(),
                                                     "> is repeated or contains an element"));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<pugi::xml_node> ParseRoot(pugi::xml_document& document, absl::string_view text,
                                         const char* root_name) {
  // Keys keep their white space and line ends.
  constexpr unsigned kOptions = pugi::parse_escapes | pugi::parse_cdata | pugi::parse_ws_pcdata;
  const pugi::xml_parse_result result =
      document.load_buffer(text.data(), text.size(), kOptions, pugi::encoding_utf8);
  if (!result) {
    return MakeS3Error(kMalformedXml,
                       absl::StrCat(result.description(), " at byte offset ", result.offset));
  }
  if (ContainsInvalidCharacter(text)) {
    return MakeS3Error(kMalformedXml,
                       "the document contains NUL or an invalid character reference");
  }
  const pugi::xml_node root = document.child(root_name);
  if (!root) {
    return MakeS3Error(kMalformedXml, absl::StrCat("expected a <", root_name, "> document"));
  }
  return root;
}

// Comments and CDATA sections split an element's text into several nodes.
std::string GetText(const pugi::xml_node& element) {
  std::string text;
  for (const pugi::xml_node& part : element.children()) text += part.value();
  return text;
}

std::string GetChildText(const pugi::xml_node& parent, const char* name) {
  return GetText(parent.child(name));
}

absl::Status CheckChildNames(const pugi::xml_node& element,
                             std::initializer_list<absl::string_view> names) {
  for (const pugi::xml_node& child : element.children()) {
    if (child.type() == pugi::node_element && !absl::c_linear_search(names, child.name())) {
      return MakeS3Error(kMalformedXml,
                         absl::StrCat("<", element.name(),
                                      "> has an unknown element: ", QuoteForError(child.name())));
    }
  }
  return absl::OkStatus();
}

}  // namespace stripeline::gateway
