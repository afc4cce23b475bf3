// rankcast release and rankcast embargoes
#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"
#include "studio_operations/name_operations.hpp"

namespace rankcast {
namespace {

struct ReleaseArguments : NameChangeArguments {
  std::optional<std::string> release_time;
};

void run_release(const ReleaseArguments& arguments) {
  const ContentReference reference = get_or_throw(parse_content_reference(arguments.reference));
  // The first instant of 1970 would mean an immediate release.
  const uint64_t release_time =
      arguments.release_time
          ? std::max(get_or_throw(parse_timestamp(trim_text(*arguments.release_time))), kImmediateRelease + 1)
          : kImmediateRelease;
  const NameChangeOutcome outcome = release_name(load_publisher_context(arguments), reference, release_time);
  const std::vector<OriginStatus>& origins = outcome.origins;
  const auto manifest = outcome.records.find_manifest(reference);
  const bool is_only_signed = manifest && manifest->is_embargoed() && !manifest->embargo->release_time;
  const bool is_scheduled = release_time != kImmediateRelease && !is_only_signed;
  if (arguments.prints_json) {
    print_json(
        {{"name", to_string(reference)},
         {"release_at", is_scheduled ? nlohmann::json(format_timestamp(release_time)) : nlohmann::json()},
         {"origins", describe_origins(origins)}});
  } else if (is_scheduled && manifest && manifest->is_embargoed()) {
    print_line(fmt::format("the origins will release {} at {}\n{}", to_string(reference),
                           format_timestamp(release_time), format_origins(origins)));
  } else {
    print_line(fmt::format("{} {}\n{}", is_only_signed ? "signed" : "released", to_string(reference),
                           format_origins(origins)));
  }
}

void run_embargoes(const NameChangeArguments& arguments) {
  const std::string name_prefix = get_or_throw(parse_name_prefix(arguments.reference));
  nlohmann::json publications = nlohmann::json::array();
  std::vector<std::vector<std::string>> rows = {{"NAME", "STORED", "PUBLISHED", "RELEASE"}};
  for (const Manifest& manifest : list_embargoed_builds(load_publisher_context(arguments), name_prefix)) {
    const std::optional<uint64_t> release_time = manifest.get_scheduled_time();
    publications.push_back(describe_manifest(manifest));
    rows.push_back({manifest.name, format_size(manifest.size_bytes), format_timestamp(manifest.timestamp),
                    release_time ? format_timestamp(*release_time) : "not scheduled"});
  }
  print_line(arguments.prints_json ? format_json({{"publications", publications}}) : format_table(rows));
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

void add_embargoes_command(CLI::App& app) {
  const auto arguments = std::make_shared<NameChangeArguments>();
  arguments->reference = "/";
  CLI::App& command =
      *app.add_subcommand("embargoes", "List the names of a publisher key that are under embargo");
  command.add_option("PREFIX", arguments->reference, "Only names under this prefix")->capture_default_str();
  add_private_key_option(command, arguments->private_key_path);
  add_origin_command_options(command, *arguments);
  command.callback([arguments] { run_embargoes(*arguments); });
}

}  // namespace rankcast
