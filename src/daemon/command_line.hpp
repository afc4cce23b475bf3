// The command line of the daemons, for every program that runs one.
#pragma once

#include <CLI/CLI.hpp>

#include "daemon/settings.hpp"

namespace rankcast {

/// Adds --config, --check and one option per setting of `role`. `arguments` must outlive the parsing.
inline void add_daemon_options(CLI::App& command, Role role, DaemonArguments& arguments) {
  command.add_option("--config", arguments.config_path, "TOML file that can give any of the other options")
      ->type_name("FILE");
  command.add_flag("--check", arguments.is_check,
                   "Check the configuration and the key files, print the settings, and exit");
  for (const SettingDefinition& definition : list_setting_definitions(role)) {
    const auto store_values = [&arguments, key = definition.key](const std::vector<std::string>& values) {
      arguments.values[key] = values;
    };
    CLI::Option* option = command.add_option_function<std::vector<std::string>>(
        "--" + definition.key, store_values, definition.description);
    option->type_name(definition.type_name)->allow_extra_args(false);
    if (definition.count == SettingCount::kSingle) option->expected(1);
  }
}

}  // namespace rankcast
