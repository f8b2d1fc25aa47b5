#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <type_traits>
#include <vector>

#include "base/status.h"
#include "net/task.h"
#include "store/disk_scheduler.h"

namespace stripeline {

struct DiskQueueOptions {
  std::optional<DiskSpeed> declared_speed;  // Measured if absent.
  double archival_share = 1;                // Of the disk's time; positive.
  int read_threads = 4;
  int write_threads = 6;
  // Called first on each thread, to set its CPU priority.
  std::function<void(IoClass)> prepare_thread;
};

// Within its class, a job runs after those with an earlier `task_time`. So a busy disk finishes its
// oldest task first, as do the other disks of that stripe, instead of delaying all tasks alike.
struct JobPriority {
  // NOLINTNEXTLINE(google-explicit-constructor): most jobs belong to no task.
  JobPriority(IoClass job_class, TimePoint time = {}) : io_class(job_class), task_time(time) {}

  IoClass io_class;
  TimePoint task_time;
};

// The threads of one disk. A job is a blocking function of one IoClass. Each system call that it
// makes through store/file.h waits for the DiskScheduler, so a long job delays a customer read by
// one request at most. A background class has one thread, and so runs jobs of equal priority in
// order.
//
// Thread-safe. No method waits for the disk, except Stop.
class DiskQueue {
 public:
  explicit DiskQueue(const DiskQueueOptions& options);
  ~DiskQueue() { Stop(); }

  // Runs `function`, which returns a Status or StatusOr, and resumes the caller on its event loop.
  template <std::invocable Function, typename Result = std::invoke_result_t<Function>>
  Task<Result> Run(JobPriority priority, Function function) {
    std::optional<Result> result;
    const absl::Status refusal =
        co_await Execute(priority, {.run = [&] { result.emplace(function()); },
                                    .is_refusable = priority.io_class != IoClass::kControl});
    if (!result) co_return refusal;
    co_return *std::move(result);
  }

  // As Run, but returns the cause as soon as the disk is unavailable, even if the job has started.
  // It then goes on in the background, so `function` must own everything that it refers to.
  template <std::invocable Function, typename Result = std::invoke_result_t<Function>>
  Task<Result> RunAbandonable(JobPriority priority, Function function) {
    struct State {
      Function function;
      std::optional<Result> result;
    };
    const auto state = std::make_shared<State>(std::move(function));
    CO_RETURN_IF_ERROR(
        co_await Execute(priority, {.run = [state] { state->result.emplace(state->function()); },
                                    .is_refusable = true,
                                    .is_abandonable = true}));
    co_return *std::move(state->result);
  }

  // Runs `function` later, even if the disk is unavailable.
  void Post(IoClass io_class, std::function<void()> function);

  // Makes queued and new jobs return `status`, except those of kControl. OK ends that. A job that
  // has started runs to its end, however long the kernel keeps it.
  void SetUnavailable(const absl::Status& status);
  absl::Status CheckAvailable() const;

  // Returns the error, if the disk has failed to write, or failed all of its recent reads.
  absl::Status GetFault() const;
  // Call it after a failed read of a file that is known to be damaged, which is no sign of a fault.
  void DiscountFailedRead();
  void SetFault(const absl::Status& status);
  // Returns whether the file system has refused a request for lack of space since the last call.
  bool TakeSpaceError();

  // `share` must be positive.
  void SetArchivalShare(double share);
  // These are DiskScheduler's.
  DiskSpeed GetSpeed() const;
  Duration GetStallTime() const;
  Duration GetBusyTime(IoClass io_class) const;
  Duration EstimateReadWait() const;

  // Finishes all jobs without delays and ends the threads. Later jobs run on their caller's thread.
  void Stop();

  // For store/file.cc. Runs `call`, which makes one system call, as `request` of the calling
  // thread's queue and class, or at once on any other thread.
  static absl::Status RunRequest(DiskRequest request, absl::FunctionRef<absl::Status()> call);
  // Returns the speed of the calling thread's disk; unknown on any other thread.
  static DiskSpeed GetCurrentSpeed();
  static std::optional<IoClass> GetCurrentClass();

 private:
  struct Job {
    std::function<void()> run;
    // If set, is called once: with OK after `run`, or with the cause of a refusal or abandonment.
    std::function<void(const absl::Status&)> finish;
    bool is_refusable = false;
    bool is_abandonable = false;
  };

  struct Lane {
    std::multimap<TimePoint, Job> jobs;  // By task time.
    std::condition_variable has_job;
  };

  Task<absl::Status> Execute(JobPriority priority, Job job);
  void Submit(JobPriority priority, Job job);
  void RunJobs(IoClass io_class);
  void StartRequest(DiskRequest& request);
  void FinishRequest(const DiskRequest& request, const absl::Status& status);

  mutable std::mutex mutex_;
  DiskScheduler scheduler_;
  std::condition_variable scheduler_changed_;
  std::array<Lane, kIoClassCount> lanes_;
  std::vector<Job*> running_jobs_;
  absl::Status availability_;
  absl::Status fault_;
  bool has_space_error_ = false;
  int failed_read_count_ = 0;  // Since the last successful read.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace stripeline
