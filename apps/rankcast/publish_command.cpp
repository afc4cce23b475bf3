// rankcast publish
#include <poll.h>

#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"
#include "io/signal_receiver.hpp"
#include "studio_operations/version_publish.hpp"

namespace rankcast {
namespace {

struct PublishArguments : NameChangeArguments {
  std::string source_path;
  TreeArguments tree;
  bool is_quiet = false;
};

void add_tree_options(CLI::App& command, TreeArguments& arguments) {
  add_repeated_option(command, "--base", arguments.base_names, "NAME",
                      "The previous version; repeat it for deltas from older ones too");
  add_trust_option(command, arguments.trust_specifications)
      ->required(false)
      ->description("Public key that has signed a --base, if --key has not");
  command.add_option("--compression-level", arguments.compression_level, "The zstd level; default 9")
      ->type_name("LEVEL")
      ->check(CLI::Range(1, kMaxCompressionLevel));
  command.add_flag("--embargo", arguments.is_embargoed, "Encrypt the content until `rankcast release`");
}

void print_result(const PublishArguments& arguments, const PublishOutcome& outcome, Duration elapsed_time) {
  const auto& [manifest, tree, origins, update_bytes] = outcome;
  nlohmann::json result = tree ? describe_tree(manifest, tree->summary) : describe_manifest(manifest);
  std::string sizes = format_size(result["size_bytes"]);
  if (tree) sizes += fmt::format(", {} stored", format_size(manifest.size_bytes));
  if (update_bytes) {
    result["update_bytes"] = *update_bytes;
    sizes += fmt::format(", {} to update", format_size(*update_bytes));
  }
  if (arguments.prints_json) {
    result["elapsed_s"] = to_seconds(elapsed_time);
    result["origins"] = describe_origins(origins);
    print_json(result);
    return;
  }
  print_line(fmt::format("published {} ({}) in {}\n  content ID {}\n  SHA-256    {}\n{}", manifest.name,
                         sizes, format_duration(elapsed_time), to_string(manifest.content_id),
                         result["sha256"].get<std::string>(), format_origins(origins)));
}

PublishOutcome publish_until_signal(const PublishArguments& arguments) {
  PublisherContext context = load_publisher_context(arguments, kRequiredStoreCount);
  const SignalReceiver signals{SIGINT, SIGTERM};
  context.handle_progress = [&, show_progress = context.handle_progress](const ProgressSample& sample) {
    if (!arguments.is_quiet) show_progress(sample);
    pollfd signal{signals.get_descriptor(), POLLIN};
    return poll(&signal, 1, 0) <= 0;
  };
  return publish_version(context, {arguments.source_path, arguments.reference, arguments.tree});
}

void run_publish(const PublishArguments& arguments) {
  const TimePoint start_time = get_current_time();
  const PublishOutcome outcome = publish_until_signal(arguments);
  print_result(arguments, outcome, get_current_time() - start_time);
}

}  // namespace

void add_publish_command(CLI::App& app) {
  const auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command =
      *app.add_subcommand("publish", "Store a file or directory durably on at least 2 origins, under a name");
  command.add_option("PATH", arguments->source_path, "The file or directory to publish")->required();
  command.add_option("NAME", arguments->reference, "Such as /cilverne/starfall/patch-1.2")->required();
  add_tree_options(command, arguments->tree);
  add_private_key_option(command, arguments->private_key_path);
  add_origin_command_options(command, *arguments);
  command.add_flag("--quiet", arguments->is_quiet, "Show no progress");
  command.callback([arguments] { run_publish(*arguments); });
}

}  // namespace rankcast
