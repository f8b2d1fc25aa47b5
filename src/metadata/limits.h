#pragma once

// The limits that the metadata service enforces on objects. The gateway checks them first, so that
// a client gets the matching S3 error.

#include <cstdint>

namespace stripeline {

inline constexpr uint64_t kMaxKeyBytes = 1024;
inline constexpr uint32_t kMaxPartCount = 10'000;
inline constexpr uint64_t kMaxBlocksPerWrite = 4096;
inline constexpr int kMaxGroupCommitCount = 1000;  // Of appends, of writes and of seals.
inline constexpr uint32_t kMaxListEntryCount = 1000;
inline constexpr uint32_t kMaxDeleteKeyCount = 1000;
inline constexpr size_t kMaxBatchedLookupCount = 32;
inline constexpr size_t kMaxLiveRangeLookups = 100;
inline constexpr size_t kMaxAccessKeyLookups = 500;

}  // namespace stripeline
