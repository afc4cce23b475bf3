// rankcast fetch: a user of the public client library.
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/rankcast/fetch_support.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

struct FetchArguments : ClientArguments {
  std::optional<std::string> output_path;
  std::optional<std::string> rate_limit;
  std::optional<std::string> window_limit;
  bool is_background = false;
  bool is_preload = false;
  bool is_stage = false;
  bool is_estimate = false;
  bool waits_for_release = false;
  bool trusts_unchanged_files = false;
};

/// Returns the mode that follows a preload.
client::Mode get_final_mode(const FetchArguments& arguments) {
  if (arguments.is_estimate) return client::Mode::kEstimate;
  return arguments.is_stage ? client::Mode::kStage : client::Mode::kInstall;
}

client::Options make_options(const FetchArguments& arguments, const std::string& name) {
  client::Options options = make_client_options(arguments);
  options.output_path = arguments.output_path.value_or(name.substr(name.rfind('/') + 1));
  options.mode = arguments.is_preload ? client::Mode::kPreload : get_final_mode(arguments);
  options.waits_for_release = arguments.waits_for_release;
  options.trusts_unchanged_files = arguments.trusts_unchanged_files;
  if (arguments.output_path == "-") {
    throw CommandError({ErrorCode::kInvalidArgument,
                        "--output cannot be stdout, because only a complete, verified file is delivered"});
  }
  if (arguments.rate_limit) options.rate_limit_bps = get_or_throw(parse_rate(*arguments.rate_limit));
  options.is_background = arguments.is_background;
  if (arguments.window_limit) options.window_limit_bytes = get_or_throw(parse_size(*arguments.window_limit));
  return options;
}

nlohmann::json make_report(const std::string& name, const std::filesystem::path& output_path,
                           const FetchResult& progress) {
  nlohmann::json paths = nlohmann::json::array();
  for (const client::PathProgress& path : progress.paths) {
    paths.push_back({{"via", path.label},
                     {"router", path.router},
                     {"transport", path.uses_tcp ? "tcp" : "udp"},
                     {"bytes_received", path.bytes_received},
                     {"bytes_sent", path.bytes_sent}});
  }
  return {{"name", name},
          {"embargoed", progress.release.is_embargoed},
          {"content_id", progress.content_id},
          {"sha256", progress.sha256},
          {"size_bytes", *progress.size_bytes},
          {"resumed_bytes", progress.resumed_bytes},
          {"output", output_path.string()},
          {"elapsed_s", (progress.elapsed_time - progress.release.wait_time).count()},
          {"slices_received", progress.slices_received},
          {"slices_non_innovative", progress.slices_non_innovative},
          {"slices_corrupt", progress.slices_corrupt},
          {"mirror_bytes", progress.mirror_bytes},
          {"confirmed_by_origins", progress.is_confirmed_by_origins},
          {"displaced", progress.displaced_paths},
          {"paths", paths}};
}

void print_summary(const std::string& subject, const client::Progress& progress) {
  for (const client::PathProgress& path : progress.paths) {
    if (!path.problem.empty()) {
      spdlog::warn("via {}: {}", path.label, path.problem);
    } else if (path.bytes_sent > 0 && path.bytes_received == 0) {
      spdlog::warn("via {}: no response", path.label);
    }
  }
  if (progress.resumed_bytes > 0 && progress.resumed_bytes == progress.size_bytes) {
    print_line(fmt::format("{}: all {} were already on disk", subject, format_size(progress.resumed_bytes)));
    return;
  }
  const double elapsed_s = (progress.elapsed_time - progress.release.wait_time).count();
  uint64_t received_bytes = 0;
  for (const client::PathProgress& path : progress.paths) received_bytes += path.bytes_received;
  // Compression and deltas produce more bytes than they receive.
  const uint64_t produced_bytes = progress.verified_bytes - progress.resumed_bytes;
  const auto fetched_bytes = static_cast<double>(std::min(received_bytes, produced_bytes));
  std::string summary =
      fmt::format("{}: {} in {} ({})", subject, format_size(*progress.size_bytes),
                  format_duration(from_seconds(elapsed_s)), format_rate(fetched_bytes * 8 / elapsed_s));
  if (progress.resumed_bytes > 0) summary += fmt::format(", {} resumed", format_size(progress.resumed_bytes));
  if (received_bytes < produced_bytes) summary += fmt::format(", {} downloaded", format_size(received_bytes));
  if (progress.mirror_bytes > 0)
    summary += fmt::format(", {} from mirrors", format_size(progress.mirror_bytes));
  print_line(summary);
}

