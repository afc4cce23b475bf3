// The subcommands, and what they share. Each one is a file with an add_*_command() function that registers
// its options and a callback. A callback reports failure by throwing CommandError.
#pragma once

#include <CLI/CLI.hpp>

#include "base/address.hpp"
#include "base/result.hpp"
#include "base/time.hpp"
#include "config/command_error.hpp"
#include "entitlement/credentials.hpp"
#include "face/face_options.hpp"

namespace rankcast {

void add_fetch_command(CLI::App& app);
void add_commit_command(CLI::App& app);
void add_discard_command(CLI::App& app);
void add_recover_command(CLI::App& app);
void add_installed_command(CLI::App& app);
void add_uninstall_command(CLI::App& app);
void add_publish_command(CLI::App& app);
void add_release_command(CLI::App& app);
void add_embargoes_command(CLI::App& app);
void add_channel_command(CLI::App& app);
void add_channel_wait_command(CLI::App& channel_command);
void add_unpublish_command(CLI::App& app);
void add_purge_command(CLI::App& app);
void add_recover_history_command(CLI::App& app);
void add_mirror_command(CLI::App& app);
void add_list_command(CLI::App& app);
void add_info_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_keygen_command(CLI::App& app);
void add_token_command(CLI::App& app);
void add_enroll_command(CLI::App& app);
void add_export_key_command(CLI::App& app);
void add_revoke_command(CLI::App& app);
void add_origin_command(CLI::App& app);
void add_router_command(CLI::App& app);
void add_prefetch_command(CLI::App& app);
void add_rollout_command(CLI::App& app);
void add_drain_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_cluster_command(CLI::App& app);

/// Adds an option that is repeated for each value, so that it never consumes a positional argument.
CLI::Option* add_repeated_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                                 const std::string& type_name, const std::string& description);

/// Adds an option that takes a positive number of seconds. A nonzero `duration` is shown as the default.
CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                                const std::string& description);

/// Adds the required --trust option. load_trust_store() takes its values.
CLI::Option* add_trust_option(CLI::App& command, std::vector<std::string>& specifications);

CLI::Option* add_network_key_option(CLI::App& command, std::string& path);

/// The values of --token and --console-key, which are both empty or both set.
struct TokenPaths {
  std::string token_path;
  std::string console_key_path;
};

void add_token_options(CLI::App& command, TokenPaths& paths);

/// Returns nullptr without a token. Each renewal reads the token's file again.
std::shared_ptr<Credentials> load_credentials(const TokenPaths& paths);

/// The values of --identity and --network-key, of which a publisher needs one.
struct CredentialPaths {
  std::string identity_path;
  std::string network_key_path;
};

void add_credential_options(CLI::App& command, CredentialPaths& paths);
FaceTableOptions load_publisher_face_options(const CredentialPaths& paths);

}  // namespace rankcast
