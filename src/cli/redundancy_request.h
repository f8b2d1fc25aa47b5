#pragma once

#include "cli/command.h"
#include "client/archiver_client.h"

namespace stripeline {

// Returns a report that is not counted if no archiver leader answers.
inline Task<proto::RedundancyReport> FetchRedundancy(const ClientContext& context) {
  // Above the time for which the leader waits for a complete count.
  constexpr Duration kTimeout = 7s;
  ArchiverClient client(context.executor, context.tls, context.config);
  const auto report = co_await client.Call<proto::RedundancyReport>(proto::GetRedundancyRequest(),
                                                                    {.total_timeout = kTimeout});
  co_return report.value_or(proto::RedundancyReport());
}

}  // namespace stripeline
