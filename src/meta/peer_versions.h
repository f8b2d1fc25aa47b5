#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

// The protocol version of each process, by its latest request.
class PeerVersionTable {
 public:
  // A process that was last seen with the previous version may only be paused, and counts for this
  // long. So does one that has not been seen.
  static constexpr Duration kSilenceTimeout = 10min;

  void RecordPeer(const std::string& name, uint32_t protocol_version, TimePoint time);

  proto::ListPeerVersionsResponse ListPeers(TimePoint now) const;
  // Adds the result of another member's ListPeers.
  void MergePeers(const proto::ListPeerVersionsResponse& peers, TimePoint now);

  // Returns the lowest version that a recorded process, or one of `expected_names`, may run. Every
  // running process has had to contact a member since `start_time`.
  uint32_t GetLowestVersion(const std::vector<std::string>& expected_names, TimePoint start_time,
                            TimePoint now) const;

 private:
  struct Entry {
    uint32_t protocol_version = 0;
    TimePoint time = TimePoint::min();
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

// Tells 0.2.1 from earlier releases, none of which sends a protocol version. An earlier node
// declares its release; an earlier gateway or archiver polls the cluster view without pages.
class ReleaseFilter {
 public:
  // Returns Unavailable if this request of `peer_name`, or its latest one that showed its release,
  // is from 0.2.0 or earlier. The peer then tries other members, so that one member upgraded by
  // mistake fails no request.
  absl::Status CheckRequest(const KeyValueReader& state, const std::string& peer_name,
                            const proto::MetaRequest& request);

 private:
  absl::flat_hash_set<std::string> refused_names_;
};

}  // namespace stripeline
