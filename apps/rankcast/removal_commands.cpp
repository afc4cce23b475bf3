// rankcast unpublish and rankcast purge
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"
#include "studio_operations/name_operations.hpp"

namespace rankcast {
namespace {

struct PurgeArguments : OriginCommandArguments {
  std::string name_prefix = "/";
  bool is_dry_run = false;
};

struct UnpublishArguments : NameChangeArguments {
  bool is_forced = false;
};

void run_unpublish(const UnpublishArguments& arguments) {
  const ContentReference reference = get_or_throw(parse_content_reference(arguments.reference));
  // The repair of a delta chain uploads to kRequiredStoreCount origins.
  const std::vector<OriginStatus> origins =
      unpublish_name(load_publisher_context(arguments, 1, kRequiredStoreCount), reference,
                     arguments.is_forced ? LiveChannelPolicy::kForce : LiveChannelPolicy::kRefuse)
          .origins;
  if (arguments.prints_json) {
    print_json({{"name", to_string(reference)}, {"origins", describe_origins(origins)}});
  } else {
    print_line(fmt::format("unpublished {}\n{}", to_string(reference), format_origins(origins)));
  }
}

nlohmann::json describe_purge(const PurgeArguments& arguments, const OriginSessions& sessions) {
  nlohmann::json origins = describe_origins(sessions.get_statuses());
  for (size_t index = 0; index < origins.size(); ++index) {
    const PurgeReport& report = sessions.get_sessions()[index].replies.purge_report;
    nlohmann::json uploads = nlohmann::json::array();
    for (const PurgedUpload& upload : report.uploads) {
      uploads.push_back({{"name", upload.name},
                         {"content_id", to_string(upload.content_id)},
                         {"size_bytes", upload.size_bytes}});
    }
    origins[index].update(
        {{"upload_count", report.upload_count}, {"size_bytes", report.size_bytes}, {"uploads", uploads}});
  }
  return {{"dry_run", arguments.is_dry_run}, {"origins", origins}};
}

void print_purge_text(const PurgeArguments& arguments, const OriginSessions& sessions) {
  for (const OriginSession& session : sessions.get_sessions()) {
    if (!session.replies.is_confirmed) continue;
    const PurgeReport& report = session.replies.purge_report;
    print_line(fmt::format("origin {}: {} {} unpublished upload{} ({})", session.label,
                           arguments.is_dry_run ? "would remove" : "removed", report.upload_count,
                           report.upload_count == 1 ? "" : "s", format_size(report.size_bytes)));
    for (const PurgedUpload& upload : report.uploads) {
      print_line(fmt::format("  {}@{} ({})", upload.name, to_string(upload.content_id),
                             format_size(upload.size_bytes)));
    }
  }
}

void run_purge(const PurgeArguments& arguments) {
  StoreRequestOptions options{
      .request = PurgeRequest{get_or_throw(parse_name_prefix(arguments.name_prefix)), arguments.is_dry_run},
      .timeout = arguments.timeout};
  options.faces = load_publisher_face_options(arguments.credentials);
  options.origins =
      resolve_endpoints(arguments.origin_addresses, arguments.origin_addresses.size(), arguments.timeout);
  StoreRequestNode node(std::move(options));
  run_store_request(node);
  const auto report = std::make_shared<nlohmann::json>(describe_purge(arguments, node.get_origins()));
  if (!arguments.prints_json) print_purge_text(arguments, node.get_origins());
  if (const Result<>& result = *node.get_result(); !result) throw CommandError(result.error(), report);
  if (arguments.prints_json) print_json(*report);
}

}  // namespace

void add_unpublish_command(CLI::App& app) {
  const auto arguments = std::make_shared<UnpublishArguments>();
  CLI::App& command =
      *app.add_subcommand("unpublish", "Withdraw a name and delete its content from all origins");
  add_name_change_options(command, *arguments, "NAME, or NAME@CONTENT_ID to withdraw only that content");
  command.add_flag("--force", arguments->is_forced,
                   "Also if a channel points to the name; its fetches then fail");
  command.callback([arguments] { run_unpublish(*arguments); });
}

void add_purge_command(CLI::App& app) {
  const auto arguments = std::make_shared<PurgeArguments>();
  CLI::App& command =
      *app.add_subcommand("purge", "Delete the uploads that failed publishes have left on origins");
  command.add_option("PREFIX", arguments->name_prefix, "Only names under this prefix")->capture_default_str();
  add_origin_command_options(command, *arguments);
  command.add_flag("--dry-run", arguments->is_dry_run, "List the uploads without deleting them");
  command.callback([arguments] { run_purge(*arguments); });
}

}  // namespace rankcast
