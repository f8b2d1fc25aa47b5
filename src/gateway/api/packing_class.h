#pragma once

#include "gateway/api/call.h"
#include "gateway/storage/packing_class.h"

namespace stripeline::gateway {

// Returns the class of an upload to the target of `call`.
Task<PackingClass> ChoosePackingClass(Call& call, const proto::ObjectAttributes& attributes);

}  // namespace stripeline::gateway
