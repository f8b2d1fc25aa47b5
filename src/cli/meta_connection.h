#pragma once

#include "cli/command.h"
#include "client/cluster_view.h"
#include "client/meta_groups.h"

namespace stripeline {

// A command's connection to `meta`. Call `cluster.Refresh()` before using the view.
struct MetaConnection {
  explicit MetaConnection(const ClientContext& context)
      : groups(context.executor, context.tls, context.config), cluster(context.executor, meta) {
    meta.RequireAllGroups();
  }

  MetaGroups groups;
  MetaClient& meta = groups.root();
  ClusterViewWatcher cluster;
};

}  // namespace stripeline
