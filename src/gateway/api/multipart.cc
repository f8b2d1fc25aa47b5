#include <absl/strings/escaping.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/lifecycle.h"
#include "gateway/api/request_body.h"
#include "gateway/api/restored_parts.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/xml_parser.h"

namespace stripeline::gateway {
namespace {

using Parts = std::vector<const proto::PartRecord*>;

bool SupportsChecksumType(const DigestAlgorithm& algorithm, const std::string& type) {
  if (type == kCompositeChecksum) return &algorithm != &kCrc64Nvme;
  return type == kFullObjectChecksum && algorithm.is_crc();
}

// Returns the checksum algorithm and type of a new upload, or nothing.
absl::StatusOr<NamedValues> ParseChecksumSettings(const FieldMap& headers) {
  ASSIGN_OR_RETURN(const DigestAlgorithm* algorithm,
                   ParseAlgorithmHeader(headers, kChecksumAlgorithmHeader));
  std::string type = headers.Get(kChecksumTypeHeader);
  NamedValues settings;
  if (algorithm == nullptr && type.empty()) return settings;
  if (type.empty()) type = algorithm == &kCrc64Nvme ? kFullObjectChecksum : kCompositeChecksum;
  if (algorithm == nullptr || !SupportsChecksumType(*algorithm, type)) {
    return MakeS3Error(kInvalidRequest,
                       "x-amz-checksum-type needs x-amz-checksum-algorithm, and must be COMPOSITE "
                       "(not with CRC64NVME) or FULL_OBJECT (only with a CRC)");
  }
  AddNamedValue(settings, kChecksumAlgorithmHeader, algorithm->name);
  AddNamedValue(settings, kChecksumTypeHeader, type);
  return settings;
}

// `stored` is a PartRecord or an ObjectPart.
bool HasNumberAndChecksums(const CompletedPart& listed, const auto& stored) {
  return stored.part_number() == listed.part_number &&
         std::ranges::all_of(listed.checksums, [&](const auto& checksum) {
           return GetNamedValue(stored.checksums(), checksum.first) == checksum.second;
         });
}

// Returns the stored part for each listed one.
absl::StatusOr<Parts> MatchParts(const std::vector<CompletedPart>& listed_parts,
                                 const proto::ListPartsResponse& stored) {
  Parts parts;
  for (const CompletedPart& listed : listed_parts) {
    const auto part = std::ranges::lower_bound(stored.parts(), listed.part_number, {},
                                               &proto::PartRecord::part_number);
    if (part == stored.parts().end() || part->etag() != listed.etag ||
        !HasNumberAndChecksums(listed, *part)) {
      return MakeS3Error(kInvalidPart, absl::StrCat("no uploaded part has this ETag and checksum: "
                                                    "part_number=",
                                                    listed.part_number));
    }
    if (!parts.empty() && parts.back()->size() < kMinPartBytes) {
      return MakeS3Error(kEntityTooSmall,
                         absl::StrCat("only the last part may be under ", kMinPartBytes,
                                      " bytes: part_number=", parts.back()->part_number(),
                                      " size=", parts.back()->size()));
    }
    parts.push_back(&*part);
  }
  return parts;
}

std::string ComputeMultipartEtag(const std::vector<CompletedPart>& parts) {
  std::string digests;
  for (const CompletedPart& part : parts) digests += absl::HexStringToBytes(part.etag);
  return absl::StrCat(absl::BytesToHexString(kMd5.Compute(digests)), "-", parts.size());
}

// A composite checksum is the checksum of the parts' checksums, followed by the part count.
std::string CombineChecksums(const DigestAlgorithm& algorithm, bool is_composite,
                             const Parts& parts) {
  std::string combined;
  for (const proto::PartRecord* part : parts) {
    std::string checksum;
    absl::Base64Unescape(GetNamedValue(part->checksums(), algorithm.GetHeaderName()), &checksum);
    if (is_composite) {
      combined += checksum;
    } else {
      combined = algorithm.CombineCrcs(combined, checksum, part->size());
    }
  }
  if (!is_composite) return absl::Base64Escape(combined);
  return absl::StrCat(absl::Base64Escape(algorithm.Compute(combined)), "-", parts.size());
}

NamedValues ComputeObjectChecksums(const NamedValues& settings, const Parts& parts) {
  NamedValues checksums;
  const auto* algorithm = FindChecksumAlgorithm(GetNamedValue(settings, kChecksumAlgorithmHeader));
  if (algorithm == nullptr) return checksums;
  const std::string type = GetNamedValue(settings, kChecksumTypeHeader);
  AddNamedValue(checksums, algorithm->GetHeaderName(),
                CombineChecksums(*algorithm, type == kCompositeChecksum, parts));
  AddNamedValue(checksums, kChecksumTypeHeader, type);
  return checksums;
}

// Checks what the request's headers state about the whole object.
absl::Status VerifyObject(const FieldMap& headers, size_t part_count, uint64_t size,
                          const NamedValues& checksums) {
  const std::string type = GetNamedValue(checksums, kChecksumTypeHeader);
  if (headers.Contains(kChecksumTypeHeader) && headers.Get(kChecksumTypeHeader) != type) {
    return MakeS3Error(kInvalidRequest, absl::StrCat("the upload was created with ",
                                                     kChecksumTypeHeader, "=\"", type, "\""));
  }
  const std::string suffix = absl::StrCat("-", part_count);
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    const std::string name = algorithm->GetHeaderName();
    const std::string actual = GetNamedValue(checksums, name);
    const std::string* expected = headers.Find(name);
    if (expected != nullptr && *expected != actual && *expected + suffix != actual) {
      return MakeS3Error(kBadDigest,
                         absl::StrCat("the parts do not match ", name, ": actual=", actual));
    }
  }
  const std::string* expected_size = headers.Find("x-amz-mp-object-size");
  if (expected_size == nullptr || ParseDecimal(*expected_size) == size) return absl::OkStatus();
  return MakeS3Error(kInvalidRequest,
                     absl::StrCat("the parts do not match x-amz-mp-object-size: actual=", size));
}

absl::StatusOr<proto::CompleteUploadRequest> MakeCompleteRequest(
    const Call& call, const std::vector<CompletedPart>& listed_parts,
    const proto::ListPartsResponse& stored, const Parts& parts) {
  auto request = call.MakeRequest<proto::CompleteUploadRequest>();
  request.set_upload_id(stored.upload().upload_id());
  request.set_etag(ComputeMultipartEtag(listed_parts));
  ASSIGN_OR_RETURN(*request.mutable_precondition(), ParsePrecondition(call.headers));
  *request.mutable_checksums() =
      ComputeObjectChecksums(stored.upload().attributes().checksums(), parts);
  uint64_t size = 0;
  for (const proto::PartRecord* part : parts) size += part->size();
  RETURN_IF_ERROR(VerifyObject(call.headers, parts.size(), size, request.checksums()));
  for (const proto::PartRecord* part : parts) {
    proto::CompleteUploadRequest::Part& entry = *request.add_parts();
    entry.set_part_number(part->part_number());
    entry.set_etag(part->etag());
  }
  return request;
}

Task<absl::Status> SendCompleteResult(Call& call, const std::string& etag,
                                      const NamedValues& checksums) {
  XmlWriter xml("CompleteMultipartUploadResult");
  xml.Add("Location", call.target.GetRequestPath());
  xml.Add("Bucket", call.target.bucket);
  xml.Add("Key", call.target.key);
  xml.Add("ETag", QuoteEtag(etag));
  AddChecksumElements(checksums, xml);
  return call.Send(xml.Finish());
}

// An object keeps its parts' ETags only as the digest in its own ETag.
bool ConsistsOfParts(const proto::ObjectRecord& object,
                     const std::vector<CompletedPart>& listed_parts) {
  const auto is_same = [](const CompletedPart& listed, const proto::ObjectPart& stored) {
    return listed.etag.size() == 2 * kMd5.size_bytes &&
           listed.etag == EncodeHex(absl::HexStringToBytes(listed.etag)) &&
           HasNumberAndChecksums(listed, stored);
  };
  return std::ranges::equal(listed_parts, object.parts(), is_same) &&
         ComputeMultipartEtag(listed_parts) == object.etag();
}

// A client that missed the response to its completion repeats it. Its precondition is not evaluated
// again, because the first request has replaced the object that it describes.
Task<absl::Status> RepeatCompleteResult(Call& call, std::string upload_id,
                                        const std::vector<CompletedPart>& listed_parts) {
  CO_RETURN_IF_ERROR(ParsePrecondition(call.headers).status());
  auto request = call.MakeRequest<proto::LookupObjectRequest>();
  request.set_completed_upload_id(upload_id);
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await call.backend.meta().Call(std::move(request)));
  const proto::ObjectRecord& object = lookup.object();
  if (object.upload_id() != upload_id || !ConsistsOfParts(object, listed_parts)) {
    co_return call.CheckOutcome(proto::OBJECT_NO_SUCH_UPLOAD);
  }
  const NamedValues& checksums = object.attributes().checksums();
  CO_RETURN_IF_ERROR(VerifyObject(call.headers, listed_parts.size(), object.size(), checksums));
  co_return co_await SendCompleteResult(call, object.etag(), checksums);
}

