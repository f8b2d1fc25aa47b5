#pragma once

#include "meta/background_writer.h"

namespace stripeline {

// Sends the releases of metadata/release_outbox.h to the owners of their blocks, each after a
// witness round that began after it was queued. `writer` must outlive the task.
Task<void> SendReleasesForever(BackgroundWriter& writer);

}  // namespace stripeline
