#pragma once

// A flow connection starts with kFlowMarker in the clear and the TLS handshake. Each flow on it is
// a record with a FlowHeader, then the payload in records of ChooseRecordBytes. When the receiver
// has read all of that, it answers with kFlowMarker, and the connection may carry another flow.

#include <boost/endian/buffers.hpp>

namespace stripeline {

// Tells a flow from an RPC connection, which starts with a TLS record type, on the same port. A
// change of the flow protocol takes a new marker.
inline constexpr char kFlowMarker = 'F';

// Every bit pattern is valid; the receiver accepts only a flow that its own task lists.
struct FlowHeader {
  boost::endian::little_uint64_buf_t task_id;
  boost::endian::little_uint32_buf_t flow_index;
  boost::endian::little_uint64_buf_t payload_bytes;
  // Non-zero if a frame has several segments, which the receiver's kernel acknowledges by itself.
  boost::endian::little_uint8_buf_t has_long_frames;
};

}  // namespace stripeline
