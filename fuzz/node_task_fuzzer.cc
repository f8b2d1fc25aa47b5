// Builds a task from the input. If the validator accepts it, its steps must run without a crash or
// an out-of-range access. Flows are validated but not run, since they would need a peer.

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdint>

#include "archival/task_validator.h"
#include "node/task_run.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

constexpr BlockId kBlock(3, 4);
constexpr CopyId kSourceCopy(1, 2);
constexpr uint64_t kSourceBytes = 40'000;
constexpr uint32_t kMaxSmallValue = 5;

struct FuzzedNode {
  FuzzedNode() {
    const std::string contents = MakeRandomBytes(kSourceBytes, 1);
    source.set_copy_id(kSourceCopy.ToBytes());
    source.set_block_id(kBlock.ToBytes());
    source.set_length(kSourceBytes);
    source.set_crc32c(ComputeCrc32c(contents));
    const auto writer =
        disk->store().CreatePiece(kSourceCopy, kBlock, kSourceBytes, SpaceClass::kCustomer).value();
    STRIPELINE_CHECK(writer->WritePayload(0, contents).ok() && writer->Commit().ok());
  }

  TemporaryDirectory directory;
  EventLoop loop;
  std::shared_ptr<Disk> disk = Disk::Open(directory.path(), {}).value();
  DiskSet disks{disk};
  prometheus::Registry registry;
  NodeContext context{{loop.executor(), loop.executor()}, nullptr, {}, disks, registry};
  proto::SourceCopy source;
};

class TaskGenerator {
 public:
  TaskGenerator(const uint8_t* data, size_t size) : input_(data, size) {}

  proto::NodeTask Generate(const proto::SourceCopy& source) {
    proto::NodeTask task;
    *task.add_sources() = source;
    if (input_.ConsumeBool()) {
      proto::OutputCopy& output = *task.add_outputs();
      output.set_copy_id(CopyId::Generate().ToBytes());
      output.set_block_id(kBlock.ToBytes());
      output.set_length(DrawLength());
    }
    for (uint32_t count = DrawSmallValue(); count > 0; --count) FillStep(*task.add_steps());
    return task;
  }

  bool has_flows() const { return has_flows_; }

 private:
  uint32_t DrawSmallValue() { return input_.ConsumeIntegralInRange<uint32_t>(0, kMaxSmallValue); }
  uint64_t DrawLength() { return input_.ConsumeIntegralInRange<uint64_t>(0, 2 * kSourceBytes); }

  void FillFlow(proto::TaskFlow& flow) {
    has_flows_ = true;
    flow.set_index(DrawSmallValue());
    flow.set_row_count(input_.ConsumeIntegral<uint32_t>());
    flow.set_row_length(input_.ConsumeIntegral<uint64_t>());
    flow.set_host(input_.ConsumeRandomLengthString(kMaxSmallValue));
    flow.set_port(input_.ConsumeIntegral<uint32_t>());
  }

  void FillStep(proto::TaskStep& step) {
    step.set_offset(DrawLength());
    step.set_length(DrawLength());
    step.set_row_count(DrawSmallValue());
    for (uint32_t count = DrawSmallValue(); count > 0; --count) {
      proto::StepInput& input = *step.add_inputs();
      input.set_source_index(DrawSmallValue());
      input.set_coefficients(input_.ConsumeBytesAsString(DrawSmallValue()));
      if (input_.ConsumeBool()) FillFlow(*input.mutable_flow());
    }
    for (uint32_t count = DrawSmallValue(); count > 0; --count) {
      proto::StepOutput& output = *step.add_outputs();
      output.set_output_index(DrawSmallValue());
      output.set_first_row(DrawSmallValue());
      if (input_.ConsumeBool()) FillFlow(*output.mutable_flow());
    }
  }

  FuzzedDataProvider input_;
  bool has_flows_ = false;
};

void RunGeneratedTask(const uint8_t* data, size_t size) {
  static FuzzedNode node;
  TaskGenerator generator(data, size);
  proto::RunTaskRequest request;
  *request.mutable_task() = generator.Generate(node.source);
  if (!ValidateNodeTask(request.task()).ok() || generator.has_flows()) return;
  TaskRun run(node.context, request, TaskClass::kArchival, {.segment_bytes = 16 * kKiB}, {});
  node.loop.Run(run.Run());
  STRIPELINE_CHECK(run.status().ok());
  for (const proto::OutputCopy& output : request.task().outputs()) {
    std::filesystem::remove(
        node.disk->store().GetPiecePath(CopyId::FromBytes(output.copy_id()).value()));
  }
}

}  // namespace
}  // namespace stripeline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripeline::proto::NodeTask parsed;
  if (parsed.ParseFromArray(data, static_cast<int>(size))) {
    stripeline::ValidateNodeTask(parsed).IgnoreError();
  }
  stripeline::RunGeneratedTask(data, size);
  return 0;
}
