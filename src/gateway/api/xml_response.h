#pragma once

// Sends a long XML document in chunks while it is written, so that a client that does not read
// holds little of the gateway's memory.

#include "gateway/api/call.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {

// Sends what `xml` holds if that is much. After that, an error can only close the connection.
Task<absl::Status> FlushXmlIfLarge(Call& call, XmlWriter& xml);

// Closes `xml` and sends the rest of it.
Task<absl::Status> FinishXmlResponse(Call& call, XmlWriter& xml);

}  // namespace stripeline::gateway
