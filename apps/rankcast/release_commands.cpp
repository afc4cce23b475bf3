// rankcast release and rankcast channel set
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "publishing/name_operations.hpp"

namespace rankcast {
namespace {

struct ReleaseArguments : NameChangeArguments {
  std::optional<std::string> release_time;
};

struct ChannelSetArguments : NameChangeArguments {
  std::string channel_name;
};

void run_release(const ReleaseArguments& arguments) {
  const ContentReference reference = get_or_throw(parse_content_reference(arguments.reference));
  const uint64_t release_time = arguments.release_time
                                    ? get_or_throw(parse_timestamp(trim_text(*arguments.release_time)))
                                    : kImmediateRelease;
  const bool is_scheduled = release_time != kImmediateRelease;
  const std::vector<OriginStatus> origins =
      release_name(load_publisher_context(arguments), reference, release_time).origins;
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
  const auto [channel_version, content_id, origins] =
      set_channel(load_publisher_context(arguments), channel_name, target);
  if (arguments.prints_json) {
    print_json({{"channel", channel_name},
                {"channel_version", channel_version},
                {"name", target.name},
                {"content_id", to_string(content_id)},
                {"origins", describe_origins(origins)}});
  } else {
    print_line(fmt::format("set {} to {} (version {})\n{}", channel_name, target.name, channel_version,
                           format_origins(origins)));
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
