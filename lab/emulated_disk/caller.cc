#include "caller.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace emulated_disk {
namespace {

constexpr auto kBlockTimeout = std::chrono::milliseconds(100);
constexpr auto kBlockPollInterval = std::chrono::microseconds(50);

std::optional<uint64_t> SumVectorLengths(pid_t thread_id, uint64_t address, uint64_t count) {
  if (count > UIO_MAXIOV) return std::nullopt;
  std::vector<iovec> segments(count);
  const iovec local{segments.data(), count * sizeof(iovec)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in the other process.
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) < 0) return std::nullopt;
  uint64_t length = 0;
  for (const iovec& segment : segments) length += segment.iov_len;
  return length;
}

}  // namespace

uint16_t GetIoClass(pid_t thread_id) {
  std::string name;
  std::ifstream("/proc/" + std::to_string(thread_id) + "/comm") >> name;
  if (name == "disk-read") return 1;
  if (name == "disk-write") return 2;
  if (name == "disk-repair") return 3;
  return name == "disk-scrub" || name == "disk-control" ? 4 : 0;
}

std::optional<uint64_t> GetSystemCallLength(pid_t thread_id) {
  const auto deadline = std::chrono::steady_clock::now() + kBlockTimeout;
  while (true) {
    std::ifstream file("/proc/" + std::to_string(thread_id) + "/syscall");
    // The file holds "running" between the thread's request and its sleep.
    if (file.peek() == 'r' && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kBlockPollInterval);
      continue;
    }
    long number = 0;
    uint64_t descriptor = 0;
    uint64_t address = 0;
    uint64_t count = 0;
    if (!(file >> number >> std::hex >> descriptor >> address >> count)) return std::nullopt;
    switch (number) {
      case SYS_read:
      case SYS_write:
      case SYS_pread64:
      case SYS_pwrite64:
        return count;
      case SYS_readv:
      case SYS_writev:
      case SYS_preadv:
      case SYS_pwritev:
      case SYS_preadv2:
      case SYS_pwritev2:
        return SumVectorLengths(thread_id, address, count);
      default:
        return std::nullopt;
    }
  }
}

}  // namespace emulated_disk
