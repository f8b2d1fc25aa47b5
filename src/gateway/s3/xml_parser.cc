#include "gateway/s3/xml_parser.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <utility>

#include "gateway/s3/conditions.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/target.h"
#include "gateway/s3/xml_document.h"

namespace stripeline::gateway {
namespace {

// The result of DeleteObjects repeats each invalid key. A longer one fails the whole request.
constexpr size_t kMaxEchoedBytes = 16 * kKiB;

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