void AddPart(const proto::PartRecord& part, XmlWriter& xml) {
  xml.Open("Part");
  xml.Add("PartNumber", part.part_number());
  xml.Add("LastModified", FormatTimestamp(part.modified_at_unix_ms()));
  xml.Add("ETag", QuoteEtag(part.etag()));
  xml.Add("Size", part.size());
  AddChecksumElements(part.checksums(), xml);
  xml.Close();
}

XmlWriter StartUploadDocument(absl::string_view root_name, const Call& call,
                              const std::string& upload_id) {
  XmlWriter xml(root_name);
  xml.Add("Bucket", call.target.bucket);
  xml.Add("Key", call.target.key);
  xml.Add("UploadId", EncodeHex(upload_id));
  return xml;
}

}  // namespace

Task<absl::Status> CreateMultipartUpload(Call& call) {
  auto request = call.MakeRequest<proto::CreateUploadRequest>();
  // The ID starts with the time, so that the uploads of one key are listed oldest first.
  const RawId id{.high = static_cast<uint64_t>(absl::GetCurrentTimeNanos()),
                 .low = RawId::Generate().low};
  request.set_upload_id(id.ToBytes());
  proto::ObjectAttributes& attributes = *request.mutable_attributes();
  CO_ASSIGN_OR_RETURN(attributes, ParseAttributes(call.headers));
  CO_ASSIGN_OR_RETURN(*attributes.mutable_checksums(), ParseChecksumSettings(call.headers));
  CO_RETURN_IF_ERROR((co_await call.CallMeta(request)).status());
  HttpResponse response =
      StartUploadDocument("InitiateMultipartUploadResult", call, request.upload_id()).Finish();
  AddHeaders(attributes.checksums(), response.headers);
  co_return co_await call.Send(std::move(response));
}

