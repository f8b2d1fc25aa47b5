#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cstdio>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "base/version.h"
#include "client/group_discovery.h"
#include "metadata/method_scope.h"
#include "net/async.h"

namespace stripeline {
namespace {

constexpr int kUsageExitStatus = 2;

std::vector<void (*)(CLI::App&)>& GetCommandDefinitions() {
  static std::vector<void (*)(CLI::App&)> definitions;
  return definitions;
}

void PrintError(std::string_view cause) { std::cerr << "stripeline: " << cause << '\n'; }

// Returns whether `value` is a whole element of `arguments` and has the form of a long option.
bool IsOptionArgument(const std::string& value, std::span<char* const> arguments) {
  return value.starts_with("--") && absl::ascii_isalpha(value[2]) &&
         std::ranges::find(arguments, value) != arguments.end();
}

// An empty value, as from an unset shell variable, would look like an absent option, and so select
// the whole cluster. A flag with a value, such as `=false`, would still count as given. If the
// variable is unquoted, CLI11 takes the next option as the value, and that option has no effect.
void AddValueChecks(CLI::App& command, std::span<char* const> arguments) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0) {
      if (option->get_required()) option->disable_flag_override();
      continue;
    }
    if (option->nonpositional()) {
      option->check([arguments, name = option->get_name()](const std::string& value) {
        if (!IsOptionArgument(value, arguments)) return std::string();
        return absl::StrCat("the value is missing; if it is ", value, ", write ", name, "=", value);
      });
    }
    if (option->get_type_name() != kTextTypeName) {
      option->check(
          [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) AddValueChecks(*subcommand, arguments);
}

// Returns the exit status of a command that has succeeded. `std::cout` writes through `stdout`.
int FlushStandardOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return EXIT_SUCCESS;
  PrintError("the command has run, but writing to standard output failed");
  return EXIT_FAILURE;
}

}  // namespace

CommandRegistration::CommandRegistration(void (*define)(CLI::App& root)) noexcept {
  GetCommandDefinitions().push_back(define);
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App root("Stripeline: a block store that archives cold replicas into RS(10,4) stripes",
                "stripeline");
  root.set_version_flag("--version", kVersion);
  root.require_subcommand(1);
  for (const auto define : GetCommandDefinitions()) define(root);
  AddValueChecks(root, std::span(arguments, static_cast<size_t>(argument_count)));
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index) {
    std::string_view argument = arguments[index];
    // CLI11 would take the next argument, even an option, as the value of `--name=`.
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      reversed_arguments.emplace_back();
      argument.remove_suffix(1);
    }
    reversed_arguments.emplace_back(argument);
  }
  try {
    root.parse(std::move(reversed_arguments));
  } catch (const CLI::Success& success) {
    root.exit(success);
  } catch (const CLI::RuntimeError& error) {
    PrintError(error.what());
    return EXIT_FAILURE;
  } catch (const CLI::ParseError& error) {
    PrintError(std::string(error.what()) + " (see --help)");
    return kUsageExitStatus;
  }
  return FlushStandardOutput();
}

void SetAction(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = action();
    if (!status.ok()) throw CLI::RuntimeError(std::string(status.message()), EXIT_FAILURE);
  });
}

void SetConfigAction(CLI::App& command, std::function<absl::Status(ClusterConfig)> action) {
  auto path = std::make_shared<std::string>();
  command.add_option("--config", *path, "The cluster's stripeline.toml")
      ->envname("STRIPELINE_CONFIG")
      ->type_name("FILE");
  SetAction(command, [path, action = std::move(action)]() -> absl::Status {
    if (path->empty()) {
      return absl::InvalidArgumentError("no cluster: pass --config FILE or set STRIPELINE_CONFIG");
    }
    ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterConfig(*path));
    return action(std::move(config));
  });
}

void SetClientAction(CLI::App& command, std::function<Task<absl::Status>(ClientContext&)> action) {
  auto is_json = std::make_shared<bool>(false);
  command.add_flag("--json", *is_json, "Print JSON");
  SetConfigAction(command, [is_json, action = std::move(action)](ClusterConfig config) {
    const absl::StatusOr<TlsContext> tls = LoadMutualTls(config, kAdminIdentity);
    if (!tls.ok()) return tls.status();
    EventLoop loop;
    ClientContext context{
        .config = std::move(config), .executor = loop.executor(), .tls = *tls, .is_json = *is_json};
    absl::Status status = loop.Run(action(context));
    if (!absl::StrContains(status.message(), kMissingGroupsMessage)) return status;
    // Groups were added before the command or during it. It runs again with them.
    MetaClient root(context.executor, context.tls, context.config);
    if (!loop.Run(AddPublishedGroups(root, context.config)).ok()) return status;
    return loop.Run(action(context));
  });
}

void PrintJson(const nlohmann::json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n'
            << std::flush;
}

}  // namespace stripeline
