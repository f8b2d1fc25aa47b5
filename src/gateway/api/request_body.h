#pragma once

#include <optional>
#include <span>
#include <string>

#include "gateway/api/call.h"
#include "gateway/s3/chunked_decoder.h"
#include "gateway/s3/payload.h"

namespace stripeline::gateway {

// A stream of bytes to store.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Fills `buffer` and returns the byte count, which is less than its size only at the end.
  virtual Task<absl::StatusOr<size_t>> Read(std::span<char> buffer) = 0;

  // Checks that the stream has ended, and returns its trailer fields.
  virtual Task<absl::StatusOr<FieldMap>> Finish() = 0;
};

// A request's payload, without its aws-chunked framing. The caller checks the payload's digests.
class RequestBody final : public ByteSource {
 public:
  static absl::StatusOr<RequestBody> Open(Call& call);

  const PayloadSpec& spec() const { return spec_; }

  Task<absl::StatusOr<size_t>> Read(std::span<char> buffer) override;
  Task<absl::StatusOr<FieldMap>> Finish() override;

 private:
  RequestBody(Call& call, PayloadSpec spec);

  HttpExchange& exchange_;
  PayloadSpec spec_;
  std::optional<ChunkedDecoder> decoder_;
  std::string encoded_;
  std::string decoded_;  // Not returned yet.
};

// Reads and verifies a body of at most kMaxXmlBodyBytes. If `has_object_checksum`, the
// x-amz-checksum-* headers describe an object and not this body.
Task<absl::StatusOr<std::string>> ReadXmlBody(Call& call, bool has_object_checksum = false);

// Returns an error unless the body is empty and matches the digests that the request declares.
Task<absl::Status> VerifyEmptyBody(Call& call);

}  // namespace stripeline::gateway
