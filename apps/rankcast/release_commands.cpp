// rankcast release and rankcast channel set
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "apps/rankcast/content_aliases.hpp"
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"

namespace rankcast {
namespace {

struct ReleaseArguments : NameChangeArguments {
  std::optional<std::string> release_time;
};

struct ChannelSetArguments : NameChangeArguments {
  std::string channel_name;
};

void check_bases_released(const ReleaseArguments& arguments, const std::string& name) {
  const std::vector<std::string> base_names = list_embargoed_bases(arguments, name);
  if (base_names.empty()) return;
  throw CommandError(
      {ErrorCode::kInvalidArgument,
       fmt::format("cannot release {}: it would reveal the key of a base under embargo; release {} first",
                   name, fmt::join(base_names, " and "))});
}

void run_release(const ReleaseArguments& arguments) {
  const ContentReference reference = get_or_throw(parse_content_reference(arguments.reference));
  const uint64_t release_time = arguments.release_time
                                    ? get_or_throw(parse_timestamp(trim_text(*arguments.release_time)))
                                    : kImmediateRelease;
  const PrivateKey private_key = get_or_throw(load_private_key(arguments.private_key_path));
  const bool is_scheduled = release_time != kImmediateRelease;
  const auto manifest = run_name_change(arguments, make_lookup_request(reference.name, private_key))
                            .records.find_manifest(reference);
  if (manifest && manifest->is_embargoed()) check_bases_released(arguments, reference.name);
  const uint64_t previous_time = is_scheduled && manifest && manifest->embargo
                                     ? manifest->embargo->release_time.value_or(UINT64_MAX)
                                     : UINT64_MAX;
  const auto [records, origins] =
      run_name_change(arguments, make_release_request(reference, release_time, private_key));
  if (previous_time < std::min(release_time, get_unix_timestamp()))
    spdlog::warn("the previous release time has passed, so consoles may already have the key");
  if (arguments.prints_json) {
    print_json(
        {{"name", to_string(reference)},
         {"release_at", is_scheduled ? nlohmann::json(format_timestamp(release_time)) : nlohmann::json()},
         {"origins", describe_origins(origins)}});
  } else if (is_scheduled) {
    print_line(fmt::format("the origins will release {} at {}\n{}", to_string(reference),
                           format_timestamp(release_time), format_origins(origins)));
  } else {
    print_line(fmt::format("released {}\n{}", to_string(reference), format_origins(origins)));
  }
}

void run_channel_set(const ChannelSetArguments& arguments) {
  const std::string channel_name = get_or_throw(parse_name(arguments.channel_name));
  const ContentReference target = get_or_throw(parse_content_reference(arguments.reference));
  const PrivateKey private_key = get_or_throw(load_private_key(arguments.private_key_path));
  const RecordSet target_records =
      run_name_change(arguments, make_target_lookup_request(target, private_key)).records;
  const auto [records, origins] = run_name_change(
      arguments,
      make_channel_request(channel_name, target, target_records, get_unix_timestamp(), private_key));
  const auto manifest = target_records.find_manifest(target);
  if (manifest->is_embargoed())
    spdlog::warn(
        "{} is under embargo: the channel shows its name, and can only be preloaded until the release",
        target.name);
  if (arguments.prints_json) {
    print_json({{"channel", channel_name},
                {"channel_version", records.get_sequence_number()},
                {"name", target.name},
                {"content_id", to_string(manifest->content_id)},
                {"origins", describe_origins(origins)}});
  } else {
    print_line(fmt::format("set {} to {} (version {})\n{}", channel_name, target.name,
                           records.get_sequence_number(), format_origins(origins)));
  }
}

}  // namespace

void add_release_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReleaseArguments>();
  CLI::App& command = *app.add_subcommand("release", "End the embargo of a name, now or at a set time");
  add_name_change_options(command, *arguments, "NAME or NAME@CONTENT_ID");
  command
      .add_option("--at", arguments->release_time,
                  "Such as 2030-03-01T17:00:00Z. It replaces an earlier schedule")
      ->type_name("RFC_3339_TIME");
  command.callback([arguments] { run_release(*arguments); });
}

void add_channel_command(CLI::App& app) {
  CLI::App& channel_command =
      *app.add_subcommand("channel", "Point a channel to a name, or wait for its next change");
  channel_command.require_subcommand(1);
  const auto arguments = std::make_shared<ChannelSetArguments>();
  CLI::App& command = *channel_command.add_subcommand(
      "set", "Point a channel to a published name; an older name is a rollback");
  command.add_option("CHANNEL", arguments->channel_name, "A name such as /cilverne/starfall/stable")
      ->required();
  add_name_change_options(command, *arguments, "NAME or NAME@CONTENT_ID");
  command.callback([arguments] { run_channel_set(*arguments); });
  add_channel_wait_command(channel_command);
}

}  // namespace rankcast
