#include "gateway/api/copy_source.h"

#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/http/date.h"
#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

absl::StatusOr<Target> ParseSourceTarget(const FieldMap& headers) {
  const std::string source = headers.Get("x-amz-copy-source");
  absl::StatusOr<Target> target = ParseTarget(absl::StrCat("/", absl::StripPrefix(source, "/")));
  if (!target.ok() || target->key.empty() || !ValidateBucketName(target->bucket).ok()) {
    return MakeS3Error(kInvalidArgument, "x-amz-copy-source must be BUCKET/KEY, percent-encoded");
  }
  if (!target->repeated_parameters.empty()) {
    return MakeS3Error(kInvalidArgument, "x-amz-copy-source repeats a query parameter");
  }
  for (const auto& [name, value] : target->query) {
    if (name != "versionId" || value != "null") {
      return MakeS3Error(kNotImplemented, "x-amz-copy-source supports only ?versionId=null");
    }
  }
  return target;
}

absl::StatusOr<ByteRange> ParseSourceRange(const FieldMap& headers, uint64_t object_size) {
  const std::string* text = headers.Find("x-amz-copy-source-range");
  if (text == nullptr) return ByteRange{.offset = 0, .length = object_size};
  const std::optional<RangeSpec> range = ParseRange(*text);
  if (!range || !range->first || !range->last) {
    return MakeS3Error(kInvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST");
  }
  if (*range->last >= object_size) {
    return MakeS3Error(*range->first < object_size ? kInvalidArgument : kInvalidRequest,
                       absl::StrCat("x-amz-copy-source-range ends at ", *range->last,
                                    " but object_size=", object_size));
  }
  return range->Resolve(object_size);
}

// A read ignores an invalid or future date. A copy must not, because it overwrites its destination.
absl::Status CheckSourceConditions(const Call& call, const proto::ObjectRecord& object) {
  for (const char* name :
       {"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"}) {
    if (call.headers.Contains(name) && !ParseHttpDate(call.headers.Get(name))) {
      return MakeS3Error(kNotImplemented, absl::StrCat(name, " supports only an HTTP date"));
    }
  }
  const ConditionResult result = EvaluateConditions(
      call.headers, "x-amz-copy-source-", GetValidators(object), /*now=*/absl::InfiniteFuture());
  if (result == ConditionResult::kProceed) return absl::OkStatus();
  return call.CheckOutcome(proto::OBJECT_PRECONDITION_FAILED);
}

}  // namespace

Task<absl::StatusOr<std::unique_ptr<CopySource>>> CopySource::Open(Call& call) {
  CO_ASSIGN_OR_RETURN(Target target, ParseSourceTarget(call.headers));
  CO_RETURN_IF_ERROR(call.CheckPermissions(kGetPermission));
  CO_RETURN_IF_ERROR(call.CheckBucketAccess(target.bucket));
  proto::LookupObjectRequest request;
  request.set_bucket(target.bucket);
  request.set_key(target.key);
  request.set_max_block_count(1);
  request.set_with_version(true);
  LimitLookupToRange(ParseRange(call.headers.Get("x-amz-copy-source-range")), request);
  CO_ASSIGN_OR_RETURN(auto lookup, co_await call.CallMeta(std::move(request)));
  CO_RETURN_IF_ERROR(CheckSourceConditions(call, lookup.object()));
  CO_ASSIGN_OR_RETURN(const ByteRange range,
                      ParseSourceRange(call.headers, lookup.object().size()));
  co_return std::make_unique<CopySource>(call, std::move(target), std::move(lookup), range);
}

CopySource::CopySource(Call& call, Target target, proto::LookupObjectResponse lookup,
                       ByteRange range)
    : call_(call),
      target_(std::move(target)),
      lookup_(std::move(lookup)),
      size_(range.length),
      reader_(call.backend, lookup_, range.offset, range.length, target_.bucket) {}

proto::SourceVersion CopySource::GetVersion() const {
  proto::SourceVersion source;
  source.set_bucket(target_.bucket);
  source.set_key(target_.key);
  source.set_version(lookup_.version());
  return source;
}

Task<absl::StatusOr<size_t>> CopySource::Read(std::span<char> buffer) {
  CO_RETURN_IF_ERROR(call_.CheckClientIsConnected());
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size()) {
    if (slice_offset_ == slice_.size()) {
      if (reader_.is_finished()) break;
      absl::StatusOr<ByteBuffer> slice = co_await reader_.ReadNextSlice();
      if (absl::IsNotFound(slice.status())) co_return MakeSourceChangedError();
      if (!slice.ok()) co_return absl::UnavailableError(slice.status().message());
      slice_ = *std::move(slice);
      slice_offset_ = 0;
    }
    const size_t byte_count =
        slice_.view().copy(&buffer[filled_bytes], buffer.size() - filled_bytes, slice_offset_);
    slice_offset_ += byte_count;
    filled_bytes += byte_count;
  }
  co_return filled_bytes;
}

Task<absl::StatusOr<FieldMap>> CopySource::Finish() {
  CO_RETURN_IF_ERROR(call_.CheckClientIsConnected());
  co_return FieldMap();
}

}  // namespace stripeline::gateway
