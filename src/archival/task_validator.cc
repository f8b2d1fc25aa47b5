#include "archival/task_validator.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/saturating.h"
#include "coding/checksum.h"
#include "coding/piece_limits.h"
#include "coding/reed_solomon.h"

namespace stripeline {
namespace {

// Bounds the files and sockets that one task opens.
constexpr int kMaxCopyCount = 32;
constexpr int kMaxStepCount = 512;
constexpr int kMaxStepPortCount = 16;

template <typename Copy>
absl::Status ValidateCopy(const Copy& copy) {
  RETURN_IF_ERROR(AddContext(CopyId::FromBytes(copy.copy_id()).status(), "copy_id"));
  RETURN_IF_ERROR(AddContext(BlockId::FromBytes(copy.block_id()).status(), "block_id"));
  if (copy.length() <= kMaxPieceBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("piece is too long: length=%d limit=%d", copy.length(), kMaxPieceBytes));
}

absl::Status CheckIndex(const char* name, uint32_t index, int count) {
  if (std::cmp_less(index, count)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("index out of range: %s=%d count=%d", name, index, count));
}

class TaskValidator {
 public:
  explicit TaskValidator(const proto::NodeTask& task)
      : task_(task), written_ranges_(task.outputs_size()) {}

  absl::Status Validate() {
    if (std::max({task_.sources_size(), task_.outputs_size(),
                  task_.verified_source_indexes_size()}) > kMaxCopyCount ||
        task_.steps_size() > kMaxStepCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "task exceeds %d copies or %d steps: source_count=%d output_count=%d step_count=%d",
          kMaxCopyCount, kMaxStepCount, task_.sources_size(), task_.outputs_size(),
          task_.steps_size()));
    }
    for (const auto& source : task_.sources()) RETURN_IF_ERROR(ValidateCopy(source));
    for (const auto& output : task_.outputs()) RETURN_IF_ERROR(ValidateCopy(output));
    for (const uint32_t index : task_.verified_source_indexes()) {
      RETURN_IF_ERROR(CheckIndex("verified_source_index", index, task_.sources_size()));
    }
    for (int index = 0; index < task_.steps_size(); ++index) {
      if (const absl::Status status = ValidateStep(task_.steps(index)); !status.ok()) {
        return AddContext(status, absl::StrCat("step ", index));
      }
    }
    for (int index = 0; index < task_.outputs_size(); ++index) {
      RETURN_IF_ERROR(ValidateCoverage(index));
    }
    return absl::OkStatus();
  }

