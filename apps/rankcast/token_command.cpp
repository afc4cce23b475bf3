// rankcast token keygen, rankcast token issue and rankcast token show
#include "apps/rankcast/command.hpp"
#include "base/timestamp.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "entitlement/token.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

struct TokenCommandArguments {
  std::string path;
  std::string name_prefix;
  std::string console_public_key;
  Duration lifetime = 1h;
};

void run_keygen(const std::filesystem::path& path) {
  using std::filesystem::perms;
  if (!std::filesystem::exists(path)) {
    get_or_throw(create_text_file(path, format_console_key({generate_random_seed()}) + '\n',
                                  perms::owner_read | perms::owner_write));
  }
  print_line(format_console_public_key(derive_sealing_key(get_or_throw(load_console_key(path)).bytes)));
}

void run_issue(const TokenCommandArguments& arguments) {
  const IssuerKey issuer_key(get_or_throw(load_private_key(arguments.path)));
  print_line(get_or_throw(issuer_key.issue_token_text(arguments.name_prefix, arguments.console_public_key,
                                                      get_unix_timestamp(), arguments.lifetime)));
}

void run_show(const std::filesystem::path& path) {
  const Token token = get_or_throw(load_token(path));
  print_line(format_table({{"prefix", token.name_prefix},
                           {"expires", format_timestamp(token.expiry_time)},
                           {"console", format_console_public_key(token.console_key)},
                           {"issuer key", format_hex(token.issuer_key.bytes)},
                           {"signature", TokenVerifier().has_valid_signature(token) ? "valid" : "invalid"}}));
}

}  // namespace

void add_token_command(CLI::App& app) {
  const auto arguments = std::make_shared<TokenCommandArguments>();
  CLI::App& command = *app.add_subcommand("token", "Entitle a console to a restricted prefix");
  command.require_subcommand(1);

  CLI::App& keygen = *command.add_subcommand("keygen", "Print a console's public key");
  keygen.add_option("FILE", arguments->path, "The console's secret key; it is created if it does not exist")
      ->required();
  keygen.callback([arguments] { run_keygen(arguments->path); });

  CLI::App& issue = *command.add_subcommand("issue", "Print a token for one console");
  issue.add_option("PREFIX", arguments->name_prefix, "The token covers the names under this prefix")
      ->required();
  issue.add_option("--issuer-key", arguments->path, "The issuer.key of `rankcast keygen --restrict`")
      ->type_name("FILE")
      ->required();
  issue.add_option("--console", arguments->console_public_key, "The output of `rankcast token keygen`")
      ->type_name("PUBLIC_KEY")
      ->required();
  add_seconds_option(issue, "--lifetime", arguments->lifetime, "The time until the token expires");
  issue.callback([arguments] { run_issue(*arguments); });

  CLI::App& show = *command.add_subcommand("show", "Show the prefix, expiry and keys of a token");
  show.add_option("FILE", arguments->path, "The token")->required();
  show.callback([arguments] { run_show(arguments->path); });
}

}  // namespace rankcast
