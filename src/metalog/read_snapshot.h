#pragma once

#include <memory>

#include "metadata/key_value.h"

namespace stripeline {

// An immutable view of the store. Thread-safe, so long scans can run on a blocking pool.
using ReadSnapshot = std::shared_ptr<const KeyValueReader>;

}  // namespace stripeline
