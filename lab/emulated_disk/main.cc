// stripeline-lab-disk: mounts one emulated hard disk until its standard input ends.
//
// It prints "ok" once it is mounted, and after each of these input lines has taken effect:
//   delay 0|1      Whether requests take time and are logged; 0 at the start.
//   speed FACTOR   Multiplies the disk's speed.
//   fault NAME     none, fail, hang, hang-sync, read-only or no-create.
//   flush          Writes the request log out.

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>
#include <string>

#include "file_system.h"

namespace emulated_disk {
namespace {

constexpr int kNiceness = -10;  // Ahead of the cluster, like the lab's other instruments.

bool RunCommand(const std::string& line, FileSystem& file_system, std::ostream& log) {
  static const std::map<std::string, Fault> kFaults = {
      {"fault none", Fault::kNone},          {"fault fail", Fault::kFail},
      {"fault hang", Fault::kHang},          {"fault hang-sync", Fault::kHangSync},
      {"fault read-only", Fault::kReadOnly}, {"fault no-create", Fault::kNoCreate}};
  std::istringstream words(line);
  std::string command;
  double value = 0;
  words >> command >> value;
  if (kFaults.contains(line)) {
    file_system.SetFault(kFaults.at(line));
  } else if (command == "delay" && words) {
    file_system.disk.SetDelayed(value != 0);
  } else if (command == "speed" && value > 0) {
    file_system.disk.SetSpeedFactor(value);
  } else {
    return command == "flush" && log.flush();
  }
  return true;
}

void ServeRequests(fuse_session* session, FileSystem& file_system, std::ostream& log) {
  fuse_buf buffer{};
  while (!fuse_session_exited(session)) {
    const std::optional<double> timeout_s = file_system.disk.CompleteRequests();
    double seconds = 0;
    const double fraction = std::modf(timeout_s.value_or(0), &seconds);
    const timespec timeout{static_cast<time_t>(seconds), static_cast<long>(fraction * 1e9)};
    const int device = file_system.fault == Fault::kHang ? -1 : fuse_session_fd(session);
    std::array<pollfd, 2> inputs{{{STDIN_FILENO, POLLIN}, {device, POLLIN}}};
    if (ppoll(inputs.data(), inputs.size(), timeout_s ? &timeout : nullptr, nullptr) <= 0) continue;
    if (inputs[0].revents != 0) {
      std::string line;
      if (!std::getline(std::cin, line)) break;
      std::cout << (RunCommand(line, file_system, log) ? "ok" : "failed: " + line) << "\n"
                << std::flush;
    } else if (fuse_session_receive_buf(session, &buffer) > 0) {
      fuse_session_process_buf(session, &buffer);
    }
  }
  std::free(buffer.mem);
}

int Run(int argc, char** argv) {
  std::string backing_directory;
  std::string mount_point;
  std::string log_path;
  DiskOptions options;
  CLI::App app("Mounts an emulated hard disk. Standard input takes commands; its end unmounts.");
  app.add_option("--backing-directory", backing_directory)
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--mount-point", mount_point)->required()->check(CLI::ExistingDirectory);
  app.add_option("--log", log_path, "The request log")->required();
  app.add_option("--access-s", options.access_s)->check(CLI::NonNegativeNumber);
  app.add_option("--bytes-per-s", options.bytes_per_s, "0 is unlimited")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);

  setpriority(PRIO_PROCESS, 0, kNiceness);  // Only root is allowed to.
  prctl(PR_SET_TIMERSLACK, 1);
  umask(0);  // The kernel has applied the caller's.
  std::ofstream log(log_path, std::ios::binary);
  FileSystem file_system{Disk(options, log), InodeTable(backing_directory)};
  const fuse_lowlevel_ops operations = GetOperations();
  fuse_args arguments = FUSE_ARGS_INIT(1, argv);
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof(operations), &file_system);
  if (!session || fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, mount_point.c_str()) != 0) {
    return EXIT_FAILURE;  // libfuse has printed the cause.
  }
  // A request can be withdrawn between the poll and the read, if its caller is killed.
  fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK);
  std::cout << "ok" << "\n" << std::flush;
  ServeRequests(session, file_system, log);
  fuse_session_unmount(session);
  fuse_session_destroy(session);
  fuse_opt_free_args(&arguments);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace emulated_disk

int main(int argc, char** argv) { return emulated_disk::Run(argc, argv); }
