#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <optional>
#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/lifecycle.h"
#include "gateway/api/public_access.h"
#include "gateway/http/date.h"
#include "gateway/s3/error.h"
#include "gateway/storage/object_reader.h"
#include "metadata/lifecycle_rules.h"
#include "packing/object_page.h"

namespace stripeline::gateway {
namespace {

// How often a GET starts again because the object was replaced between lookup and read.
constexpr int kMaxLookupCount = 8;

// The bytes that a request selects.
struct Selection {
  ByteRange range;
  bool is_partial = false;
  const NamedValues* checksums = nullptr;  // Null unless stored checksums cover exactly `range`.
};

absl::StatusOr<Selection> SelectPart(const proto::LookupObjectResponse& lookup,
                                     uint32_t part_number) {
  const proto::ObjectRecord& object = lookup.object();
  const uint32_t part_count = GetPartCount(lookup);
  if (part_count == 0 && part_number == 1) {
    return Selection{{0, object.size()}, object.size() > 0, &object.attributes().checksums()};
  }
  // Parts are renumbered from 1 on completion. A page has only the requested one.
  uint64_t offset = lookup.page().part_offset();
  uint32_t current_number = lookup.has_page() ? part_number : 1;
  for (const proto::ObjectPart& part : object.parts()) {
    if (current_number++ == part_number) {
      return Selection{{offset, part.size()}, part.size() > 0, &part.checksums()};
    }
    offset += part.size();
  }
  return MakeS3Error(
      kInvalidPartNumber,
      absl::StrCat("partNumber=", part_number, " exceeds part_count=", std::max(part_count, 1U)));
}

absl::StatusOr<Selection> SelectBytes(const Call& call, const proto::LookupObjectResponse& lookup,
                                      const std::optional<RangeSpec>& range_spec) {
  const proto::ObjectRecord& object = lookup.object();
  ASSIGN_OR_RETURN(const uint32_t part_number, call.GetPartNumber());
  if (part_number != 0 && range_spec) {
    return MakeS3Error(kInvalidRequest, "a request cannot have both Range and partNumber");
  }
  if (part_number != 0) return SelectPart(lookup, part_number);
  if (!range_spec || !IsRangeApplicable(call.headers, GetValidators(object))) {
    return Selection{{0, object.size()}, false, &object.attributes().checksums()};
  }
  ASSIGN_OR_RETURN(const ByteRange range, range_spec->Resolve(object.size()));
  return Selection{range, true,
                   range.length == object.size() ? &object.attributes().checksums() : nullptr};
}

FieldMap MakeValidatorHeaders(const proto::ObjectRecord& object) {
  return {{"ETag", QuoteEtag(object.etag())},
          {"Last-Modified", FormatHttpDate(GetValidators(object).last_modified)}};
}

// A cache renews its entry's lifetime from these headers (RFC 9110, section 15.4.5).
HttpResponse MakeNotModifiedResponse(const proto::ObjectRecord& object) {
  HttpResponse response{.status_code = 304, .headers = MakeValidatorHeaders(object)};
  for (const char* name : {"Cache-Control", "Expires"}) {
    std::string value = GetNamedValue(object.attributes().headers(), name);
    if (!value.empty()) response.headers.Set(name, std::move(value));
  }
  return response;
}

HttpResponse MakeResponse(const Call& call, const proto::LookupObjectResponse& lookup,
                          const Selection& selection) {
  const proto::ObjectRecord& object = lookup.object();
  HttpResponse response{.status_code = selection.is_partial ? 206 : 200,
                        .headers = MakeValidatorHeaders(object),
                        .content_length = selection.range.length};
  FieldMap& headers = response.headers;
  headers.Set("Accept-Ranges", "bytes");
  headers.Set("Content-Type", "binary/octet-stream");
  AddHeaders(object.attributes().headers(), headers);
  AddHeaders(object.attributes().user_metadata(), headers);
  for (const auto& [parameter, value] : call.target.query) {
    for (const absl::string_view name : kStoredHeaders) {
      if (parameter == "response-" + absl::AsciiStrToLower(name)) {
        headers.Set(std::string(name), value);
      }
    }
  }
  if (selection.is_partial) {
    headers.Set("Content-Range", absl::StrCat("bytes ", selection.range.offset, "-",
                                              selection.range.end() - 1, "/", object.size()));
  }
  if (selection.checksums != nullptr && call.headers.Get("x-amz-checksum-mode") == "ENABLED") {
    AddHeaders(*selection.checksums, headers);
  }
  if (call.target.query.Contains("partNumber") && GetPartCount(lookup) != 0) {
    headers.Set("x-amz-mp-parts-count", std::to_string(GetPartCount(lookup)));
  }
  if (lookup.archived() || !lookup.object().attributes().storage_class().empty()) {
    headers.Set("x-amz-storage-class", std::string(GetStorageClass(true)));
  }
  return response;
}

// The header waits for the first slice, so that most failures still get an error response.
Task<absl::Status> SendWithBody(Call& call, HttpResponse response, ObjectReader reader) {
  CO_ASSIGN_OR_RETURN(response.body, co_await reader.ReadNextSlice());
  CO_RETURN_IF_ERROR(co_await call.Send(std::move(response)));
  while (!reader.is_finished()) {
    CO_ASSIGN_OR_RETURN(const ByteBuffer slice, co_await reader.ReadNextSlice());
    CO_RETURN_IF_ERROR(co_await call.exchange.WriteBody(ToAbsl(slice)));
  }
  co_return absl::OkStatus();
}

// Most such requests are answered without a body.
bool IsRevalidation(const FieldMap& headers) {
  return headers.Contains("if-none-match") || headers.Contains("if-modified-since");
}

Task<absl::Status> LookUpAndSend(Call& call) {
  const bool needs_body = call.exchange.request().method == "GET";
  const std::optional<RangeSpec> range_spec = ParseRange(call.headers.Get("range"));
  auto request = call.MakeRequest<proto::LookupObjectRequest>();
  request.set_max_block_count(needs_body ? kBlockLookupCount : 0);
  request.set_part_number(call.GetPartNumber().value_or(0));  // SelectBytes reports the error.
  LimitLookupToRange(range_spec, request);
  SpeculativeRead speculative_read(call.backend, call.target.bucket, call.target.key);
  if (needs_body && request.part_number() == 0 && !IsRevalidation(call.headers)) {
    speculative_read.Start(range_spec);
  }
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await call.backend.LookUpObject(std::move(request)));
  if (lookup.outcome() != proto::OBJECT_OK) speculative_read.EraseHint();
  if (call.is_anonymous) CO_RETURN_IF_ERROR(co_await CheckObjectIsPublic(call, lookup));
  CO_RETURN_IF_ERROR(call.CheckOutcome(lookup.outcome()));
  call.backend.metrics().lookup_durations.Observe(ToSeconds(Clock::now() - start_time));
  const proto::ObjectRecord& object = lookup.object();
  switch (EvaluateConditions(call.headers, "", GetValidators(object),
                             absl::FromUnixMillis(GetUnixMilliseconds()))) {
    case ConditionResult::kPreconditionFailed:
      co_return call.CheckOutcome(proto::OBJECT_PRECONDITION_FAILED);
    case ConditionResult::kNotModified:
      co_return co_await call.Send(MakeNotModifiedResponse(object));
    case ConditionResult::kProceed:
      break;
  }
  CO_ASSIGN_OR_RETURN(const Selection selection, SelectBytes(call, lookup, range_spec));
  call.expiration.clear();
  if (lookup.may_expire()) co_await DescribeExpiration(call, object.size(), GetAgeOrigin(object));
  HttpResponse response = MakeResponse(call, lookup, selection);
  const ByteRange range = selection.range;
  if (!needs_body || range.length == 0) co_return co_await call.Send(std::move(response));
  co_return co_await SendWithBody(call, std::move(response),
                                  ObjectReader(call.backend, lookup, range.offset, range.length,
                                               call.target.bucket, &speculative_read));
}

}  // namespace

Task<absl::Status> GetObject(Call& call) {
  for (int lookup_count = 1;; ++lookup_count) {
    const absl::Status status = co_await LookUpAndSend(call);
    if (!absl::IsNotFound(status) || call.exchange.has_sent_response()) co_return status;
    if (lookup_count == kMaxLookupCount) co_return absl::UnavailableError(status.message());
  }
}

}  // namespace stripeline::gateway
