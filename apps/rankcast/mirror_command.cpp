// rankcast mirror
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "config/units.hpp"
#include "mirror/mirror_format.hpp"
#include "studio_operations/mirror_sync.hpp"

namespace rankcast {
namespace {

struct MirrorArguments : OriginCommandArguments {
  std::string directory;
  std::vector<std::string> trust_specifications;
  std::vector<std::string> issuer_key_paths;
  Duration max_wait{};
  MirrorSyncOptions options;
};

void run_mirror(const MirrorArguments& arguments) {
  if (std::max(arguments.max_wait, arguments.options.record_lifetime) > kMaxMirrorDuration)
    throw CommandError(
        {ErrorCode::kInvalidArgument,
         fmt::format("--lifetime and --max-wait can be at most {} s", kMaxMirrorDuration / 1s)});
  if (arguments.directory.empty()) throw CommandError({ErrorCode::kInvalidArgument, "DIRECTORY is empty"});
  MirrorSyncOptions options = arguments.options;
  options.directory = std::filesystem::absolute(arguments.directory);
  options.name_prefix = get_or_throw(parse_name_prefix(options.name_prefix));
  options.trust_store =
      std::make_shared<TrustStore>(get_or_throw(load_trust_store(arguments.trust_specifications)));
  for (const std::string& path : arguments.issuer_key_paths) {
    const PublicKey key =
        derive_public_key(options.issuer_keys.emplace_back(get_or_throw(load_private_key(path))));
    // Routers accept the tokens of a publisher key too, but no player has one.
    if (!options.trust_store->has_issuer(key) || options.trust_store->has_key(key))
      throw CommandError({ErrorCode::kInvalidArgument,
                          fmt::format("{} is not the issuer key of a restricted prefix in --trust", path)});
  }
  if (arguments.max_wait > 0s) options.max_wait = arguments.max_wait;
  const MirrorSyncResult result = sync_mirror(make_publisher_context(arguments, {}), options);
  const std::string expiry_text = format_timestamp(result.expiry_time);
  if (arguments.prints_json) {
    print_json({{"records", result.record_count},
                {"written_records", result.written_record_count},
                {"removed_records", result.removed_record_count},
                {"contents", result.content_count},
                {"removed_contents", result.removed_content_count},
                {"copied_bytes", result.copied_bytes},
                {"expires_at", result.record_count > 0 ? nlohmann::json(expiry_text) : nlohmann::json()}});
    return;
  }
  print_line(fmt::format("{}: {} records ({} written, {} removed), {} contents ({} copied, {} removed){}",
                         arguments.directory, result.record_count, result.written_record_count,
                         result.removed_record_count, result.content_count, format_size(result.copied_bytes),
                         result.removed_content_count,
                         result.record_count > 0 ? "; run it again before " + expiry_text : ""));
}

}  // namespace

void add_mirror_command(CLI::App& app) {
  const auto arguments = std::make_shared<MirrorArguments>();
  CLI::App& command =
      *app.add_subcommand("mirror", "Bring a directory for a web server in step with the published names");
  command.add_option("DIRECTORY", arguments->directory, "The root of the mirror")->required();
  command.add_option("PREFIX", arguments->options.name_prefix, "Only names under this prefix")
      ->capture_default_str();
  add_origin_command_options(command, *arguments);
  add_trust_option(command, arguments->trust_specifications);
  add_repeated_option(command, "--issuer-key", arguments->issuer_key_paths, "FILE",
                      "Also export the restricted prefix of this key, encrypted");
  add_seconds_option(command, "--lifetime", arguments->options.record_lifetime,
                     "How long consoles accept the mirror's records");
  add_seconds_option(command, "--max-wait", arguments->max_wait,
                     "Consoles use the mirror instead of waiting longer for a full router");
  command.add_flag("--embargoed", arguments->options.copies_embargoed_content,
                   "Also copy the ciphertext of versions under embargo, without names and keys");
  command.callback([arguments] { run_mirror(*arguments); });
}

}  // namespace rankcast
