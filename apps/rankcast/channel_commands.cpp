// rankcast channel set and rankcast channel history
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "studio_operations/channel_operations.hpp"

namespace rankcast {
namespace {

struct ChannelArguments : NameChangeArguments {
  std::string channel_name;
  bool waits_for_release = false;
};

void run_channel_set(const ChannelArguments& arguments) {
  const std::string channel_name = get_or_throw(parse_publishable_name(arguments.channel_name));
  const ContentReference target = get_or_throw(parse_content_reference(arguments.reference));
  const auto [channel_version, content_id, is_scheduled, origins] = set_channel(
      load_publisher_context(arguments, 1, arguments.waits_for_release ? kRequiredStoreCount : 1),
      channel_name, target, arguments.waits_for_release ? SwitchTime::kAtRelease : SwitchTime::kNow);
  if (arguments.prints_json) {
    print_json({{"channel", channel_name},
                {"channel_version", channel_version},
                {"name", target.name},
                {"content_id", to_string(content_id)},
                {"scheduled", is_scheduled},
                {"origins", describe_origins(origins)}});
  } else {
    print_line(fmt::format("{}set {} to {}{} (version {})\n{}", is_scheduled ? "the origins will " : "",
                           channel_name, target.name, is_scheduled ? " at its release" : "", channel_version,
                           format_origins(origins)));
  }
}

nlohmann::json describe_channel_change(const ChannelChange& change) {
  const auto& [version, target, timestamp, publisher_key, is_scheduled] = change;
  return {{"channel_version", version},
          {"name", target ? nlohmann::json(target->name) : nlohmann::json()},
          {"content_id", target ? nlohmann::json(to_string(*target->content_id)) : nlohmann::json()},
          {"set_at", timestamp ? nlohmann::json(format_timestamp(*timestamp)) : nlohmann::json()},
          {"publisher_key", format_hex(publisher_key.bytes)},
          {"scheduled", is_scheduled}};
}

void run_channel_history(const ChannelArguments& arguments) {
  const std::string channel_name = get_or_throw(parse_name(arguments.channel_name));
  nlohmann::json changes = nlohmann::json::array();
  std::vector<std::vector<std::string>> rows = {{"VERSION", "TARGET", "SET"}};
  for (const ChannelChange& change : list_channel_history(load_publisher_context(arguments), channel_name)) {
    changes.push_back(describe_channel_change(change));
    const char* release_text = change.is_scheduled ? "scheduled for its release" : "at its release";
    rows.push_back({std::to_string(change.version), change.target ? change.target->name : "(unpublished)",
                    change.timestamp ? format_timestamp(*change.timestamp) : release_text});
  }
  print_line(arguments.prints_json ? format_json({{"channel", channel_name}, {"changes", changes}})
                                   : format_table(rows));
}

}  // namespace

void add_channel_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("channel", "Point a channel to a name, list its changes, or wait for the next one");
  command.require_subcommand(1);
  const auto arguments = std::make_shared<ChannelArguments>();
  CLI::App& set_command =
      *command.add_subcommand("set", "Point a channel to a published name; an older name is a rollback");
  CLI::App& history_command =
      *command.add_subcommand("history", "List the past, current and scheduled targets of a channel");
  for (CLI::App* subcommand : {&set_command, &history_command})
    subcommand->add_option("CHANNEL", arguments->channel_name, "A name such as /cilverne/starfall/stable")
        ->required();
  add_name_change_options(set_command, *arguments, "NAME or NAME@CONTENT_ID");
  set_command.add_flag("--at-release", arguments->waits_for_release,
                       "If NAME is under embargo, keep the current target until its release");
  set_command.callback([arguments] { run_channel_set(*arguments); });
  add_private_key_option(history_command, arguments->private_key_path);
  add_origin_command_options(history_command, *arguments);
  history_command.callback([arguments] { run_channel_history(*arguments); });
  add_channel_wait_command(command);
}

}  // namespace rankcast
