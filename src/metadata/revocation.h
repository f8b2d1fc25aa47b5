#pragma once

#include <string>

#include "metadata/reader.h"

namespace stripeline::metadata {

// A gateway authenticates a request at its header, which may be days before its commit. So each
// transaction checks its signer again. An empty `signer_access_key` is never revoked.
inline bool IsSignerRevoked(const Reader& state, const std::string& signer_access_key) {
  return state.GetOrDefault<proto::AccessKeyRecord>(MakeKey(Table::kAccessKey, signer_access_key))
      .revoked();
}

}  // namespace stripeline::metadata
