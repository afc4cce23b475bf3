// rankcast recover-history
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "origin_client/recovery_node.hpp"

namespace rankcast {
namespace {

struct RecoverHistoryArguments : OriginCommandArguments {
  std::vector<std::string> private_key_paths;
  bool is_dry_run = false;
  bool allows_missing_origins = false;
};

std::string describe_name_change(const NameRecord& record) {
  if (const ChannelPointer* pointer = record.get_channel_pointer())
    return "points to " + pointer->target.name;
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr) return "unpublished";
  return manifest->is_embargoed() ? describe_embargo(*manifest->embargo) : "published";
}

nlohmann::json describe_recovery(const RecoveryPlan& plan) {
  nlohmann::json changes = nlohmann::json::array();
  const auto add_change = [&](const char* outcome, const std::string& name, const std::string& state) {
    changes.push_back({{"outcome", outcome}, {"name", name}, {"state", state}});
  };
  for (const auto& [outcome, records] :
       {std::pair("imported", &plan.imported_records), std::pair("lost", &plan.lost_records),
        std::pair("overdue", &plan.overdue_releases), std::pair("scheduled", &plan.scheduled_releases)}) {
    for (const RecordPointer& record : *records)
      add_change(outcome, record->get_name(), describe_name_change(*record));
  }
  for (const NameRecord& record : plan.switches)
    add_change("scheduled", record.get_name(), describe_name_change(record));
  for (const std::string& name : plan.untrusted_names) add_change("skipped", name, "its key is not trusted");
  return {{"epoch", plan.epoch},
          {"name_count", plan.channel_records.size() + plan.other_records.size()},
          {"changes", changes}};
}

void print_recovery_text(const nlohmann::json& result) {
  if (!result.at("is_needed")) {
    print_line("enough stores are intact, so the origins need no recovery");
    return;
  }
  print_line(fmt::format("{} epoch {} with {} names", result.at("dry_run") ? "would start" : "started",
                         result.at("epoch").dump(), result.at("name_count").dump()));
  std::vector<std::vector<std::string>> rows;
  for (const nlohmann::json& change : result.at("changes"))
    rows.push_back({change.at("outcome"), change.at("name"), change.at("state")});
  if (!rows.empty()) print_line(format_table(rows, "  "));
}

void run_recover_history(const RecoverHistoryArguments& arguments) {
  RecoveryOptions options{.faces = load_publisher_face_options(arguments.credentials),
                          .is_dry_run = arguments.is_dry_run,
                          .allows_missing_origins = arguments.allows_missing_origins,
                          .timeout = arguments.timeout};
  for (const std::string& path : arguments.private_key_paths)
    options.private_keys.push_back(get_or_throw(load_private_key(path)));
  options.origins =
      resolve_endpoints(arguments.origin_addresses, arguments.origin_addresses.size(), arguments.timeout);
  RecoveryNode node(std::move(options));
  run_node_with_progress(
      node, [&] { return node.get_result().has_value(); },
      [&] { return describe_stalled_origin(node.get_origins().get_statuses()); });
  const std::optional<RecoveryPlan> plan = get_or_throw(*node.get_result());
  nlohmann::json result = describe_recovery(plan.value_or(RecoveryPlan{}));
  result.update({{"is_needed", plan.has_value()},
                 {"dry_run", arguments.is_dry_run},
                 {"origins", describe_origins(node.get_origins().get_statuses())}});
  arguments.prints_json ? print_json(result) : print_recovery_text(result);
}

}  // namespace

void add_recover_history_command(CLI::App& app) {
  const auto arguments = std::make_shared<RecoverHistoryArguments>();
  CLI::App& command =
      *app.add_subcommand("recover-history", "Let the origins accept changes again after a restore of all");
  add_repeated_option(command, "--key", arguments->private_key_paths, "FILE",
                      "Private key of a publisher; repeat it for each key that has signed a name")
      ->required();
  add_origin_command_options(command, *arguments);
  command.add_flag("--dry-run", arguments->is_dry_run,
                   "List what would return and be lost, and change nothing");
  command.add_flag("--allow-missing-origins", arguments->allows_missing_origins,
                   "Continue with a majority; later changes on the other origins are lost");
  command.callback([arguments] { run_recover_history(*arguments); });
}

}  // namespace rankcast
