#pragma once

// A flow connection starts with kFlowMarker in the clear and the TLS handshake. Each flow on it is
// a record with a FlowHeader, then the payload in records of ChooseRecordBytes. When the receiver
// has read all of that, it answers with kFlowMarker, and the connection may carry another flow.
//
// If a connection breaks, the sender opens another and continues with the first record that the
// receiver's kernel has not acknowledged. Linux keeps acknowledged bytes readable after a reset, so
// the receiver reads the old connection up to that record, and skips what it gets twice.

#include <boost/endian/buffers.hpp>
#include <cstdint>

namespace stripeline {

// Tells a flow from an RPC connection, which starts with a TLS record type, on the same port. A
// change of the flow protocol takes a new marker.
inline constexpr char kFlowMarker = 'F';

// In FlowHeader::flow_index: a record with a FlowResumption follows the header. A node of protocol
// version 2 finds no such flow, and resets the connection.
inline constexpr uint32_t kResumedFlowBit = uint32_t{1} << 31;

inline constexpr uint64_t kFrameSizeUnitBytes = 4096;

// Every bit pattern is valid; the receiver accepts only a flow that its own task lists.
struct FlowHeader {
  boost::endian::little_uint64_buf_t task_id;
  boost::endian::little_uint32_buf_t flow_index;
  boost::endian::little_uint64_buf_t payload_bytes;
  // Non-zero if a frame has several segments, which the receiver's kernel acknowledges by itself.
  // A frame is then shorter than this many kFrameSizeUnitBytes. Protocol version 2 sends 1.
  boost::endian::little_uint8_buf_t long_frame_size;
};

struct FlowResumption {
  boost::endian::little_uint32_buf_t connection_index;  // 0 is the flow's first connection.
  boost::endian::little_uint64_buf_t payload_offset;
};

}  // namespace stripeline
