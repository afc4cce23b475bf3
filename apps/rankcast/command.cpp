#include "apps/rankcast/command.hpp"

#include <charconv>

#include "config/key_files.hpp"
#include "config/token_file.hpp"
#include "content/name.hpp"

namespace rankcast {

CLI::Option* add_repeated_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                                 const std::string& type_name, const std::string& description) {
  return command.add_option(name, values, description)->type_name(type_name)->allow_extra_args(false);
}

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                                const std::string& description) {
  static constexpr double kMinSeconds = 0.001;
  static constexpr double kMaxSeconds = 1e9;  // Keeps deadlines within the range of TimePoint.
  const auto store_duration = [&duration, name](const std::string& text) {
    const std::string_view number = trim_text(text);
    double seconds = 0;
    const bool is_number = std::from_chars(number.begin(), number.end(), seconds).ptr == number.end();
    if (!is_number || std::isnan(seconds) || seconds < kMinSeconds || seconds > kMaxSeconds) {
      throw CLI::ValidationError(name, fmt::format("expected a number of seconds from {} to {}, found \"{}\"",
                                                   kMinSeconds, kMaxSeconds, text));
    }
    duration = from_seconds(seconds);
  };
  CLI::Option* option = command.add_option_function<std::string>(name, store_duration, description);
  if (duration != Duration::zero()) option->default_str(fmt::format("{}", to_seconds(duration)));
  return option->type_name("SECONDS");
}

CLI::Option* add_trust_option(CLI::App& command, std::vector<std::string>& specifications) {
  return add_repeated_option(command, "--trust", specifications, "FILE[=/PREFIX]",
                             "Public key of a trusted publisher, optionally limited to a name prefix")
      ->required();
}

CLI::Option* add_network_key_option(CLI::App& command, std::string& path) {
  return command.add_option("--network-key", path, "The network's root secret, from `rankcast keygen`")
      ->type_name("FILE");
}

void add_token_options(CLI::App& command, TokenPaths& paths) {
  CLI::Option* token = command.add_option(
      "--token", paths.token_path, "The token for a restricted name; it is read again before it expires");
  CLI::Option* key = command.add_option("--console-key", paths.console_key_path,
                                        "The secret key for which the token was issued");
  token->type_name("FILE")->needs(key);
  key->type_name("FILE")->needs(token);
}

std::shared_ptr<Credentials> load_credentials(const TokenPaths& paths) {
  if (paths.token_path.empty()) return nullptr;
  auto credentials = std::make_shared<Credentials>(get_or_throw(load_console_key(paths.console_key_path)));
  const auto token_file = get_or_throw(TokenFile::open_file(paths.token_path));
  credentials->finish_renewal(token_file->read_token());
  credentials->set_renewal_handler(
      [self = credentials.get(), token_file] { self->finish_renewal(token_file->read_token()); });
  return credentials;
}

void add_credential_options(CLI::App& command, CredentialPaths& paths) {
  command
      .add_option("--identity", paths.identity_path,
                  "A publisher's identity, from `rankcast enroll` (required, or --network-key)")
      ->type_name("FILE")
      ->excludes(add_network_key_option(command, paths.network_key_path));
}

FaceTableOptions load_publisher_face_options(const CredentialPaths& paths) {
  if (paths.identity_path.empty() && paths.network_key_path.empty())
    throw CLI::RequiredError("--identity or --network-key");
  return make_face_options(
      Role::kPublisher, get_or_throw(load_publisher_identity(paths.identity_path, paths.network_key_path)));
}

}  // namespace rankcast
