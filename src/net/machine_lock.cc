#include "net/machine_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <boost/crc.hpp>
#include <cerrno>

#include "config/failure_domains.h"
#include "config/files.h"
#include "net/certificates.h"

namespace stripeline {
namespace {

uint32_t ComputeHash(std::string_view bytes) {
  boost::crc_32_type hash;
  hash.process_bytes(bytes.data(), bytes.size());
  return hash.checksum();
}

// An abstract socket name needs no shared directory, and is released when its process ends.
absl::StatusOr<FileDescriptor> LockNetworkNamespace(const std::string& lock_name,
                                                    const ProcessConfig& process) {
  sockaddr_un address{.sun_family = AF_UNIX};
  absl::SNPrintF(&address.sun_path[1], sizeof(address.sun_path) - 1, "%s", lock_name);
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock.is_open()) return MakeErrnoStatus("socket");
  if (bind(lock.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) return lock;
  if (errno != EADDRINUSE) return MakeErrnoStatus("cannot lock the machine");
  return MakeSharedMachineError(process, "another " + GetRoleName(process.role) + " process");
}

// The file of a namespace is one inode for all containers that share the namespace. It takes only
// read locks. So `lock_name` selects a range, each PID namespace locks the byte at its own inode
// number, and a lock elsewhere in that range reveals another container. Returns whether there is
// such a lock.
absl::StatusOr<bool> LockNamespaceFile(const FileDescriptor& file, const std::string& lock_name) {
  constexpr off_t kRangeBytes = off_t{1} << 32U;
  constexpr uint32_t kRangeCount = 1U << 30U;
  if (!file.is_open()) return MakeErrnoStatus("open");
  struct stat pid_namespace{};
  if (stat("/proc/self/ns/pid", &pid_namespace) != 0) return MakeErrnoStatus("stat ns/pid");
  const off_t begin = (ComputeHash(lock_name) % kRangeCount) * kRangeBytes;
  const off_t own_offset = begin + static_cast<uint32_t>(pid_namespace.st_ino);
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = own_offset, .l_len = 1};
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return MakeErrnoStatus("F_OFD_SETLK");
  for (const auto& [start, end] :
       {std::pair(begin, own_offset), std::pair(own_offset + 1, begin + kRangeBytes)}) {
    lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = end - start};
    if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return MakeErrnoStatus("F_OFD_GETLK");
    if (lock.l_type != F_UNLCK) return true;
  }
  return false;
}

}  // namespace

absl::StatusOr<std::vector<FileDescriptor>> LockMachine(const ClusterConfig& config,
                                                        const ProcessConfig& process) {
  std::vector<FileDescriptor> locks;
  if (!NeedsOwnMachine(config, process)) return locks;
  ASSIGN_OR_RETURN(const std::string ca_certificate,
                   ReadWholeFile(config.GetCaCertificatePath(), kMaxPemFileBytes));
  std::string lock_name =
      absl::StrFormat("stripeline-%08x-%s", ComputeHash(ca_certificate), GetRoleName(process.role));
  if (process.group != kRootGroup) absl::StrAppend(&lock_name, "-", process.group);
  ASSIGN_OR_RETURN(locks.emplace_back(), LockNetworkNamespace(lock_name, process));
  // Containers usually share at least one of these two with their machine.
  for (const char* path : {"/proc/self/ns/user", "/proc/self/ns/time"}) {
    const absl::StatusOr<bool> is_shared =
        LockNamespaceFile(locks.emplace_back(open(path, O_RDONLY | O_CLOEXEC)), lock_name);
    // An old kernel or a security policy must not stop a role that has its own machine.
    if (!is_shared.ok()) {
      spdlog::warn("cannot detect other containers with {}: {}", path,
                   is_shared.status().ToString());
    } else if (*is_shared) {
      return MakeSharedMachineError(
          process, "a " + GetRoleName(process.role) + " process in another container");
    }
  }
  return locks;
}

}  // namespace stripeline
