#include "striping/block.h"

namespace stripeline {

const char* GetSkipReasonName(SkipReason reason) {
  switch (reason) {
    case SkipReason::kRemainder:
      return "remainder";
    case SkipReason::kNoSpaceFreed:
      return "no-space-freed";
    case SkipReason::kNoLiveReplica:
      break;
  }
  return "no-live-replica";
}

}  // namespace stripeline
