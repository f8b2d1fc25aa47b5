// What the kernel tells about the thread that made a file system call.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace emulated_disk {

// Returns the class that a node gives a thread of this name, as an index of IO_CLASSES in
// disk_report.py. Any other thread counts as archival.
uint16_t GetIoClass(pid_t thread_id);

// Returns the total length of the read or write system call in which the thread waits, or nullopt
// if it waits in none, as with io_uring.
std::optional<uint64_t> GetSystemCallLength(pid_t thread_id);

}  // namespace emulated_disk
