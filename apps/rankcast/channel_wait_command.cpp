// rankcast channel wait
#include <nlohmann/json.hpp>

#include "apps/rankcast/fetch_support.hpp"
#include "cli/decimal_option.hpp"
#include "cli/output.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

struct ChannelWaitArguments : ClientArguments {
  std::optional<uint64_t> after_version;
};

void run_channel_wait(const ChannelWaitArguments& arguments) {
  const std::string channel_name = get_or_throw(parse_name(arguments.name));
  client::Options options = make_client_options(arguments);
  options.mode = client::Mode::kResolve;
  const auto resolve_channel = [&](uint64_t after_version) {
    options.after_channel_version = after_version;
    FetchResult progress = fetch_with_progress(arguments, options);
    if (progress.release.channel_version == 0)
      throw CommandError(
          {ErrorCode::kInvalidArgument, fmt::format("{} is a published name, not a channel", channel_name)});
    return progress;
  };
  const FetchResult progress = resolve_channel(
      arguments.after_version ? *arguments.after_version : resolve_channel(0).release.channel_version);
  const client::Release& release = progress.release;
  if (arguments.is_json) {
    print_json({{"channel", channel_name},
                {"channel_version", release.channel_version},
                {"name", release.name},
                {"content_id", progress.content_id},
                {"embargoed", release.is_embargoed}});
  } else {
    print_line(
        fmt::format("{} points to {} (version {})", channel_name, release.name, release.channel_version));
  }
}

}  // namespace

void add_channel_wait_command(CLI::App& channel_command) {
  const auto arguments = std::make_shared<ChannelWaitArguments>();
  CLI::App& command =
      *channel_command.add_subcommand("wait", "Wait until a channel changes, and print its target");
  command.add_option("CHANNEL", arguments->name, "The name of the channel")->required();
  command
      .add_option("--after", arguments->after_version,
                  "Default: the current version. With 0, it does not wait")
      ->type_name("VERSION")
      ->transform(make_decimal_transform())
      ->check(CLI::NonNegativeNumber.description(""));
  add_client_options(command, *arguments);
  command.callback([arguments] { run_channel_wait(*arguments); });
}

}  // namespace rankcast
