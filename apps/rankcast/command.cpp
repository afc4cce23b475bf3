#include "apps/rankcast/command.hpp"

namespace rankcast {

CLI::Option* add_repeated_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                                 const std::string& type_name, const std::string& description) {
  return command.add_option(name, values, description)->type_name(type_name)->allow_extra_args(false);
}

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                                const std::string& description) {
  static constexpr double kMinSeconds = 0.001;
  static constexpr double kMaxSeconds = 1e9;  // Keeps deadlines within the range of TimePoint.
  const auto store_duration = [&duration, name](double seconds) {
    if (std::isnan(seconds) || seconds < kMinSeconds || seconds > kMaxSeconds) {
      throw CLI::ValidationError(
          name, fmt::format("expected {} to {} seconds, found {}", kMinSeconds, kMaxSeconds, seconds));
    }
    duration = from_seconds(seconds);
  };
  CLI::Option* option = command.add_option_function<double>(name, store_duration, description);
  if (duration != Duration::zero()) option->default_str(fmt::format("{}", to_seconds(duration)));
  return option->type_name("SECONDS");
}

CLI::Option* add_trust_option(CLI::App& command, std::vector<std::string>& specifications) {
  return add_repeated_option(command, "--trust", specifications, "FILE[=/PREFIX]",
                             "Public key of a trusted publisher, optionally limited to a name prefix")
      ->required();
}

CLI::Option* add_network_key_option(CLI::App& command, std::string& path) {
  return command.add_option("--network-key", path, "Secret that routers, origins and publishers share")
      ->type_name("FILE")
      ->required();
}

}  // namespace rankcast
