#pragma once

#include <string>

#include "cli/command.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// The SELECTION of `archive run` and `archive plan`, as typed.
struct SelectionFlags {
  std::string older_than;
  std::string unread_for = "0s";
  std::string bucket;
  std::string prefix;
  std::string stripe_policy;
  std::string strategy;
  std::string stripes_from;
  bool applies_lifecycle = false;
};

// `flags` must live as long as `command`.
void AddSelectionFlags(CLI::App& command, SelectionFlags& flags);

// Parses `flags`, and resolves the names in a stripe list to block IDs. A name is a block ID,
// "BUCKET/KEY" (or "KEY" with --bucket) for an object of one block, or that followed by "@N" for
// the object's block N, counted from 0.
Task<absl::StatusOr<proto::ArchiveSelection>> ResolveSelection(ClientContext& context,
                                                               const SelectionFlags& flags);

}  // namespace stripeline
