#include "store/disk_queue.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/append.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <utility>

#include "base/file_descriptor.h"

namespace stripeline {
namespace {

// By IoClass. Tools that trace I/O tell the classes apart by these.
constexpr std::array<const char*, kIoClassCount> kThreadNames = {
    "disk-control", "disk-read", "disk-write", "disk-repair", "disk-archival", "disk-scrub"};

// A probe does not wait for a listing.
constexpr int kControlThreadCount = 2;
// One bad sector fails few reads in a row, since its copy is reported and then avoided.
constexpr int kMaxFailedReadCount = 16;

thread_local DiskQueue* current_queue = nullptr;
thread_local IoClass current_class = IoClass::kControl;
thread_local bool is_at_job_start = false;

// Returns how long the calling thread has waited for a CPU in all, or 0 if the kernel does not say.
Duration GetCpuWait() {
  thread_local const FileDescriptor file(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const char* second_field = std::strchr(text.data(), ' ');
  return std::chrono::nanoseconds(second_field ? std::strtoll(second_field, nullptr, 10) : 0);
}

int64_t CountVoluntarySwitches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

DiskQueue::DiskQueue(const DiskQueueOptions& options)
    : scheduler_(options.declared_speed, options.archival_share) {
  STRIPELINE_CHECK(options.archival_share > 0);
  const std::array<int, kIoClassCount> thread_counts = {
      kControlThreadCount, options.read_threads, options.write_threads, 1, 1, 1};
  for (size_t index = 0; index < kIoClassCount; ++index) {
    for (int count = 0; count < thread_counts[index]; ++count) {
      threads_.emplace_back([this, index, prepare_thread = options.prepare_thread] {
        const auto io_class = static_cast<IoClass>(index);
        pthread_setname_np(pthread_self(), kThreadNames[index]);
        if (prepare_thread) prepare_thread(io_class);
        RunJobs(io_class);
      });
    }
  }
}

void DiskQueue::Stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  scheduler_changed_.notify_all();
  for (Lane& lane : lanes_) lane.has_job.notify_all();
  threads_.clear();
}

Task<absl::Status> DiskQueue::Execute(JobPriority priority, Job job) {
  const auto submit = [this, priority](auto handler, Job owned_job) {
    auto resume = std::make_shared<decltype(handler)>(std::move(handler));
    owned_job.finish = [resume](const absl::Status& status) {
      asio::post(asio::append(std::move(*resume), status));
    };
    Submit(priority, std::move(owned_job));
  };
  return asio::async_initiate<decltype(asio::use_awaitable), void(absl::Status)>(
      submit, asio::use_awaitable, std::move(job));
}

void DiskQueue::Post(IoClass io_class, std::function<void()> function) {
  Submit(io_class, {.run = std::move(function)});
}

void DiskQueue::Submit(JobPriority priority, Job job) {
  std::unique_lock lock(mutex_);
  const absl::Status refusal = job.is_refusable ? availability_ : absl::OkStatus();
  if (!refusal.ok() || is_stopping_) {
    lock.unlock();
    if (refusal.ok()) job.run();
    if (job.finish) job.finish(refusal);
    return;
  }
  Lane& lane = lanes_[static_cast<size_t>(priority.io_class)];
  lane.jobs.emplace(priority.task_time, std::move(job));
  scheduler_.AddJob(priority.io_class);
  lock.unlock();
  lane.has_job.notify_one();
}

void DiskQueue::RunJobs(IoClass io_class) {
  current_queue = this;
  current_class = io_class;
  Lane& lane = lanes_[static_cast<size_t>(io_class)];
  std::unique_lock lock(mutex_);
  while (true) {
    lane.has_job.wait(lock, [&] { return is_stopping_ || !lane.jobs.empty(); });
    if (lane.jobs.empty()) return;
    {
      Job job = std::move(lane.jobs.extract(lane.jobs.begin()).mapped());
      running_jobs_.push_back(&job);
      lock.unlock();
      is_at_job_start = true;
      job.run();
      job.run = nullptr;
      lock.lock();
      std::erase(running_jobs_, &job);
      lock.unlock();
      if (job.finish) job.finish(absl::OkStatus());
    }
    lock.lock();
    scheduler_.RemoveJob(io_class);
    if (IsBackground(io_class)) scheduler_changed_.notify_all();
  }
}

absl::Status DiskQueue::RunRequest(DiskRequest request, absl::FunctionRef<absl::Status()> call) {
  if (current_queue == nullptr) return call();
  request.io_class = current_class;
  const bool is_lookup = request.operation == DiskOperation::kLookup;
  request.starts_job = !is_lookup && std::exchange(is_at_job_start, false);
  current_queue->StartRequest(request);
  // Background threads have a low CPU priority.
  const bool may_wait = IsBackground(current_class) && !is_lookup;
  const Duration earlier_cpu_wait = may_wait ? GetCpuWait() : Duration::zero();
  const bool is_measured = request.operation == DiskOperation::kUncachedRead;
  const int64_t earlier_switch_count = is_measured ? CountVoluntarySwitches() : 0;
  absl::Status status = call();
  if (is_measured) request.has_slept = CountVoluntarySwitches() != earlier_switch_count;
  if (may_wait) request.cpu_wait = GetCpuWait() - earlier_cpu_wait;
  current_queue->FinishRequest(request, status);
  return status;
}

DiskSpeed DiskQueue::GetCurrentSpeed() {
  return current_queue == nullptr ? DiskSpeed{} : current_queue->GetSpeed();
}

std::optional<IoClass> DiskQueue::GetCurrentClass() {
  return current_queue == nullptr ? std::nullopt : std::optional(current_class);
}

void DiskQueue::StartRequest(DiskRequest& request) {
  std::unique_lock lock(mutex_);
  TimePoint now = Clock::now();
  scheduler_.Add(request, now);
  for (; !is_stopping_; now = Clock::now()) {
    const TimePoint start_time = scheduler_.GetStartTime(request, now);
    if (start_time <= now) break;
    scheduler_changed_.wait_until(lock, start_time);
  }
  scheduler_.Start(request, now);
  // On flash, the next in line may start beside it.
  if (now > request.arrival_time) scheduler_changed_.notify_all();
}

void DiskQueue::FinishRequest(const DiskRequest& request, const absl::Status& status) {
  const TimePoint now = Clock::now();
  {
    const std::scoped_lock lock(mutex_);
    scheduler_.Finish(request, status.ok(), now);
    const bool is_update = request.operation >= DiskOperation::kWrite;
    has_space_error_ |= absl::IsResourceExhausted(status);
    if (absl::IsDataLoss(status)) {
      if (is_update || ++failed_read_count_ >= kMaxFailedReadCount) fault_.Update(status);
    } else if (status.ok() && request.operation != DiskOperation::kLookup) {
      failed_read_count_ = 0;
    }
  }
  if (request.operation != DiskOperation::kLookup) scheduler_changed_.notify_all();
}

void DiskQueue::SetUnavailable(const absl::Status& status) {
  std::vector<Job> refused_jobs;
  {
    const std::scoped_lock lock(mutex_);
    availability_ = status;
    if (status.ok()) return;
    for (Job* job : running_jobs_) {
      if (job->is_abandonable && job->finish) {
        refused_jobs.push_back({.finish = std::exchange(job->finish, nullptr)});
      }
    }
    for (size_t index = 0; index < kIoClassCount; ++index) {
      for (auto& [task_time, job] : std::exchange(lanes_[index].jobs, {})) {
        if (job.is_refusable) {
          scheduler_.RemoveJob(static_cast<IoClass>(index));
          refused_jobs.push_back(std::move(job));
        } else {
          lanes_[index].jobs.emplace(task_time, std::move(job));
        }
      }
    }
  }
  for (const Job& job : refused_jobs) job.finish(status);
}

absl::Status DiskQueue::CheckAvailable() const {
  const std::scoped_lock lock(mutex_);
  return availability_;
}

void DiskQueue::DiscountFailedRead() {
  const std::scoped_lock lock(mutex_);
  if (failed_read_count_ > 0) --failed_read_count_;
}

absl::Status DiskQueue::GetFault() const {
  const std::scoped_lock lock(mutex_);
  return fault_;
}

void DiskQueue::SetFault(const absl::Status& status) {
  const std::scoped_lock lock(mutex_);
  fault_.Update(status);
}

bool DiskQueue::TakeSpaceError() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_space_error_, false);
}

void DiskQueue::SetArchivalShare(double share) {
  STRIPELINE_CHECK(share > 0);
  const std::scoped_lock lock(mutex_);
  scheduler_.set_archival_share(share);
}

DiskSpeed DiskQueue::GetSpeed() const {
  const std::scoped_lock lock(mutex_);
  return scheduler_.speed();
}

Duration DiskQueue::GetStallTime() const {
  const std::scoped_lock lock(mutex_);
  return scheduler_.GetStallTime(Clock::now());
}

Duration DiskQueue::GetBusyTime(IoClass io_class) const {
  const std::scoped_lock lock(mutex_);
  return scheduler_.GetBusyTime(io_class);
}

Duration DiskQueue::EstimateReadWait() const {
  const std::scoped_lock lock(mutex_);
  return scheduler_.EstimateReadWait(Clock::now());
}

}  // namespace stripeline
