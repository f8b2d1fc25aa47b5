#include "node/step_runner.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/saturating.h"
#include "node/task_failure.h"
#include "protocol/task_validator.h"

namespace stripeline {
namespace {

// The unit in which a flow interleaves its rows. Part of the flow protocol.
constexpr uint64_t kColumnBytes = 4096;

uint64_t GetRowSegmentBytes(const proto::TaskStep& step, uint64_t segment_bytes) {
  return std::min(step.length(), segment_bytes / step.row_count() / kColumnBytes * kColumnBytes);
}

}  // namespace

StepRunner::StepRunner(const proto::TaskStep& step, TaskPorts& ports, BlockingPool& pool,
                       uint64_t segment_bytes)
    : step_(step),
      ports_(ports),
      pool_(pool),
      segment_bytes_(GetRowSegmentBytes(step, segment_bytes)),
      rows_(step.row_count() * segment_bytes_, '\0') {
  for (const proto::StepInput& description : step.inputs()) {
    Input input{.description = &description};
    if (const std::string& coefficients = description.coefficients(); !coefficients.empty()) {
      input.encoder.emplace(
          std::span(reinterpret_cast<const uint8_t*>(coefficients.data()), coefficients.size()));
    }
    (description.has_flow() ? flow_inputs_ : source_inputs_).push_back(input);
  }
  for (const proto::StepOutput& output : step.outputs()) {
    (output.has_flow() ? flow_outputs_ : file_outputs_).push_back(&output);
  }
}

uint64_t StepRunner::EstimateMemoryBytes(const proto::TaskStep& step, uint64_t segment_bytes) {
  return (step.row_count() + 1) * (GetRowSegmentBytes(step, segment_bytes) + 2 * kChunkBytes);
}

Task<absl::Status> StepRunner::Run() {
  for (uint64_t position = 0; position < step_.length(); position += segment_bytes_) {
    CO_RETURN_IF_ERROR(ports_.status);
    const uint64_t size = ClipRangeLength(position, segment_bytes_, step_.length());
    std::ranges::fill(rows_, '\0');
    if (!source_inputs_.empty()) {
      CO_RETURN_IF_ERROR(co_await pool_.Run([&] { return FoldSources(position, size); }));
    }
    CO_RETURN_IF_ERROR(co_await ExchangeColumns(position, size));
    if (!file_outputs_.empty()) {
      CO_RETURN_IF_ERROR(co_await pool_.Run([&] { return WriteOutputs(position, size); }));
    }
  }
  co_return absl::OkStatus();
}

absl::Status StepRunner::FoldSources(uint64_t position, uint64_t size) {
  for (const Input& input : source_inputs_) {
    const PieceReader& source = ports_.sources[input.description->source_index()];
    const uint64_t length =
        ClipRangeLength(position, size, ClipToStep(step_, source.info().length));
    if (length == 0) continue;
    const absl::StatusOr<std::string_view> bytes =
        source.ReadVerified(step_.offset() + position, length, source_buffer_);
    if (!bytes.ok()) return AttributeToSource(bytes.status(), source.info().copy_id.ToBytes());
    AddToRows(input, *bytes, 1, position);
  }
  return absl::OkStatus();
}

Task<absl::Status> StepRunner::ExchangeColumns(uint64_t position, uint64_t size) {
  for (uint64_t column = position; column < position + size; column += kColumnBytes) {
    for (const Input& input : flow_inputs_) {
      const proto::TaskFlow& flow = input.description->flow();
      FlowReceiver& receiver = ports_.receivers.at(flow.index());
      const uint64_t bytes =
          flow.row_count() * ClipRangeLength(column, kColumnBytes, flow.row_length());
      if (bytes == 0) continue;
      if (receiver.queued_bytes().size() < bytes) {
        CO_RETURN_IF_ERROR(co_await receiver.WaitForBytes(bytes));
      }
      AddToRows(input, receiver.queued_bytes().substr(0, bytes), flow.row_count(), column);
      receiver.Consume(bytes);
    }
    for (const proto::StepOutput* output : flow_outputs_) {
      const proto::TaskFlow& flow = output->flow();
      FlowSender& sender = ports_.senders.at(flow.index());
      const uint64_t width = ClipRangeLength(column, kColumnBytes, flow.row_length());
      if (width == 0) continue;
      if (!sender.has_capacity()) CO_RETURN_IF_ERROR(co_await sender.WaitForCapacity());
      for (uint32_t row = 0; row < flow.row_count(); ++row) {
        sender.Append({GetRow(output->first_row() + row, column), width});
      }
    }
  }
  co_return absl::OkStatus();
}

absl::Status StepRunner::WriteOutputs(uint64_t position, uint64_t size) {
  for (const proto::StepOutput* output : file_outputs_) {
    const PieceWriter& writer = *ports_.outputs[output->output_index()];
    const uint64_t length =
        ClipRangeLength(position, size, ClipToStep(step_, writer.info().length));
    if (length == 0) continue;
    RETURN_IF_ERROR(AttributeToDisk(writer.WritePayload(
        step_.offset() + position, {GetRow(output->first_row(), position), length})));
  }
  return absl::OkStatus();
}

void StepRunner::AddToRows(const Input& input, std::string_view bytes, uint32_t row_count,
                           uint64_t position) {
  std::array<char*, kParityPieceCount> rows{};
  for (uint32_t row = 0; row < step_.row_count(); ++row) rows[row] = GetRow(row, position);
  if (input.encoder) {
    input.encoder->Fold(bytes, std::span(rows).first(step_.row_count()));
    return;
  }
  const size_t width = bytes.size() / row_count;
  for (uint32_t row = 0; row < row_count; ++row) {
    XorBytes(bytes.substr(row * width, width), rows[row]);
  }
}

char* StepRunner::GetRow(uint32_t row, uint64_t position) {
  return &rows_[row * segment_bytes_ + position % segment_bytes_];
}

}  // namespace stripeline
