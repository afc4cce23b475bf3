#include "daemon/settings.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include "content/name.hpp"
#include "io/posix_file_system.hpp"

namespace rankcast {
namespace {

/// The TOML parser recurses once per component of a dotted key, and overflows the stack at about 30,000. This
/// limit allows 2,000 peers.
constexpr ptrdiff_t kMaxDotCount = 8192;

Result<SettingValue> convert_scalar(const toml::node& node, std::string_view key,
                                    const std::filesystem::path& path) {
  SettingValue value{.location = fmt::format("{}:{}: {}", path.native(), node.source().begin.line, key),
                     .base_directory = path.parent_path()};
  if (node.is_string()) {
    value.text = node.ref<std::string>();
  } else if (node.is_integer()) {
    value.text = fmt::to_string(node.ref<int64_t>());
  } else if (node.is_floating_point()) {
    value.text = fmt::to_string(node.ref<double>());
  } else {
    return make_error(ErrorCode::kInvalidArgument, "{}: expected one string or number", value.location);
  }
  return value;
}

Result<std::vector<SettingValue>> convert_values(const toml::node& node, const SettingDefinition& definition,
                                                 const std::filesystem::path& path) {
  std::vector<SettingValue> values;
  const auto append_value = [&](const toml::node& element) {
    return convert_scalar(element, definition.key, path).map([&](const SettingValue& value) {
      values.push_back(value);
    });
  };
  if (node.is_array() && definition.count == SettingCount::kRepeated) {
    for (const toml::node& element : *node.as_array()) RANKCAST_RETURN_IF_ERROR(append_value(element));
  } else {
    RANKCAST_RETURN_IF_ERROR(append_value(node));
  }
  return values;
}

std::string_view get_line(std::string_view text, size_t line_number) {
  for (size_t number = 1; number < line_number; ++number) text.remove_prefix(text.find('\n') + 1);
  return trim_text(text.substr(0, text.find('\n')));
}

/// Returns a second line for the message of a syntax error in `line`, or nothing.
std::string_view suggest_syntax_fix(std::string_view line) {
  if (std::ranges::any_of(line,
                          [](unsigned char byte) { return (byte < ' ' && byte != '\t') || byte > '~'; }))
    return "\n  the line has a character that is not printable ASCII; use plain quotes, spaces and line "
           "ends, and save it as UTF-8";
  return line.find('=') == std::string_view::npos ? ""
                                                  : "\n  addresses, paths and sizes with a unit need quotes";
}

Result<toml::table> parse_toml(std::string_view text, const std::filesystem::path& path) {
  if (std::ranges::count(text, '.') > kMaxDotCount) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the file has more than {} dots", path.native(),
                      kMaxDotCount);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    const std::string_view line = get_line(text, line_number);
    const size_t key_length = line.find('=');
    const std::string key = key_length == std::string_view::npos
                                ? ""
                                : fmt::format("{}: ", trim_text(line.substr(0, key_length)));
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}{}{}", path.native(), line_number, key,
                      error.description(), suggest_syntax_fix(line));
  }
}

std::string join_keys(const std::vector<SettingDefinition>& definitions) {
  std::vector<std::string> keys;
  std::ranges::transform(definitions, std::back_inserter(keys), &SettingDefinition::key);
  return fmt::to_string(fmt::join(keys, ", "));
}

}  // namespace

