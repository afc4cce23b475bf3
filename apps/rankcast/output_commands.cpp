// rankcast commit, discard, installed, recover and uninstall: users of the public client library that need no
// network.
#include <nlohmann/json.hpp>

#include "apps/rankcast/fetch_support.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"

namespace rankcast {
namespace {

struct OutputArguments {
  std::string output_path;
  std::string component_name;
  bool is_json = false;
};

void run_recover(const OutputArguments& arguments) try {
  constexpr std::array kActionNames{"none", "completed", "rolled_back"};
  constexpr std::array kSummaries{"no update is in progress", "the update is completed",
                                  "the update is rolled back"};
  const auto [action, displaced_paths] = client::recover_output(arguments.output_path);
  warn_about_displaced_paths(displaced_paths);
  const auto index = static_cast<size_t>(action);
  if (arguments.is_json) {
    print_json({{"output", arguments.output_path},
                {"action", kActionNames.at(index)},
                {"displaced", displaced_paths}});
  } else {
    print_line(fmt::format("{}: {}", arguments.output_path, kSummaries.at(index)));
  }
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

void report_change(const OutputArguments& arguments, const client::Outcome& outcome,
                   const std::string& summary) {
  if (outcome.status != client::Status::kOk) throw make_command_error(outcome.status, outcome.message);
  warn_about_displaced_paths(outcome.displaced_paths);
  if (arguments.is_json) {
    print_json({{"output", arguments.output_path}, {"displaced", outcome.displaced_paths}});
  } else {
    print_line(fmt::format("{}: {}", arguments.output_path, summary));
  }
}

void run_commit(const OutputArguments& arguments) {
  report_change(arguments, client::commit_output(arguments.output_path), "the staged version is installed");
}

void run_uninstall(const OutputArguments& arguments) {
  report_change(arguments, client::uninstall_component(arguments.output_path, arguments.component_name),
                arguments.component_name + " is uninstalled");
}

std::string format_component(const client::InstalledComponent& component) {
  std::string text = component.name.empty() ? "(unnamed)" : component.name;
  text += component.has_statement
              ? fmt::format(": {}, priority {}", component.version_name, component.priority)
              : ": no statement";
  text += ", " + format_size(component.size_bytes);
  if (!component.channel.empty()) text += ", from " + component.channel;
  if (component.overridden_count > 0)
    text += fmt::format(", overridden files: {}", component.overridden_count);
  return text;
}

void run_installed(const OutputArguments& arguments) try {
  nlohmann::json rows = nlohmann::json::array();
  for (const client::InstalledComponent& component :
       client::list_installed_components(arguments.output_path)) {
    rows.push_back({{"name", component.name},
                    {"version", component.version_name},
                    {"channel", component.channel},
                    {"has_statement", component.has_statement},
                    {"priority", component.priority},
                    {"size_bytes", component.size_bytes},
                    {"overridden_count", component.overridden_count}});
    if (!arguments.is_json) print_line(format_component(component));
  }
  if (arguments.is_json) {
    print_json({{"output", arguments.output_path}, {"components", rows}});
  } else if (rows.empty()) {
    print_line(fmt::format("{}: no component is installed", arguments.output_path));
  }
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

void run_discard(const OutputArguments& arguments) try {
  client::discard_partial_fetch(arguments.output_path);
  if (arguments.is_json) {
    print_json({{"output", arguments.output_path}});
  } else {
    print_line(fmt::format("{}: no partial, staged or preloaded data remains", arguments.output_path));
  }
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

void add_output_command(CLI::App& app, const char* name, const char* description,
                        void (*run)(const OutputArguments&)) {
  const auto arguments = std::make_shared<OutputArguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("OUTPUT", arguments->output_path, "The output of an earlier fetch")->required();
  if (run == run_uninstall)
    command.add_option("COMPONENT", arguments->component_name, "As `rankcast installed` lists it")
        ->required();
  command.add_flag("--json", arguments->is_json, "Print the result as one JSON object");
  command.callback([arguments, run] { run(*arguments); });
}

}  // namespace

void add_commit_command(CLI::App& app) {
  add_output_command(app, "commit", "Install what `fetch --stage` has staged, without the network",
                     run_commit);
}

void add_discard_command(CLI::App& app) {
  add_output_command(app, "discard", "Delete what unfinished, staged and preloading fetches have stored",
                     run_discard);
}

void add_installed_command(CLI::App& app) {
  add_output_command(app, "installed", "List the components in a directory, without the network",
                     run_installed);
}

void add_uninstall_command(CLI::App& app) {
  add_output_command(app, "uninstall", "Remove a component from a directory, without the network",
                     run_uninstall);
}

void add_recover_command(CLI::App& app) {
  add_output_command(app, "recover", "Complete or roll back an interrupted update, without the network",
                     run_recover);
}

}  // namespace rankcast
