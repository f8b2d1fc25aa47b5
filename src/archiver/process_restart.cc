#include "archiver/process_restart.h"

#include "net/process_restart.h"

namespace stripeline {

Task<absl::Status> RestartProcess() { co_return ExecuteSameCommand(); }

}  // namespace stripeline
