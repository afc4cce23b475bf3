// The options of the daemons as text, from the command line and from a TOML file. One table defines both.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

enum class SettingCount : uint8_t { kSingle, kRepeated };

struct SettingDefinition {
  std::string key;  ///< The TOML key, and the command-line option without its dashes.
  std::string type_name;
  std::string description;
  SettingCount count = SettingCount::kSingle;
};

/// `role` is Role::kRouter or Role::kOrigin.
std::vector<SettingDefinition> list_setting_definitions(Role role);

struct SettingValue {
  std::string text;
  std::string location;                  ///< For errors: "--peer" or "router.toml:7: peer".
  std::filesystem::path base_directory;  ///< What a relative path in `text` is relative to.
};

using Settings = std::map<std::string, std::vector<SettingValue>>;

/// The command line of a daemon.
struct DaemonArguments {
  std::string config_path;                                 ///< Empty without --config.
  std::map<std::string, std::vector<std::string>> values;  ///< By SettingDefinition::key.
  bool is_check = false;
};

/// Parses the TOML `text` of the file `path`. Errors are kInvalidArgument and name the line and the key.
Result<Settings> parse_config_file(Role role, std::string_view text, const std::filesystem::path& path);

/// Reads the configuration file, if any. A command-line option replaces all of the file's values for its key.
Result<Settings> load_settings(Role role, const DaemonArguments& arguments);

}  // namespace rankcast
