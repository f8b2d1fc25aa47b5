#pragma once

// Each command lives in its own file and registers itself:
//
//   void DefineStatus(CLI::App& root) {
//     CLI::App* command = root.add_subcommand("status", "Show health and space");
//     SetClientAction(*command, [](ClientContext& context) { return ShowStatus(context); });
//   }
//   const CommandRegistration kStatus(DefineStatus);

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/status.h"
#include "config/cluster_config.h"
#include "net/task.h"
#include "net/tls.h"

namespace stripeline {

struct CommandRegistration {
  explicit CommandRegistration(void (*define)(CLI::App& root)) noexcept;
};

// The type name of an option whose value may be empty.
inline constexpr const char* kTextTypeName = "STRING";

// Parses the command line, runs the chosen action and returns the exit status.
int RunCommandLine(int argument_count, char** arguments);

// Runs `action` if `command` is chosen. An error becomes one line on stderr and exit status 1.
void SetAction(CLI::App& command, std::function<absl::Status()> action);

// Adds --config (or STRIPELINE_CONFIG) to `command` and passes the loaded file to `action`.
void SetConfigAction(CLI::App& command, std::function<absl::Status(ClusterConfig)> action);

// What a command that talks to the cluster needs.
struct ClientContext {
  ClusterConfig config;
  Executor executor;
  TlsContext tls;  // The admin identity.
  bool is_json = false;
};

// Adds --config and --json to `command`, and runs `action` on an event loop.
void SetClientAction(CLI::App& command, std::function<Task<absl::Status>(ClientContext&)> action);

// Prints `value` on one line of stdout. Invalid UTF-8 is replaced.
void PrintJson(const nlohmann::json& value);

}  // namespace stripeline