 private:
  absl::Status ValidateStep(const proto::TaskStep& step) {
    if (step.row_count() < 1 || step.row_count() > kParityPieceCount ||
        std::max(step.offset(), step.length()) > kMaxPieceBytes ||
        std::max(step.inputs_size(), step.outputs_size()) > kMaxStepPortCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "out of range: row_count=%d offset=%d length=%d input_count=%d output_count=%d",
          step.row_count(), step.offset(), step.length(), step.inputs_size(), step.outputs_size()));
    }
    for (const auto& input : step.inputs()) RETURN_IF_ERROR(ValidateInput(step, input));
    for (const auto& output : step.outputs()) RETURN_IF_ERROR(ValidateOutput(step, output));
    return absl::OkStatus();
  }

  absl::Status ValidateInput(const proto::TaskStep& step, const proto::StepInput& input) {
    if (input.has_flow()) {
      RETURN_IF_ERROR(ValidateFlow(step, input.flow()));
    } else if (input.has_source_index()) {
      RETURN_IF_ERROR(CheckIndex("source_index", input.source_index(), task_.sources_size()));
    } else if (input.has_weighted_source()) {
      RETURN_IF_ERROR(ValidateWeights(input.weighted_source()));
    } else {
      return absl::InvalidArgumentError("input has neither source_index nor flow");
    }
    const uint32_t row_count = input.has_flow() ? input.flow().row_count() : 1;
    const size_t coefficient_count = input.coefficients().size();
    if (coefficient_count == 0 ? row_count == step.row_count()
                               : row_count == 1 && coefficient_count == step.row_count()) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "input does not fit: input_row_count=%d coefficient_count=%d step_row_count=%d", row_count,
        coefficient_count, step.row_count()));
  }

  absl::Status ValidateWeights(const proto::WeightedSource& weights) const {
    RETURN_IF_ERROR(CheckIndex("source_index", weights.source_index(), task_.sources_size()));
    const uint64_t chunk_count =
        std::accumulate(weights.chunk_counts().begin(), weights.chunk_counts().end(), uint64_t{0});
    if (std::cmp_equal(weights.chunk_counts_size(), weights.coefficients().size()) &&
        chunk_count <= CountChunks(kMaxPieceBytes)) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        absl::StrFormat("weights do not fit: run_count=%d coefficient_count=%d chunk_count=%d",
                        weights.chunk_counts_size(), weights.coefficients().size(), chunk_count));
  }

  absl::Status ValidateOutput(const proto::TaskStep& step, const proto::StepOutput& output) {
    uint64_t row_count = 1;
    if (output.has_flow()) {
      const proto::TaskFlow& flow = output.flow();
      RETURN_IF_ERROR(ValidateFlow(step, flow));
      if (flow.host().empty() || flow.port() == 0 ||
          flow.port() > std::numeric_limits<uint16_t>::max()) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "flow has no valid destination: flow_index=%d port=%d", flow.index(), flow.port()));
      }
      row_count = flow.row_count();
    } else if (output.has_output_index()) {
      RETURN_IF_ERROR(CheckIndex("output_index", output.output_index(), task_.outputs_size()));
      const uint64_t length =
          ClipToStep(step, task_.outputs(static_cast<int>(output.output_index())).length());
      if (length > 0) written_ranges_[output.output_index()].emplace_back(step.offset(), length);
    } else {
      return absl::InvalidArgumentError("output has neither output_index nor flow");
    }
    if (output.first_row() + row_count <= step.row_count()) return absl::OkStatus();
    return absl::InvalidArgumentError(
        absl::StrFormat("output does not fit: first_row=%d row_count=%d step_row_count=%d",
                        output.first_row(), row_count, step.row_count()));
  }

  absl::Status ValidateFlow(const proto::TaskStep& step, const proto::TaskFlow& flow) {
    if (!flow_indexes_.insert(flow.index()).second) {
      return absl::InvalidArgumentError(absl::StrCat("duplicate flow_index=", flow.index()));
    }
    if (flow.row_count() > 0 && flow.row_length() > 0 && flow.row_length() <= step.length()) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "flow does not fit: flow_index=%d row_count=%d row_length=%d step_length=%d", flow.index(),
        flow.row_count(), flow.row_length(), step.length()));
  }

  absl::Status ValidateCoverage(int output_index) {
    auto& ranges = written_ranges_[output_index];
    // The empty range at the end makes a missing tail look like any other gap.
    ranges.emplace_back(task_.outputs(output_index).length(), 0);
    std::ranges::sort(ranges);
    uint64_t covered_bytes = 0;
    for (const auto& [offset, length] : ranges) {
      if (offset != covered_bytes) {
        return absl::InvalidArgumentError(
            absl::StrFormat("output is not written exactly once: output_index=%d offset=%d",
                            output_index, std::min(offset, covered_bytes)));
      }
      covered_bytes += length;
    }
    return absl::OkStatus();
  }

  const proto::NodeTask& task_;
  std::set<uint32_t> flow_indexes_;
  // (offset, length) pairs by output index.
  std::vector<std::vector<std::pair<uint64_t, uint64_t>>> written_ranges_;
};

}  // namespace

absl::Status ValidateNodeTask(const proto::NodeTask& task) {
  return AddContext(TaskValidator(task).Validate(), "invalid task");
}

uint64_t ClipToStep(const proto::TaskStep& step, uint64_t piece_length) {
  return ClipRangeLength(step.offset(), step.length(), piece_length);
}

}  // namespace stripeline
