#include "gateway/api/uploads.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/api/digest_pipeline.h"
#include "gateway/api/handlers.h"
#include "gateway/api/lifecycle.h"
#include "gateway/api/packing_class.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/storage/object_writer.h"

namespace stripeline::gateway {
namespace {

absl::Status ValidateSize(const ObjectWriter& writer, uint64_t size) {
  const uint64_t max_size = std::min(kMaxUploadBytes, writer.GetMaxSize());
  if (size <= max_size) return absl::OkStatus();
  return MakeS3Error(kEntityTooLarge, absl::StrCat("size=", size, " exceeds ", max_size,
                                                   " bytes; use a multipart upload"));
}

// Returns NoSuchBucket unless the bucket exists. Needs only the key's metadata group.
Task<absl::Status> CheckBucketOfKey(Call& call) {
  auto request = call.MakeRequest<proto::LookupObjectRequest>();
  LimitLookupToRange(RangeSpec{.first = 0, .last = 0}, request);
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await call.backend.LookUpObject(std::move(request)));
  if (lookup.outcome() == proto::OBJECT_NO_SUCH_KEY) co_return absl::OkStatus();
  co_return call.CheckOutcome(lookup.outcome());
}

Task<absl::Status> TransferSlices(ByteSource& source, bool has_size, ObjectWriter& writer,
                                  DigestPipeline& digests) {
  while (!writer.is_finished()) {
    UploadSlice slice = co_await writer.AllocateSlice();
    CO_ASSIGN_OR_RETURN(const size_t byte_count, co_await source.Read(slice.bytes.span()));
    if (has_size && byte_count < slice.bytes.size()) {
      co_return MakeS3Error(kIncompleteBody, "the body is shorter than its declared length");
    }
    slice.bytes = slice.bytes.Slice(0, byte_count);
    CO_RETURN_IF_ERROR(ValidateSize(writer, writer.written_bytes() + byte_count));
    digests.Update(slice);
    CO_RETURN_IF_ERROR(co_await writer.AppendSlice(std::move(slice)));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> StoreRequestBody(Call& call, Upload upload) {
  CO_ASSIGN_OR_RETURN(RequestBody body, RequestBody::Open(call));
  if (!body.spec().size && !call.headers.Contains("transfer-encoding")) {
    co_return MakeS3Error(kMissingContentLength,
                          "an upload needs Content-Length or chunked encoding");
  }
  const DigestAlgorithm* declared = body.spec().checksum_algorithm;
  const DigestAlgorithm* required = upload.checksum_algorithm;
  if (declared != nullptr && required != nullptr && declared != required) {
    co_return MakeS3Error(kInvalidRequest, absl::StrCat("the upload uses the checksum ",
                                                        required->name, ", not ", declared->name));
  }
  CO_ASSIGN_OR_RETURN(const UploadResult result,
                      co_await Store(call, std::move(upload), body, body.spec()));
  HttpResponse response{.headers = {{"ETag", QuoteEtag(result.etag)}}};
  AddHeaders(result.checksums, response.headers);
  co_return co_await call.Send(std::move(response));
}

}  // namespace

Task<absl::StatusOr<UploadResult>> Store(Call& call, Upload upload, ByteSource& source,
                                         PayloadSpec spec) {
  const bool is_part = upload.destination.part_number() != 0;
  const PackingClass packing_class = co_await ChoosePackingClass(call, upload.attributes);
  ObjectWriter writer(call.backend, std::move(upload.destination), spec.size, packing_class);
  CO_RETURN_IF_ERROR(ValidateSize(writer, spec.size.value_or(0)));
  // The commit checks this too, but a large body should be refused before it is sent.
  if (!is_part && spec.size > kSliceBytes) CO_RETURN_IF_ERROR(co_await CheckBucketOfKey(call));
  BacklogThrottle::Ticket ticket;
  if (packing_class.is_infrequent_access) {
    CO_ASSIGN_OR_RETURN(ticket, co_await call.backend.backlog_throttle().AdmitUpload(
                                    spec.size.value_or(kSliceBytes)));
  }
  if (spec.checksum_algorithm == nullptr) spec.checksum_algorithm = upload.checksum_algorithm;

  DigestPipeline pipeline(call.backend.executor(), call.backend.compute_pool(),
                          spec.ListAlgorithms());
  CO_RETURN_IF_ERROR(co_await TransferSlices(source, spec.size.has_value(), writer, pipeline));
  CO_ASSIGN_OR_RETURN(const FieldMap trailer, co_await source.Finish());
  const DigestValues digests = co_await pipeline.Finish();
  CO_RETURN_IF_ERROR(spec.Verify(digests, trailer));

  UploadResult result{.etag = absl::BytesToHexString(digests.at(&kMd5))};
  if (const DigestAlgorithm* algorithm = spec.checksum_algorithm) {
    AddNamedValue(result.checksums, algorithm->GetHeaderName(),
                  absl::Base64Escape(digests.at(algorithm)));
    if (!is_part) AddNamedValue(result.checksums, kChecksumTypeHeader, kFullObjectChecksum);
  }
  *upload.attributes.mutable_checksums() = result.checksums;
  CO_ASSIGN_OR_RETURN(const auto committed,
                      co_await writer.Commit(digests.at(&kMd5), std::move(upload.attributes)));
  CO_RETURN_IF_ERROR(call.CheckOutcome(committed.outcome()));
  result.modified_at_unix_ms = committed.modified_at_unix_ms();
  if (committed.may_expire() && !is_part) {
    co_await DescribeExpiration(call, writer.written_bytes(), result.modified_at_unix_ms);
  }
  co_return result;
}

absl::StatusOr<Upload> DescribeObjectUpload(const Call& call) {
  Upload upload{.destination = call.MakeRequest<proto::CommitWriteRequest>()};
  ASSIGN_OR_RETURN(*upload.destination.mutable_precondition(), ParsePrecondition(call.headers));
  ASSIGN_OR_RETURN(upload.attributes, ParseAttributes(call.headers));
  ASSIGN_OR_RETURN(upload.checksum_algorithm,
                   ParseAlgorithmHeader(call.headers, kChecksumAlgorithmHeader));
  const std::string* checksum_type = call.headers.Find(kChecksumTypeHeader);
  if (checksum_type != nullptr && *checksum_type != kFullObjectChecksum) {
    return MakeS3Error(kInvalidRequest,
                       "x-amz-checksum-type must be FULL_OBJECT, except in a multipart upload");
  }
  return upload;
}

Task<absl::StatusOr<Upload>> DescribePartUpload(Call& call) {
  CO_ASSIGN_OR_RETURN(const uint32_t part_number, call.GetPartNumber());
  if (part_number == 0) co_return MakeS3Error(kInvalidArgument, "a part needs a partNumber");
  auto request = call.MakeRequest<proto::ListPartsRequest>();
  CO_ASSIGN_OR_RETURN(*request.mutable_upload_id(), call.GetUploadId());
  CO_ASSIGN_OR_RETURN(const auto found, co_await call.CallMeta(request));
  Upload upload{.destination = call.MakeRequest<proto::CommitWriteRequest>(),
                .checksum_algorithm = FindChecksumAlgorithm(GetNamedValue(
                    found.upload().attributes().checksums(), kChecksumAlgorithmHeader))};
  upload.destination.set_upload_id(request.upload_id());
  upload.destination.set_part_number(part_number);
  upload.attributes.set_storage_class(found.upload().attributes().storage_class());
  co_return upload;
}

Task<absl::Status> PutObject(Call& call) {
  CO_ASSIGN_OR_RETURN(Upload upload, DescribeObjectUpload(call));
  co_return co_await StoreRequestBody(call, std::move(upload));
}

Task<absl::Status> UploadPart(Call& call) {
  CO_ASSIGN_OR_RETURN(Upload upload, co_await DescribePartUpload(call));
  co_return co_await StoreRequestBody(call, std::move(upload));
}

}  // namespace stripeline::gateway
