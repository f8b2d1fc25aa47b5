#include "net/machine_lock.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <boost/crc.hpp>
#include <cerrno>

#include "config/failure_domains.h"
#include "config/files.h"
#include "net/certificates.h"

namespace stripeline {

absl::StatusOr<FileDescriptor> LockMachine(const ClusterConfig& config,
                                           const ProcessConfig& process) {
  if (!NeedsOwnMachine(config, process)) return FileDescriptor();
  ASSIGN_OR_RETURN(const std::string ca_certificate,
                   ReadWholeFile(config.GetCaCertificatePath(), kMaxPemFileBytes));
  boost::crc_32_type cluster_hash;
  cluster_hash.process_bytes(ca_certificate.data(), ca_certificate.size());

  // An abstract socket name needs no shared directory, and is released when its process ends.
  sockaddr_un address{.sun_family = AF_UNIX};
  absl::SNPrintF(&address.sun_path[1], sizeof(address.sun_path) - 1, "stripeline-%08x-%s",
                 cluster_hash.checksum(), GetRoleName(process.role));
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock.is_open()) return MakeErrnoStatus("socket");
  if (bind(lock.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) return lock;
  if (errno != EADDRINUSE) return MakeErrnoStatus("cannot lock the machine");
  return MakeSharedMachineError(process, "another " + GetRoleName(process.role) + " process");
}

}  // namespace stripeline
