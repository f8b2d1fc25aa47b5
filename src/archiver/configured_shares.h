#pragma once

#include <absl/time/time.h>

#include <optional>

#include "archiver/nightly_window.h"
#include "config/cluster_config.h"
#include "dispatch/share_overrides.h"

namespace stripeline {

// The shares of a configuration, which may have others for its nightly window.
struct ShareSchedule {
  // A lower share is applied this long before its time, so that the links have it by then.
  static constexpr Duration kLeadTime = 5s;

  ConfiguredShares day;
  ConfiguredShares night;
  std::optional<NightlySchedule> nightly;  // Absent if `night` equals `day`.

  ConfiguredShares GetSharesAt(absl::Time now) const;
};

// Returns InvalidArgument if a `link_share` gives a link a cap that control traffic alone can
// exceed.
absl::Status CheckConfiguredCaps(const ClusterConfig& config);

// `config` has passed CheckConfiguredCaps.
ShareSchedule MakeShareSchedule(const ClusterConfig& config);

// Reads the file again, since a standby may have started long before the shares were edited. Keeps
// the shares of `startup_config` if the file has become invalid.
ShareSchedule LoadShareSchedule(const ClusterConfig& startup_config);

}  // namespace stripeline
