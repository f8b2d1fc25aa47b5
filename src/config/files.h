#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace stripeline {

// Returns the contents of a file or pipe, or InvalidArgument if it exceeds `max_size_bytes`.
absl::StatusOr<std::string> ReadWholeFile(const std::filesystem::path& path,
                                          uint64_t max_size_bytes);

// As ReadWholeFile, for a file that a person saved: removes a UTF-8 byte order mark, and rejects
// UTF-16 with a message that says so.
absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path,
                                         uint64_t max_size_bytes);

enum class FileAccess : uint8_t { kPublic, kOwnerOnly };

// Replaces `path` atomically. Returns OK only after the file and its directory are synced.
absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                                 FileAccess access = FileAccess::kPublic);

// Creates `path` and its parents, and syncs each new directory entry.
absl::Status CreateDirectories(const std::filesystem::path& path);

// Makes the existing `directory` accessible to its owner only.
absl::Status MakeDirectoryPrivate(const std::filesystem::path& directory);

// Makes the entries of `directory` durable.
absl::Status SyncDirectory(const std::filesystem::path& directory);

}  // namespace stripeline
