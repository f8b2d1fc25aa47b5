#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coding/reed_solomon.h"
#include "net/async.h"
#include "node/flow_receiver.h"
#include "node/flow_sender.h"
#include "node/output_stream.h"
#include "node/source_stream.h"
#include "proto/node.pb.h"

namespace stripeline {

// The open files and flows of a task.
struct TaskPorts {
  std::vector<ScannedCopy> sources;        // Parallel to NodeTask::sources.
  std::vector<OutputFile> outputs;         // Parallel to NodeTask::outputs.
  std::map<uint32_t, FlowSender> senders;  // By flow index.
  std::map<uint32_t, FlowReceiver> receivers;
  // The first error. It ends all steps.
  absl::Status status;
};

// Runs one step of a valid task in constant memory.
//
// Local copies are read ahead by their disks and taken a segment at a time. All inputs are added
// and forwarded one 4 KiB column at a time, so that the sums stay in the L1 cache and a hop delays
// its chain by no more than a TLS record. A step waits only for its own flows, each of which has
// its own connection, and the flows of a plan form no cycle, so steps cannot deadlock.
class StepRunner {
 public:
  // `segment_bytes`, a multiple of 16 KiB, is shared by the rows. The arguments must outlive the
  // runner.
  StepRunner(const Executor& executor, const proto::TaskStep& step, TaskPorts& ports,
             uint64_t segment_bytes);

  // Returns an upper bound of the memory of a runner, without its flows and without the runs
  // that its disks allow beyond one segment.
  static uint64_t EstimateMemoryBytes(const proto::TaskStep& step, uint64_t segment_bytes);

  // Returns OK when all rows are queued for sending or written, not yet synced.
  Task<absl::Status> Run();

  Duration disk_wait_time() const { return disk_wait_time_; }

 private:
  // Adds an input to the rows: multiplied by its coefficients, or unchanged if it has none.
  struct Input {
    const proto::StepInput* description;
    std::optional<RowEncoder> encoder;
    std::optional<SourceStream> source;
    std::string_view segment;  // What is left of the source's.
  };

  struct FileOutput {
    uint32_t row;
    OutputStream stream;
  };

  // Returns whether the step only sends one copy's bytes as they are.
  bool IsFeed() const;
  Task<absl::Status> RunFeed();

  // Positions are relative to the step's offset.
  Task<absl::Status> ReadSources();
  void FoldSources();
  Task<absl::Status> ExchangeColumns(uint64_t position, uint64_t size);

  // `bytes` holds `row_count` rows of equal length, one after another.
  void AddToRows(const Input& input, std::string_view bytes, uint32_t row_count);
  char* GetRow(uint32_t row);

  const proto::TaskStep& step_;
  TaskPorts& ports_;
  const uint64_t segment_bytes_;  // Of one row.
  std::vector<Input> source_inputs_;
  std::vector<Input> flow_inputs_;
  std::vector<FileOutput> file_outputs_;
  std::vector<const proto::StepOutput*> flow_outputs_;
  ByteBuffer rows_;  // One column of each row.
  Duration disk_wait_time_{};
};

}  // namespace stripeline