Task<absl::Status> CompleteMultipartUpload(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body,
                      co_await ReadXmlBody(call, /*has_object_checksum=*/true));
  CO_ASSIGN_OR_RETURN(const std::vector<CompletedPart> listed_parts, ParseCompleteDocument(body));
  auto list = call.MakeRequest<proto::ListPartsRequest>();
  CO_ASSIGN_OR_RETURN(*list.mutable_upload_id(), call.GetUploadId());
  list.set_max_parts(kMaxPartCount);
  list.set_with_restored_extents(true);
  CO_ASSIGN_OR_RETURN(const auto stored, co_await call.backend.meta().Call(list));
  if (stored.outcome() == proto::OBJECT_NO_SUCH_UPLOAD) {
    co_return co_await RepeatCompleteResult(call, list.upload_id(), listed_parts);
  }
  CO_RETURN_IF_ERROR(call.CheckOutcome(stored.outcome()));
  CO_ASSIGN_OR_RETURN(const Parts parts, MatchParts(listed_parts, stored));
  CO_ASSIGN_OR_RETURN(const auto request, MakeCompleteRequest(call, listed_parts, stored, parts));
  CO_RETURN_IF_ERROR(co_await VerifyRestoredParts(call.backend, parts));
  const auto response = co_await call.backend.meta().Call(request);
  // The size of the object's record is the only limit that the gateway has not checked.
  if (absl::IsInvalidArgument(response.status())) {
    co_return MakeS3Error(kEntityTooLarge, response.status().message());
  }
  CO_ASSIGN_OR_RETURN(const auto completed, response);
  // An earlier attempt of this request may have committed since the listing.
  if (completed.outcome() == proto::OBJECT_NO_SUCH_UPLOAD) {
    co_return co_await RepeatCompleteResult(call, list.upload_id(), listed_parts);
  }
  CO_RETURN_IF_ERROR(call.CheckOutcome(completed.outcome()));
  if (completed.may_expire()) {
    uint64_t size = 0;
    for (const proto::PartRecord* part : parts) size += part->size();
    co_await DescribeExpiration(call, size, completed.modified_at_unix_ms());
  }
  co_return co_await SendCompleteResult(call, request.etag(), request.checksums());
}

Task<absl::Status> AbortMultipartUpload(Call& call) {
  auto request = call.MakeRequest<proto::AbortUploadRequest>();
  CO_ASSIGN_OR_RETURN(*request.mutable_upload_id(), call.GetUploadId());
  CO_RETURN_IF_ERROR((co_await call.CallMeta(std::move(request))).status());
  co_return co_await call.Send({.status_code = 204});
}

Task<absl::Status> ListParts(Call& call) {
  auto request = call.MakeRequest<proto::ListPartsRequest>();
  CO_ASSIGN_OR_RETURN(*request.mutable_upload_id(), call.GetUploadId());
  CO_ASSIGN_OR_RETURN(const uint32_t max_parts,
                      call.GetLimitParameter("max-parts", kMaxListEntryCount));
  request.set_max_parts(max_parts);
  if (!call.target.query.Get("part-number-marker").empty()) {
    CO_ASSIGN_OR_RETURN(const uint32_t marker,
                        call.GetLimitParameter("part-number-marker", kMaxPartCount));
    request.set_after_part_number(marker);
  }
  CO_ASSIGN_OR_RETURN(const auto page, co_await call.CallMeta(request));
  XmlWriter xml = StartUploadDocument("ListPartsResult", call, request.upload_id());
  AddAccountElement("Initiator", xml);
  AddAccountElement("Owner", xml);
  xml.Add("StorageClass", GetStorageClass(false, page.upload().attributes().storage_class()));
  AddChecksumSettings(page.upload(), xml);
  xml.Add("PartNumberMarker", request.after_part_number());
  xml.Add("MaxParts", max_parts);
  xml.AddBool("IsTruncated", page.truncated());
  if (!page.parts().empty()) xml.Add("NextPartNumberMarker", page.parts().rbegin()->part_number());
  for (const proto::PartRecord& part : page.parts()) AddPart(part, xml);
  co_return co_await call.Send(xml.Finish());
}

}  // namespace stripeline::gateway
