#include "gateway/s3/xml_parser.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <pugixml.hpp>
#include <set>
#include <string_view>
#include <utility>

#include "gateway/s3/conditions.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {
namespace {

// The result of DeleteObjects repeats each invalid key. A longer one fails the whole request.
constexpr size_t kMaxEchoedBytes = 16 * kKiB;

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

// A field that is repeated or contains elements would be read only in part.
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
std::string GetChildText(const pugi::xml_node& parent, const char* name) {
  std::string text;
  for (const pugi::xml_node& part : parent.child(name).children()) text += part.value();
  return text;
}

absl::StatusOr<CompletedPart> ParseCompletedPart(const pugi::xml_node& element) {
  RETURN_IF_ERROR(CheckFields(element));
  const std::optional<uint64_t> number =
      ParseDecimal(absl::StripAsciiWhitespace(GetChildText(element, "PartNumber")));
  if (!number || !element.child("ETag")) {
    return MakeS3Error(kMalformedXml, "a <Part> needs a <PartNumber> and an <ETag>");
  }
  if (*number < 1 || *number > kMaxPartCount) {
    return MakeS3Error(
        kInvalidPart, absl::StrCat("part_number=", *number, " is not in [1, ", kMaxPartCount, "]"));
  }
  for (const pugi::xml_node& child : element.children()) {
    const auto is_named = [&](const auto* algorithm) {
      return algorithm->GetElementName() == child.name();
    };
    if (absl::StartsWith(child.name(), "Checksum") && child.first_child() &&
        std::ranges::none_of(kChecksumAlgorithms, is_named)) {
      return MakeS3Error(kNotImplemented,
                         absl::StrCat("a checksum is not supported: part_number=", *number));
    }
  }
  CompletedPart part{.part_number = static_cast<uint32_t>(*number),
                     .etag = UnquoteEtag(GetChildText(element, "ETag"))};
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    std::string value = GetChildText(element, algorithm->GetElementName().c_str());
    if (!value.empty()) part.checksums.Set(algorithm->GetHeaderName(), std::move(value));
  }
  return part;
}

}  // namespace

absl::Status ValidateCreateBucketDocument(absl::string_view text) {
  if (text.empty()) return absl::OkStatus();
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root,
                   ParseRoot(document, text, "CreateBucketConfiguration"));
  for (const char* name : {"Bucket", "Location", "Tags"}) {
    if (root.child(name).first_child()) {
      return MakeS3Error(kNotImplemented, absl::StrCat("the element is not supported: ", name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<DeleteDocument> ParseDeleteDocument(absl::string_view text) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root, ParseRoot(document, text, "Delete"));
  DeleteDocument result{.is_quiet = absl::EqualsIgnoreCase(GetChildText(root, "Quiet"), "true")};
  for (const pugi::xml_node& element : root.children("Object")) {
    RETURN_IF_ERROR(CheckFields(element));
    if (element.child("LastModifiedTime") || element.child("Size")) {
      return MakeS3Error(kNotImplemented, "the only supported delete condition is <ETag>");
    }
    result.objects.push_back(
        {.key = GetChildText(element, "Key"), .version_id = GetChildText(element, "VersionId")});
    if (element.child("ETag")) result.objects.back().etag = GetChildText(element, "ETag");
    const ObjectToDelete& object = result.objects.back();
    if (object.key.size() + object.version_id.size() > kMaxEchoedBytes) {
      return MakeS3Error(kKeyTooLong,
                         absl::StrCat("a <Key> with its <VersionId> exceeds ", kMaxEchoedBytes,
                                      " bytes; a key has at most ", kMaxKeyBytes));
    }
  }
  if (result.objects.empty() || result.objects.size() > kMaxDeleteKeyCount) {
    return MakeS3Error(kMalformedXml, absl::StrCat("object_count=", result.objects.size(),
                                                   " is not in [1, ", kMaxDeleteKeyCount, "]"));
  }
  return result;
}

absl::StatusOr<std::vector<CompletedPart>> ParseCompleteDocument(absl::string_view text) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root, ParseRoot(document, text, "CompleteMultipartUpload"));
  std::vector<CompletedPart> parts;
  for (const pugi::xml_node& element : root.children("Part")) {
    ASSIGN_OR_RETURN(CompletedPart part, ParseCompletedPart(element));
    // A client that uploaded a part again may list both uploads; the later one counts.
    if (!parts.empty() && part.part_number == parts.back().part_number) parts.pop_back();
    if (!parts.empty() && part.part_number < parts.back().part_number) {
      return MakeS3Error(kInvalidPartOrder,
                         absl::StrCat("part_number=", part.part_number,
                                      " follows part_number=", parts.back().part_number));
    }
    parts.push_back(std::move(part));
  }
  if (parts.empty()) return MakeS3Error(kMalformedXml, "the document lists no <Part>");
  return parts;
}

}  // namespace stripeline::gateway
