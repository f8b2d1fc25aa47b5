#pragma once

#include "gateway/api/call.h"
#include "gateway/storage/sharing_policy.h"

namespace stripeline::gateway {

// Returns the class of an upload to the target of `call`.
Task<PackingClass> ChoosePackingClass(Call& call, const proto::ObjectAttributes& attributes);

}  // namespace stripeline::gateway
