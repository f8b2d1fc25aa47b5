#include "meta/node_request_filter.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <memory>

#include "packing/block_origin.h"

namespace stripeline {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// A field of two bytes can take over 100 once parsed. The largest valid request, a registration
// of 100 disks that each list all of them, has about 40,000 fields.
constexpr int kMaxFieldCount = 200'000;

// Adds the fields of one message and of its nested messages to `field_count`, without allocating.
// Returns false if the message is malformed or too deep, or `field_count` exceeds kMaxFieldCount.
// NOLINTNEXTLINE(misc-no-recursion): `input` limits the depth.
bool CountFields(const Descriptor& type, CodedInputStream& input, int& field_count) {
  while (const uint32_t tag = input.ReadTag()) {
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    if (++field_count > kMaxFieldCount || wire_type == WireFormatLite::WIRETYPE_START_GROUP) {
      return false;
    }
    const auto* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    if (field == nullptr || field->message_type() == nullptr ||
        wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    const CodedInputStream::Limit limit = input.ReadLengthAndPushLimit();
    if (!input.IncrementRecursionDepth() ||
        !CountFields(*field->message_type(), input, field_count)) {
      return false;
    }
    input.DecrementRecursionDepth();
    input.PopLimit(limit);
  }
  return input.ConsumedEntireMessage();
}

}  // namespace

absl::Status FilterNodeRequest(proto::MetaRequest& request) {
  const Descriptor* type =
      proto::MetaRequest::descriptor()->file()->FindMessageTypeByName(request.method());
  if (type == nullptr) return absl::PermissionDeniedError("unknown metadata method");
  const std::unique_ptr<google::protobuf::Message> body(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
  CodedInputStream input(reinterpret_cast<const uint8_t*>(request.body().data()),
                         static_cast<int>(request.body().size()));
  int field_count = 0;
  if (!CountFields(*type, input, field_count) || !body->ParseFromString(request.body())) {
    return absl::InvalidArgumentError(
        absl::StrCat(request.method(), ": the body of ", request.body().size(),
                     " bytes is malformed or has more than ", kMaxFieldCount, " fields"));
  }
  if (auto* offer = dynamic_cast<proto::OfferFilesRequest*>(body.get())) {
    for (auto& [index, origin] : *offer->mutable_origins()) origin = StripRanges(origin);
  }
  body->DiscardUnknownFields();
  request.DiscardUnknownFields();
  request.set_body(body->SerializeAsString());
  return absl::OkStatus();
}

}  // namespace stripeline
