#include "cli/command.h"

#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/version.h"
#include "net/async.h"

namespace stripeline {
namespace {

constexpr int kUsageExitStatus = 2;

std::vector<void (*)(CLI::App&)>& GetCommandDefinitions() {
  static std::vector<void (*)(CLI::App&)> definitions;
  return definitions;
}

void PrintError(std::string_view cause) { std::cerr << "stripeline: " << cause << '\n'; }

// An empty value, as from an unset shell variable, would look like an absent option, and so select
// the whole cluster. A flag with a value, such as `=false`, would still count as given.
void AddValueChecks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0) {
      if (option->get_required()) option->disable_flag_override();
    } else if (option->get_type_name() != kTextTypeName) {
      option->check(
          [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) AddValueChecks(*subcommand);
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
  AddValueChecks(root);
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
    return root.exit(success);
  } catch (const CLI::RuntimeError& error) {
    PrintError(error.what());
    return EXIT_FAILURE;
  } catch (const CLI::ParseError& error) {
    PrintError(std::string(error.what()) + " (see --help)");
    return kUsageExitStatus;
  }
  return EXIT_SUCCESS;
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
    return loop.Run(action(context));
  });
}

void PrintJson(const nlohmann::json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n'
            << std::flush;
}

}  // namespace stripeline
