#pragma once

// A few prefixes that cover the keys in a packed block, so that a selection by prefix need not list
// objects. See journal/prefix-selection.md.

#include <cstdint>
#include <string_view>

#include "proto/records.pb.h"

namespace stripeline {

enum class PrefixMatch : uint8_t { kNoKey, kSomeKey, kUnknown };

// Returns whether `summary` has changed.
bool AddKey(std::string_view key, proto::KeySummary& summary);

// Returns whether a key that was added starts with `prefix`.
PrefixMatch MatchPrefix(const proto::KeySummary& summary, std::string_view prefix);

}  // namespace stripeline
