// PostObject: an upload from an HTML form, under a signed policy.

#include "gateway/api/form_uploads.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <utility>

#include "gateway/api/form_body.h"
#include "gateway/api/handlers.h"
#include "gateway/api/router.h"
#include "gateway/api/uploads.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr int kSeeOtherStatusCode = 303;

// The fields that are no headers of a PutObject.
constexpr auto kFormFields = std::to_array<absl::string_view>(
    {"key", "policy", "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature"});

// RFC 9110, section 5.6.2.
bool IsTokenCharacter(char character) {
  return absl::ascii_isalnum(character) || absl::StrContains("!#$%&'*+-.^_`|~", character);
}

// Returns the headers of the equivalent PutObject.
absl::StatusOr<FieldMap> ConvertToHeaders(const FieldMap& fields) {
  FieldMap headers;
  for (const auto& [name, value] : fields) {
    if (absl::c_linear_search(kFormFields, name) || name.starts_with("x-ignore-")) continue;
    if (!std::ranges::all_of(name, IsTokenCharacter) ||
        std::ranges::any_of(value, IsInvalidInHeaderValue)) {
      return MakeS3Error(kInvalidArgument, "the field is no valid header: " + QuoteForError(name));
    }
    headers.Append(name == "acl" || name == "tagging" ? "x-amz-" + name : name, value);
  }
  return headers;
}

HttpResponse MakeResponse(const Call& call, const UploadResult& result) {
  const std::string etag = QuoteEtag(result.etag);
  const FieldMap& fields = call.form->header().fields;
  HttpResponse response{.status_code = 204};
  std::string location = call.target.GetRequestPath();
  std::string redirect = fields.Get("success_action_redirect");
  if (redirect.empty()) redirect = fields.Get("redirect");
  if (absl::StartsWithIgnoreCase(redirect, "http://") ||
      absl::StartsWithIgnoreCase(redirect, "https://")) {
    const size_t fragment_index = std::min(redirect.find('#'), redirect.size());
    response.status_code = kSeeOtherStatusCode;
    location = redirect.insert(
        fragment_index,
        absl::StrCat(redirect.find('?') < fragment_index ? "&" : "?", "bucket=", call.target.bucket,
                     "&key=", EncodeUriComponent(call.target.key),
                     "&etag=", EncodeUriComponent(etag)));
  } else if (fields.Get("success_action_status") == "200") {
    response.status_code = 200;
  } else if (fields.Get("success_action_status") == "201") {
    XmlWriter xml("PostResponse");
    xml.Add("Location", location);
    xml.Add("Bucket", call.target.bucket);
    xml.Add("Key", call.target.key);
    xml.Add("ETag", etag);
    response = xml.Finish(/*status_code=*/201);
  }
  response.headers.Set("ETag", etag);
  response.headers.Set("Location", location);
  AddHeaders(result.checksums, response.headers);
  return response;
}

}  // namespace

absl::Status ApplyForm(Call& call, absl::Time now) {
  FieldMap fields = call.form->header().fields;
  if (fields.Get("key").empty())
    return MakeS3Error(kInvalidArgument, "the form lacks the field key");
  if (fields.Get("key").size() > kMaxKeyBytes) return ValidateKey(fields.Get("key"));
  const std::string key =
      absl::StrReplaceAll(fields.Get("key"), {{"${filename}", call.form->header().file_name}});
  RETURN_IF_ERROR(ValidateKey(key));
  fields.Set("key", key);
  fields.Set("bucket", call.target.bucket);
  ASSIGN_OR_RETURN(SizeLimits limits, CheckFormPolicy(fields, now));
  limits.max_bytes = std::min(limits.max_bytes, kMaxUploadBytes);
  RETURN_IF_ERROR(call.form->SetSizeLimits(limits));
  // The request's own headers are not signed.
  ASSIGN_OR_RETURN(call.headers, ConvertToHeaders(fields));
  call.target.key = key;
  call.target.path = absl::StrCat("/", call.target.bucket, "/", key);
  ASSIGN_OR_RETURN(const Route* route, FindRoute("PUT", call.target, call.headers));
  if (route->handler == PutObject) return absl::OkStatus();
  return MakeS3Error(kNotImplemented, "a form cannot copy an object");
}

Task<absl::Status> PostObject(Call& call) {
  CO_RETURN_IF_ERROR(co_await call.LoadBucket());
  CO_ASSIGN_OR_RETURN(Upload upload, DescribeObjectUpload(call));
  CO_ASSIGN_OR_RETURN(PayloadSpec spec, ParsePayloadSpec(call.headers, std::nullopt));
  if (spec.is_aws_chunked) co_return MakeS3Error(kInvalidRequest, "a form cannot be aws-chunked");
  CO_ASSIGN_OR_RETURN(const UploadResult result,
                      co_await Store(call, std::move(upload), *call.form, std::move(spec)));
  co_return co_await call.Send(MakeResponse(call, result));
}

}  // namespace stripeline::gateway
