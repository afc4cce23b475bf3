// rankcast recover-history
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "origin_client/recovery_node.hpp"

namespace rankcast {
namespace {

/// Bounds the attempts of a command whose sessions keep ending.
constexpr int kMaxRecoveryAttemptCount = 5;

struct RecoverHistoryArguments : OriginCommandArguments {
  std::vector<std::string> private_key_paths;
  bool is_dry_run = false;
  bool allows_missing_origins = false;
  bool skips_untrusted_changes = false;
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
       {std::pair("cancelled", &plan.cancelled_switches), std::pair("missed", &plan.missed_records),
        std::pair("imported", &plan.imported_records), std::pair("lost", &plan.lost_records),
        std::pair("overdue", &plan.overdue_releases), std::pair("scheduled", &plan.scheduled_releases)}) {
    for (const RecordPointer& record : *records)
      add_change(outcome, record->get_name(), describe_name_change(*record));
  }
  for (const NameRecord& record : plan.switches)
    add_change("scheduled", record.get_name(), describe_name_change(record));
  for (const RecordPointer& record : plan.overruled_records)
    add_change("skipped", record->get_name(),
               describe_name_change(*record) + " by a key that is not trusted");
  for (const std::string& name : plan.untrusted_names) add_change("skipped", name, "its key is not trusted");
  return {{"epoch", plan.epoch},
          {"name_count", plan.channel_records.size() + plan.other_records.size()},
          {"changes", changes}};
}

std::string format_recovery(const std::string& heading, const RecoveryPlan& plan) {
  const nlohmann::json description = describe_recovery(plan);
  std::vector<std::vector<std::string>> rows;
  for (const nlohmann::json& change : description.at("changes"))
    rows.push_back({change.at("outcome"), change.at("name"), change.at("state")});
  return rows.empty() ? heading : heading + '\n' + format_table(rows, "  ");
}

std::string describe_epoch(std::string_view verb, const RecoveryPlan& plan) {
  return fmt::format("{} epoch {} with {} names", verb, plan.epoch,
                     plan.channel_records.size() + plan.other_records.size());
}

/// The repeat of an interrupted command finds the records that this one has stored, and cannot list them.
void print_plan(const RecoverHistoryArguments& arguments, const RecoveryPlan& plan) {
  const std::string text =
      format_recovery(describe_epoch(arguments.is_dry_run ? "would start" : "starting", plan), plan);
  if (!arguments.prints_json) {
    print_line(text);
  } else if (!arguments.is_dry_run) {
    fmt::print(stderr, "{}\n", text);
  }
}

void print_result(const RecoverHistoryArguments& arguments, const RecoveryNode& node) {
  const std::optional<RecoveryPlan> started_plan = get_or_throw(*node.get_result());
  const RecoveryPlan plan =
      started_plan.value_or(RecoveryPlan{.missed_records = node.get_evidence().list_missed_records()});
  const std::set<std::string>& router_names = node.get_unheard_router_names();
  if (!router_names.empty()) {
    spdlog::warn(
        "these routers have not confirmed their reports, because they are silent or have an earlier release: "
        "{}",
        fmt::join(router_names, ", "));
  }
  if (arguments.prints_json) {
    nlohmann::json result = describe_recovery(plan);
    result.update({{"is_needed", started_plan.has_value()},
                   {"dry_run", arguments.is_dry_run},
                   {"unheard_routers", router_names},
                   {"origins", describe_origins(node.get_origins().get_statuses())}});
    print_json(result);
  } else if (!started_plan) {
    print_line(format_recovery("enough stores are intact, so the origins need no recovery", plan));
  } else if (!arguments.is_dry_run) {
    print_line(describe_epoch("started", plan));
  }
}

void run_recover_history(const RecoverHistoryArguments& arguments) {
  RecoveryOptions options{.is_dry_run = arguments.is_dry_run,
                          .allows_missing_origins = arguments.allows_missing_origins,
                          .skips_untrusted_changes = arguments.skips_untrusted_changes,
                          .timeout = arguments.timeout,
                          .handle_plan = [&](const RecoveryPlan& plan) { print_plan(arguments, plan); }};
  options.faces = load_publisher_face_options(arguments.credentials);
  for (const std::string& path : arguments.private_key_paths)
    options.private_keys.push_back(get_or_throw(load_private_key(path)));
  const size_t origin_count = arguments.origin_addresses.size();
  options.origins = resolve_endpoints(arguments.origin_addresses,
                                      arguments.allows_missing_origins ? 1 : origin_count, arguments.timeout);
  for (int attempt_count = 1;; ++attempt_count) {
    RecoveryNode node(options);
    run_node_with_progress(
        node, [&] { return node.get_result().has_value(); },
        [&] { return describe_stalled_origin(node.get_origins().get_statuses()); });
    if (!node.has_lost_session() || attempt_count == kMaxRecoveryAttemptCount) {
      print_result(arguments, node);
      return;
    }
    spdlog::warn("the session with an origin has ended, so the command reads the records again");
    options.faces = load_publisher_face_options(arguments.credentials);
  }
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
  command.add_flag("--skip-untrusted-changes", arguments->skips_untrusted_changes,
                   "Undo the routers' changes whose key the origins do not trust");
  command.callback([arguments] { run_recover_history(*arguments); });
}

}  // namespace rankcast
