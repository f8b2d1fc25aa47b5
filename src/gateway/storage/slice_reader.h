#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "gateway/storage/backend.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// Where a block's bytes are, as last looked up. The reads of one block share it and refresh it.
struct BlockLocation {
  proto::BlockRecord block;
  std::optional<proto::StripeDetail> stripe;  // Looked up only once a read may have to decode.
  bool is_cached = false;    // Its reads use the slice cache, and equal ones share a request.
  bool is_committed = true;  // If not, `meta` has no record of the block, and `block` is final.
  // `block` is an unconfirmed hint. An absent copy then ends a read with NotFound, unreported.
  bool is_speculative = false;
};

std::shared_ptr<BlockLocation> LocateUncommittedBlock(const proto::WrittenBlock& written);

// Returns exactly the written bytes of a non-empty range of a block, at most kSliceBytes.
//
// Reads from the copy that is expected to answer first, or decodes from ten other pieces if that is
// cheaper. A source that fails is replaced at once. A late one is hedged, but only after the read
// has waited as long as the alternative takes, so hedges at most double the load on a slow link.
// While nodes keep sending, hedges also need admission by Backend::hedge_limiter.
// When the known sources are exhausted, it looks the block up again. See journal/read-path.md.
//
// Holds `read_ahead_permit` until the read ends or its sources have failed or are silent.
// Returns NotFound if the block has been deleted, and Unavailable after a timeout.
Task<absl::StatusOr<ByteBuffer>> ReadSlice(Backend& backend,
                                           std::shared_ptr<BlockLocation> location, uint64_t offset,
                                           uint64_t length,
                                           InFlightLimiter::Permit read_ahead_permit = nullptr);

}  // namespace stripeline::gateway
