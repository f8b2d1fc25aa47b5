#include "striping/block.h"

namespace stripeline {

const char* GetSkipReasonName(SkipReason reason) {
  switch (reason) {
    case SkipReason::kRemainder:
      return "fewer than ten blocks left";
    case SkipReason::kNoSpaceFreed:
      return "stripe would free no space";
    case SkipReason::kNoLiveReplica:
      break;
  }
  return "no replica on a live node";
}

}  // namespace stripeline
