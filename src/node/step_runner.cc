#include "node/step_runner.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "archival/task_validator.h"
#include "base/buffer_pool.h"
#include "base/saturating.h"

namespace stripeline {
namespace {

// The unit in which a flow interleaves its rows. Part of the flow protocol.
constexpr uint64_t kColumnBytes = 4096;
// A buffer of that size is aligned for vector instructions.
static_assert(kParityPieceCount * kColumnBytes <= kMinPooledBytes);

uint64_t GetRowSegmentBytes(const proto::TaskStep& step, uint64_t segment_bytes) {
  return std::min(step.length(), segment_bytes / step.row_count() / kColumnBytes * kColumnBytes);
}

}  // namespace

StepRunner::StepRunner(const Executor& executor, const proto::TaskStep& step, TaskPorts& ports,
                       uint64_t segment_bytes)
    : step_(step),
      ports_(ports),
      segment_bytes_(GetRowSegmentBytes(step, segment_bytes)),
      rows_(ByteBuffer::Allocate(kMinPooledBytes)) {
  for (const proto::StepInput& description : step.inputs()) {
    Input input{.description = &description};
    if (const std::string& coefficients = description.coefficients(); !coefficients.empty()) {
      input.encoder.emplace(
          std::span(reinterpret_cast<const uint8_t*>(coefficients.data()), coefficients.size()));
    }
    if (!description.has_flow()) {
      uint32_t source_index = description.source_index();
      std::shared_ptr<const WeightedReader> weighted_reader;
      if (description.has_weighted_source()) {
        source_index = description.weighted_source().source_index();
        weighted_reader = std::make_shared<WeightedReader>(description.weighted_source());
      }
      const ScannedCopy& copy = ports.sources[source_index];
      input.source.emplace(executor, copy, step.offset(),
                           ClipToStep(step, copy.scanner->info().length), segment_bytes_,
                           std::move(weighted_reader));
    }
    (description.has_flow() ? flow_inputs_ : source_inputs_).push_back(std::move(input));
  }
  for (const proto::StepOutput& output : step.outputs()) {
    if (output.has_flow()) {
      flow_outputs_.push_back(&output);
      continue;
    }
    const OutputFile& file = ports.outputs[output.output_index()];
    file_outputs_.push_back({.row = output.first_row(),
                             .stream = {executor, file, step.offset(),
                                        ClipToStep(step, file.length()), segment_bytes_}});
  }
}

uint64_t StepRunner::EstimateMemoryBytes(const proto::TaskStep& step, uint64_t segment_bytes) {
  const uint64_t file_count =
      step.inputs_size() - std::ranges::count_if(step.inputs(), &proto::StepInput::has_flow) +
      std::ranges::count_if(step.outputs(), &proto::StepOutput::has_output_index);
  return kMinPooledBytes +
         (2 * file_count * (GetRowSegmentBytes(step, segment_bytes) + 2 * kChunkBytes));
}

Task<absl::Status> StepRunner::Run() {
  if (IsFeed()) co_return co_await RunFeed();
  for (uint64_t position = 0; position < step_.length(); position += segment_bytes_) {
    CO_RETURN_IF_ERROR(ports_.status);
    const uint64_t size = ClipRangeLength(position, segment_bytes_, step_.length());
    CO_RETURN_IF_ERROR(co_await ReadSources());
    CO_RETURN_IF_ERROR(co_await ExchangeColumns(position, size));
    for (FileOutput& output : file_outputs_) {
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await output.stream.FinishSegment());
      disk_wait_time_ += Clock::now() - start_time;
    }
  }
  co_return absl::OkStatus();
}

bool StepRunner::IsFeed() const {
  if (step_.inputs_size() != 1 || source_inputs_.empty() || source_inputs_[0].encoder ||
      !file_outputs_.empty()) {
    return false;
  }
  return source_inputs_[0].source->length() == step_.length() &&
         std::ranges::all_of(flow_outputs_, [this](const proto::StepOutput* output) {
           return output->flow().row_length() == step_.length();
         });
}

Task<absl::Status> StepRunner::RunFeed() {
  const Input& input = source_inputs_[0];
  for (uint64_t position = 0; position < step_.length(); position += segment_bytes_) {
    CO_RETURN_IF_ERROR(ports_.status);
    CO_RETURN_IF_ERROR(co_await ReadSources());
    for (const proto::StepOutput* output : flow_outputs_) {
      FlowSender& sender = ports_.senders.at(output->flow().index());
      CO_RETURN_IF_ERROR(co_await sender.WaitForCapacity());
      sender.AppendShared(input.segment, input.source->GetSegmentOwner());
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> StepRunner::ReadSources() {
  for (Input& input : source_inputs_) {
    const TimePoint start_time = Clock::now();
    CO_ASSIGN_OR_RETURN(input.segment, co_await input.source->ReadSegment());
    disk_wait_time_ += Clock::now() - start_time;
  }
  co_return absl::OkStatus();
}

void StepRunner::FoldSources() {
  std::fill_n(rows_.data(), step_.row_count() * kColumnBytes, '\0');
  for (Input& input : source_inputs_) {
    const std::string_view bytes = input.segment.substr(0, kColumnBytes);
    input.segment.remove_prefix(bytes.size());
    if (!bytes.empty()) AddToRows(input, bytes, 1);
  }
}

Task<absl::Status> StepRunner::ExchangeColumns(uint64_t position, uint64_t size) {
  for (uint64_t column = position; column < position + size; column += kColumnBytes) {
    FoldSources();
    for (const Input& input : flow_inputs_) {
      const proto::TaskFlow& flow = input.description->flow();
      FlowReceiver& receiver = ports_.receivers.at(flow.index());
      const uint64_t bytes =
          flow.row_count() * ClipRangeLength(column, kColumnBytes, flow.row_length());
      if (bytes == 0) continue;
      if (!receiver.TryQueueBytes(bytes)) {
        CO_RETURN_IF_ERROR(co_await receiver.WaitForBytes(bytes));
      }
      AddToRows(input, receiver.queued_bytes().substr(0, bytes), flow.row_count());
      receiver.Consume(bytes);
    }
    for (const proto::StepOutput* output : flow_outputs_) {
      const proto::TaskFlow& flow = output->flow();
      FlowSender& sender = ports_.senders.at(flow.index());
      const uint64_t width = ClipRangeLength(column, kColumnBytes, flow.row_length());
      if (width == 0) continue;
      if (!sender.has_capacity()) CO_RETURN_IF_ERROR(co_await sender.WaitForCapacity());
      for (uint32_t row = 0; row < flow.row_count(); ++row) {
        sender.Append({GetRow(output->first_row() + row), width});
      }
    }
    for (FileOutput& output : file_outputs_)
      output.stream.Append({GetRow(output.row), kColumnBytes});
  }
  co_return absl::OkStatus();
}

void StepRunner::AddToRows(const Input& input, std::string_view bytes, uint32_t row_count) {
  std::array<char*, kParityPieceCount> rows{};
  for (uint32_t row = 0; row < step_.row_count(); ++row) rows[row] = GetRow(row);
  if (input.encoder) {
    input.encoder->Fold(bytes, std::span(rows).first(step_.row_count()));
    return;
  }
  const size_t width = bytes.size() / row_count;
  for (uint32_t row = 0; row < row_count; ++row) {
    XorBytes(bytes.substr(row * width, width), rows[row]);
  }
}

char* StepRunner::GetRow(uint32_t row) { return rows_.data() + (row * kColumnBytes); }

}  // namespace stripeline