std::vector<SettingDefinition> list_setting_definitions(Role role) {
  constexpr SettingCount kRepeated = SettingCount::kRepeated;
  std::vector<SettingDefinition> definitions{
      {"listen", "ADDRESS", "UDP address for all traffic; port 0 selects a free port (required)"},
      {"trust", "FILE[=/PREFIX]",
       "Public key of a trusted publisher, optionally limited to a name prefix (required)", kRepeated},
      {"identity", "FILE", "This node's identity, from `rankcast enroll` (required, or --network-key)"},
      {"network-key", "FILE", "The network's root secret, with which the node enrolls itself"},
      {"peer", "ADDRESS", "A neighboring router or origin; one side naming the other is enough", kRepeated},
      {"admin", "ADDRESS", "TCP address that serves /metrics, /status and the health checks (default: off)"},
      {"socket-buffer", "SIZE", "Kernel buffer of each UDP socket, per direction (default: 8MiB)"},
      {"log-level", "LEVEL", "debug, info, warning or error (default: info)"},
  };
  const std::vector<SettingDefinition> router_definitions{
      {"cache-size", "SIZE", "Memory for cached content (default: 8GiB)"},
      {"reserve-cache", "SIZE", "Part of --cache-size that is made resident at the start (default: 0)"},
      {"threads", "N", "Worker threads, or auto for one per CPU of the affinity and the quota (default: 1)"},
      {"disk-cache", "DIRECTORY", "Second cache tier, which persists across restarts (default: off)"},
      {"disk-cache-size", "SIZE", "Capacity of the disk cache (required with --disk-cache)"},
      {"state-directory", "DIRECTORY",
       "Keeps revocations across restarts (default: that of --disk-cache, or "
       "~/.local/state/rankcast-router)"},
      {"service", "POLICY", "How consoles share a full port: ordered or equal (default: ordered)"},
      {"egress-limit", "RATE", "Most traffic to all clients together, such as 10Gbit/s (default: none)"},
      {"max-tcp-connections", "N", "Most clients over TCP; 0 disables TCP (default: 20000)"},
      {"tls-certificate", "FILE", "PEM certificate chain and key for TCP (default: a self-signed one)"},
      {"public-address", "ADDRESS",
       "Where clients reach this router, for each IP version; others refer clients to it (default: none)",
       kRepeated},
      {"client-prefix", "CIDR", "Addresses of the clients that are near this router, such as 192.0.2.0/24",
       kRepeated},
      {"overflow-limit", "RATE",
       "Most traffic to the clients of other regions; 0bit/s refuses them (default: none)"},
  };
  const std::vector<SettingDefinition> origin_definitions{
      {"store", "DIRECTORY", "Durable store of published content (required)"},
      {"origin-count", "N", "Origins in the network, a majority of which commits each publish and unpublish"},
      {"prefix", "NAME_PREFIX", "Store only the names under this prefix (default: /)", kRepeated},
      {"cache-size", "SIZE", "Memory for cached content (default: 256MiB)"},
      {"scrub-interval", "SECONDS", "Period of the background verification of the store (default: 86400)"},
      {"scrub-rate", "RATE", "Read rate of that verification; 0B/s disables it (default: 32MiB/s)"},
  };
  std::ranges::copy(role == Role::kRouter ? router_definitions : origin_definitions,
                    std::back_inserter(definitions));
  return definitions;
}

Result<Settings> parse_config_file(Role role, std::string_view text, const std::filesystem::path& path) {
  const Result<toml::table> table = parse_toml(text, path);
  RANKCAST_RETURN_IF_ERROR(table);
  const std::vector<SettingDefinition> definitions = list_setting_definitions(role);
  Settings settings;
  for (const auto& [key, node] : *table) {
    const auto definition = std::ranges::find(definitions, key.str(), &SettingDefinition::key);
    if (definition == definitions.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: unknown key; expected one of {}",
                        path.native(), key.source().begin.line, key.str(), join_keys(definitions));
    }
    Result<std::vector<SettingValue>> values = convert_values(node, *definition, path);
    RANKCAST_RETURN_IF_ERROR(values);
    settings[definition->key] = std::move(*values);
  }
  return settings;
}

Result<Settings> load_settings(Role role, const DaemonArguments& arguments) {
  Result<Settings> settings;
  if (!arguments.config_path.empty()) {
    const Result<std::string> text = read_text_file(arguments.config_path);
    if (!text) return make_error(ErrorCode::kInvalidArgument, "--config: {}", text.error().message);
    settings = parse_config_file(role, *text, arguments.config_path);
    RANKCAST_RETURN_IF_ERROR(settings);
  }
  // These two keys are alternatives, so either option overrides both in the file.
  if (arguments.values.contains("identity")) settings->erase("network-key");
  if (arguments.values.contains("network-key")) settings->erase("identity");
  for (const auto& [key, texts] : arguments.values) {
    std::vector<SettingValue>& values = (*settings)[key];
    values.clear();
    for (const std::string& text : texts) values.push_back({.text = text, .location = "--" + key});
  }
  return settings;
}

}  // namespace rankcast
