#pragma once

// One function for each method of methods.h, such as
//
//   absl::StatusOr<proto::MetaAck> OpenWrite(Transaction&, const proto::OpenWriteRequest&);
//
// Queries take a `const Reader&`. proto/meta.proto documents their behavior. After an error the
// caller discards the transaction's writes.

#include <type_traits>

#include "metadata/methods.h"
#include "metadata/reader.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

template <MetaMethodKind Kind>
using StateAccess = std::conditional_t<IsReadOnly(Kind), const Reader&, Transaction&>;

#define STRIPELINE_DECLARE_HANDLER(name, response, kind)                        \
  absl::StatusOr<proto::response> name(StateAccess<MetaMethodKind::kind> state, \
                                       const proto::name##Request& request);
STRIPELINE_META_STATE_METHODS(STRIPELINE_DECLARE_HANDLER)
#undef STRIPELINE_DECLARE_HANDLER

}  // namespace stripeline::metadata
