// rankcast publish
#include <poll.h>

#include "apps/rankcast/publisher_support.hpp"
#include "cli/decimal_option.hpp"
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
  bool is_dry_run = false;
};

void add_tree_options(CLI::App& command, TreeArguments& arguments) {
  add_repeated_option(command, "--base", arguments.base_names, "NAME",
                      "The previous version; repeat it for deltas from older ones too");
  add_trust_option(command, arguments.trust_specifications)
      ->required(false)
      ->description("Public key that has signed a --base, if --key has not");
  command.add_option("--compression-level", arguments.compression_level, "The zstd level; default 9")
      ->type_name("LEVEL")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, kMaxCompressionLevel));
  add_repeated_option(command, "--exclude", arguments.excluded_patterns, "PATTERN",
                      "Omit the matching paths, such as '*.pdb' or tools/debug/");
  command.add_flag("--embargo", arguments.is_embargoed, "Encrypt the content until `rankcast release`");
}

void add_component_options(CLI::App& command, ComponentArguments& arguments) {
  // ComponentArguments takes an empty label for an absent one.
  const auto check_label = [](const std::string& label) { return label.empty() ? "the label is empty" : ""; };
  command.add_option("--product", arguments.product, "The product to which the directory belongs")
      ->type_name("LABEL")
      ->check(check_label);
  command
      .add_option("--component", arguments.component,
                  "Its part of the product; it replaces other versions of that part")
      ->type_name("LABEL")
      ->check(check_label);
  add_repeated_option(command, "--adopt", arguments.adopted_names, "NAME",
                      "An earlier version of the component that has no statement");
  command
      .add_option("--priority", arguments.priority,
                  "The highest supplies a file that several components list; default: that of the base, or 0")
      ->type_name("NUMBER")
      ->transform(make_decimal_transform());
}

/// Adds the statement to `result`, and returns it as a line of text.
std::string describe_statement(const PackedSource& tree, nlohmann::json& result) {
  if (!tree.statement) return "";
  const ComponentStatement& statement = *tree.statement;
  result.update({{"product", statement.product},
                 {"component", statement.component},
                 {"priority", statement.priority},
                 {"adopted_count", statement.adopted_tables.size()}});
  return fmt::format("  component  {}, priority {}, adopted versions: {}\n", statement.get_name(),
                     statement.priority, statement.adopted_tables.size());
}

void print_preview(const PublishArguments& arguments, const PackedSource& tree,
                   const VersionPreview& preview) {
  nlohmann::json result{
      {"name", arguments.reference},           {"dry_run", true},
      {"size_bytes", tree.summary.size_bytes}, {"entry_count", tree.summary.entry_count},
      {"stored_bytes", preview.stored_bytes},  {"installation_bytes", preview.installation_bytes},
      {"excluded", preview.excluded_paths},    {"updates", nlohmann::json::array()}};
  std::string text = fmt::format("would publish {} ({}, {} stored)\n{}", arguments.reference,
                                 format_size(tree.summary.size_bytes), format_size(preview.stored_bytes),
                                 describe_statement(tree, result));
  for (const std::string& path : preview.excluded_paths) text += fmt::format("  excludes {}\n", path);
  text += fmt::format("a first installation downloads about {}", format_size(preview.installation_bytes));
  for (const UpdatePreview& update : preview.updates) {
    result["updates"].push_back({{"installed", update.installed_name},
                                 {"replaced", update.is_replaced},
                                 {"download_bytes", update.download_bytes},
                                 {"deleted", update.deleted_paths},
                                 {"changed", update.changed_paths}});
    text += fmt::format("\n{} {}, it downloads about {}; changed files: {}, deleted files: {}",
                        update.is_replaced ? "in place of" : "beside", update.installed_name,
                        format_size(update.download_bytes), update.changed_paths.size(),
                        update.deleted_paths.size());
    if (!update.is_replaced && !update.deleted_paths.empty())
      text += " (if a console fetches both by one channel)";
    for (const std::string& path : update.deleted_paths) text += "\n  deletes " + path;
  }
  arguments.prints_json ? print_json(result) : print_line(text);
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
  const std::string statement_lines = tree ? describe_statement(*tree, result) : "";
  if (arguments.prints_json) {
    result["elapsed_s"] = to_seconds(elapsed_time);
    result["origins"] = describe_origins(origins);
    print_json(result);
    return;
  }
  print_line(fmt::format("published {} ({}) in {}\n  content ID {}\n  SHA-256    {}\n{}{}", manifest.name,
                         sizes, format_duration(elapsed_time), to_string(manifest.content_id),
                         result["sha256"].get<std::string>(), statement_lines, format_origins(origins)));
}

/// `operation` is publish_version() or preview_version().
auto run_until_signal(const PublishArguments& arguments, const auto& operation) {
  PublisherContext context = load_publisher_context(arguments, kRequiredStoreCount);
  const SignalReceiver signals{SIGINT, SIGTERM};
  context.handle_progress = [&, show_progress = context.handle_progress](const ProgressSample& sample) {
    if (!arguments.is_quiet) show_progress(sample);
    pollfd signal{signals.get_descriptor(), POLLIN};
    return poll(&signal, 1, 0) <= 0;
  };
  return operation(context, PublishRequest{arguments.source_path, arguments.reference, arguments.tree});
}

void run_publish(const PublishArguments& arguments) {
  if (arguments.is_dry_run) {
    const PackedSource tree = run_until_signal(arguments, preview_version);
    print_preview(arguments, tree, tree.preview.value_or(VersionPreview()));
    return;
  }
  const TimePoint start_time = get_current_time();
  const PublishOutcome outcome = run_until_signal(arguments, publish_version);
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
  add_component_options(command, arguments->tree.component);
  add_private_key_option(command, arguments->private_key_path);
  add_origin_command_options(command, *arguments);
  command.add_flag("--dry-run", arguments->is_dry_run, "Only show what consoles would download and delete");
  command.add_flag("--quiet", arguments->is_quiet, "Show no progress");
  command.callback([arguments] { run_publish(*arguments); });
}

}  // namespace rankcast
