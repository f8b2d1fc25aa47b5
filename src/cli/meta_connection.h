#pragma once

#include "cli/command.h"
#include "client/cluster_view.h"
#include "client/meta_client.h"

namespace stripeline {

// A command's connection to `meta`. Call `cluster.Refresh()` before using the view.
struct MetaConnection {
  explicit MetaConnection(const ClientContext& context)
      : meta(context.executor, context.tls, context.config), cluster(context.executor, meta) {}

  MetaClient meta;
  ClusterViewWatcher cluster;
};

}  // namespace stripeline
