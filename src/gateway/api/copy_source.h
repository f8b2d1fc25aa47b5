#pragma once

#include <memory>
#include <string>

#include "gateway/api/request_body.h"
#include "gateway/s3/conditions.h"
#include "gateway/storage/object_reader.h"

namespace stripeline::gateway {

// The bytes that the x-amz-copy-source* headers select. As with a request body, reading fails once
// the client has closed its connection, so an abandoned copy does not overwrite a later write.
class CopySource final : public ByteSource {
 public:
  // Looks the source object up and checks its conditions.
  static Task<absl::StatusOr<std::unique_ptr<CopySource>>> Open(Call& call);

  CopySource(Call& call, Target target, proto::LookupObjectResponse lookup, ByteRange range);

  const Target& target() const { return target_; }
  // Its extents and parts may be incomplete.
  const proto::ObjectRecord& object() const { return lookup_.object(); }
  bool is_archived() const { return lookup_.archived(); }
  uint64_t size() const { return size_; }
  // Returns the condition with which the copy must commit.
  proto::SourceVersion GetVersion() const;

  Task<absl::StatusOr<size_t>> Read(std::span<char> buffer) override;
  Task<absl::StatusOr<FieldMap>> Finish() override;

 private:
  const Call& call_;
  const Target target_;
  const proto::LookupObjectResponse lookup_;
  const uint64_t size_;
  ObjectReader reader_;
  ByteBuffer slice_;
  size_t slice_offset_ = 0;
};

}  // namespace stripeline::gateway