void run_fetch(const FetchArguments& arguments) {
  const std::string name = get_or_throw(parse_content_reference(arguments.name)).name;
  client::Options options = make_options(arguments, name);
  if (arguments.is_preload && arguments.is_stage && !arguments.waits_for_release)
    throw CommandError({ErrorCode::kInvalidArgument, "--preload with --stage needs --wait"});
  if (arguments.is_preload && arguments.waits_for_release) {
    options.keeps_later_version = true;
    try {
      fetch_with_progress(arguments, options);
    } catch (const CommandError& error) {
      // The installation alone can still fit.
      if (error.get_code() != ErrorCode::kIo) throw;
      spdlog::warn("the download starts at the release, because the preload has failed: {}", error.what());
    }
    options.mode = get_final_mode(arguments);
  }
  const FetchResult progress = fetch_with_progress(arguments, options);
  const client::Release& release = progress.release;
  if (arguments.is_json) {
    nlohmann::json report = make_report(release.name, options.output_path, progress);
    if (release.channel_version > 0)
      report.update({{"channel", name}, {"channel_version", release.channel_version}});
    if (arguments.is_estimate)
      report.update({{"download_bytes", progress.download_bytes.value_or(0)},
                     {"disk_bytes", progress.disk_bytes.value_or(0)}});
    if (!progress.later_version_name.empty()) report["later_version"] = progress.later_version_name;
    print_json(report);
  } else if (!progress.later_version_name.empty()) {
    if (!arguments.is_quiet)
      print_line(fmt::format("{} keeps {}, which is later than {}", options.output_path.string(),
                             progress.later_version_name, release.name));
  } else if (arguments.is_estimate) {
    print_line(fmt::format("{} to {}: {} to download, {} of free disk space needed", release.name,
                           options.output_path.string(), format_size(progress.download_bytes.value_or(0)),
                           format_size(progress.disk_bytes.value_or(0))));
  } else if (!arguments.is_quiet) {
    const char* format = options.mode == client::Mode::kStage ? "staged {} for {}" : "fetched {} to {}";
    if (options.mode == client::Mode::kPreload) format = "preloaded {} for {}";
    print_summary(fmt::format(fmt::runtime(format), release.name, options.output_path.string()), progress);
  }
}

}  // namespace

void add_fetch_command(CLI::App& app) {
  auto arguments = std::make_shared<FetchArguments>();
  CLI::App& command = *app.add_subcommand("fetch", "Fetch a name over all paths at once, and verify it");
  command.add_option("NAME", arguments->name, "NAME, NAME@CONTENT_ID or a channel")->required();
  add_client_options(command, *arguments);
  command
      .add_option("-o,--output", arguments->output_path,
                  "The file or directory to create or update; default: the last component of NAME")
      ->type_name("OUTPUT");
  command.add_option("--rate-limit", arguments->rate_limit, "The total over all paths, such as 20Mbit/s")
      ->type_name("RATE");
  command.add_flag("--background", arguments->is_background, "Yield to all other traffic on the links");
  command
      .add_option("--window-limit", arguments->window_limit,
                  "The most memory for data in flight; default: 256MiB")
      ->type_name("SIZE");
  command.add_flag("--preload", arguments->is_preload, "Download, also under embargo, but do not install");
  command.add_flag("--stage", arguments->is_stage,
                   "Download and verify, but install only at `rankcast commit`");
  command
      .add_flag("--estimate", arguments->is_estimate,
                "Only show the bytes to download and the disk space needed")
      ->excludes("--preload", "--stage");
  command.add_flag("--wait", arguments->waits_for_release, "Wait for the end of an embargo, then install");
  command.add_flag("--trust-unchanged", arguments->trusts_unchanged_files,
                   "Do not verify kept files that have their recorded size and time");
  command.footer(command.get_footer() + "An interrupted fetch resumes when the same command is run again.");
  command.callback([arguments] { run_fetch(*arguments); });
}

}  // namespace rankcast
