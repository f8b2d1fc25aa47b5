#pragma once

#include <cstdint>

namespace stripeline {

// CMakeLists.txt reads the package's version from this line.
inline constexpr const char* kVersion = "0.3.0";

// The version of the messages and stored records that this build has. Peers exchange it in the TLS
// handshake. The *cluster version*, ClusterRecord.format_version, rises to it once every process
// has it (meta/version_gate.h). Send or store what the previous version would misread only then.
inline constexpr uint32_t kProtocolVersion = 3;

// That of release 0.2.1, the only one whose processes can run beside these. It sends no version.
inline constexpr uint32_t kPreviousProtocolVersion = 2;

// Follows the name of a process in the error that refuses it.
inline constexpr const char* kUnsupportedReleaseMessage =
    " runs 0.2.0 or earlier, which cannot run beside this version; upgrade the cluster to 0.2.1 "
    "first, or stop every process and then start this version";

}  // namespace stripeline
