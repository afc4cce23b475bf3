// rankcast fetch: a user of the public client library.
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <nlohmann/json.hpp>

#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/units.hpp"
#include "content/name.hpp"
#include "io/signal_receiver.hpp"
#include "io/system.hpp"
#include "rankcast/fetch.hpp"

namespace rankcast {
namespace {

constexpr int kRedrawIntervalMs = 100;

/// After this time without a verified byte, the problems of the paths replace the rates.
constexpr Duration kStallDisplayDelay = 1s;

struct FetchArguments {
  std::string name;
  std::vector<std::string> paths;
  std::vector<std::string> trusted_key_files;
  std::optional<std::string> output_path;
  Duration timeout = 60s;
  Duration deadline{};
  std::optional<std::string> rate_limit;
  bool is_json = false;
  bool is_quiet = false;
};

class FetchDisplay {
 public:
  FetchDisplay(ProgressStyle style, const std::vector<client::Path>& paths) : bar_(style) {
    for (const client::Path& path : paths) {
      sample_.paths.push_back({path.interface_name.empty() ? path.routers.front() : path.interface_name});
    }
  }

  void show_progress(TimePoint now, const client::Progress& progress) {
    if (progress.verified_bytes != sample_.completed_bytes) last_progress_time_ = now;
    if (std::exchange(resumed_bytes_, progress.resumed_bytes) != progress.resumed_bytes) {
      resume_end_time_ = now + kStallDisplayDelay;
    }
    sample_.label = now < resume_end_time_ ? "resuming" : "fetching";
    sample_.completed_bytes = progress.verified_bytes;
    sample_.total_bytes = progress.size_bytes.value_or(0);
    const bool is_stalled = now - last_progress_time_ >= kStallDisplayDelay;
    std::vector<std::string> problems;
    for (size_t index = 0; index < sample_.paths.size(); ++index) {
      const client::PathProgress& path = progress.paths[index];
      sample_.paths[index].transferred_bytes = path.bytes_received;
      if (is_stalled && !path.problem.empty())
        problems.push_back(sample_.paths[index].name + ": " + path.problem);
    }
    sample_.note = fmt::to_string(fmt::join(problems, "; "));
    if (progress.size_bytes || is_stalled) bar_.add_sample(now, sample_);
  }

 private:
  ProgressBar bar_;
  ProgressSample sample_;
  uint64_t resumed_bytes_ = 0;
  TimePoint last_progress_time_ = get_current_time();
  TimePoint resume_end_time_;
};

client::Options make_options(const FetchArguments& arguments, const std::string& name) {
  client::Options options{.name = arguments.name,
                          .output_path = arguments.output_path.value_or(name.substr(name.rfind('/') + 1)),
                          .trusted_key_files = arguments.trusted_key_files,
                          .timeout = arguments.timeout};
  if (arguments.output_path == "-") {
    throw CommandError({ErrorCode::kInvalidArgument,
                        "--output cannot be stdout, because only a complete, verified file is delivered"});
  }
  for (const std::string& path : arguments.paths) options.paths.push_back(client::parse_path(path));
  if (arguments.deadline > 0s) options.deadline = arguments.deadline;
  if (arguments.rate_limit) options.rate_limit_bps = get_or_throw(parse_rate(*arguments.rate_limit));
  return options;
}

/// Shows the progress from this thread, so that a blocked terminal does not stop the transfer.
client::Progress fetch_with_progress(client::Options options, ProgressStyle style) {
  const SignalReceiver signals({SIGINT, SIGTERM});
  const FileDescriptor outcome_event = adopt_descriptor(eventfd(0, EFD_CLOEXEC), "eventfd");
  options.on_outcome = [&](const client::Outcome& /*outcome*/) { eventfd_write(outcome_event.get(), 1); };
  FetchDisplay display(style, options.paths);
  client::Fetch fetch(std::move(options));

  std::array<pollfd, 2> events{{{outcome_event.get(), POLLIN}, {signals.get_descriptor(), POLLIN}}};
  while (poll(events.data(), events.size(), kRedrawIntervalMs) <= 0) {
    display.show_progress(get_current_time(), fetch.get_progress());
  }
  fetch.cancel_transfer();  // Has an effect only if the event is a signal.
  const client::Outcome outcome = fetch.wait_for_outcome();
  if (outcome.status != client::Status::kOk) throw client::Exception(outcome.status, outcome.message);
  return fetch.get_progress();
}

nlohmann::json make_report(const std::string& name, const std::filesystem::path& output_path,
                           const client::Progress& progress) {
  nlohmann::json paths = nlohmann::json::array();
  for (const client::PathProgress& path : progress.paths) {
    paths.push_back({{"via", path.label},
                     {"router", path.router},
                     {"bytes_received", path.bytes_received},
                     {"bytes_sent", path.bytes_sent}});
  }
  return {{"name", name},
          {"content_id", progress.content_id},
          {"sha256", progress.sha256},
          {"size_bytes", *progress.size_bytes},
          {"resumed_bytes", progress.resumed_bytes},
          {"output", output_path.string()},
          {"elapsed_s", progress.elapsed_time.count()},
          {"slices_received", progress.slices_received},
          {"slices_non_innovative", progress.slices_non_innovative},
          {"slices_corrupt", progress.slices_corrupt},
          {"paths", paths}};
}

void print_summary(const std::string& name, const std::filesystem::path& output_path,
                   const client::Progress& progress) {
  for (const client::PathProgress& path : progress.paths) {
    if (!path.problem.empty()) {
      spdlog::warn("via {}: {}", path.label, path.problem);
    } else if (path.bytes_sent > 0 && path.bytes_received == 0) {
      spdlog::warn("via {}: no response", path.label);
    }
  }
  if (progress.resumed_bytes > 0 && progress.resumed_bytes == progress.size_bytes) {
    print_line(fmt::format("fetched {} to {}: all {} were already on disk", name, output_path.string(),
                           format_size(progress.resumed_bytes)));
    return;
  }
  const double elapsed_s = progress.elapsed_time.count();
  uint64_t received_bytes = 0;
  for (const client::PathProgress& path : progress.paths) received_bytes += path.bytes_received;
  // Compression and deltas produce more bytes than they receive.
  const uint64_t produced_bytes = progress.verified_bytes - progress.resumed_bytes;
  const auto fetched_bytes = static_cast<double>(std::min(received_bytes, produced_bytes));
  std::string summary = fmt::format(
      "fetched {} to {}: {} in {} ({})", name, output_path.string(), format_size(*progress.size_bytes),
      format_duration(from_seconds(elapsed_s)), format_rate(fetched_bytes * 8 / elapsed_s));
  if (progress.resumed_bytes > 0) summary += fmt::format(", {} resumed", format_size(progress.resumed_bytes));
  if (received_bytes < produced_bytes) summary += fmt::format(", {} downloaded", format_size(received_bytes));
  print_line(summary);
}

void run_fetch(const FetchArguments& arguments) {
  const std::string name = get_or_throw(parse_content_reference(arguments.name)).name;
  try {
    const client::Options options = make_options(arguments, name);
    const client::Progress progress =
        fetch_with_progress(options, arguments.is_quiet ? ProgressStyle::kQuiet : detect_progress_style());
    if (arguments.is_json) {
      print_json(make_report(name, options.output_path, progress));
    } else if (!arguments.is_quiet) {
      print_summary(name, options.output_path, progress);
    }
  } catch (const client::Exception& error) {
    const bool is_cancelled = error.get_status() == client::Status::kCancelled;
    throw CommandError(
        {is_cancelled ? ErrorCode::kOther : static_cast<ErrorCode>(error.get_status()), error.what()});
  }
}

}  // namespace

void add_fetch_command(CLI::App& app) {
  auto arguments = std::make_shared<FetchArguments>();
  CLI::App& command = *app.add_subcommand("fetch", "Fetch a name over all paths at once, and verify it");
  command.add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->required();
  add_repeated_option(command, "--via", arguments->paths, "PATH",
                      "A router to fetch through; repeat for each link")
      ->required();
  add_trust_option(command, arguments->trusted_key_files);
  command
      .add_option("-o,--output", arguments->output_path,
                  "The file or directory to create or update; default: the last component of NAME")
      ->type_name("OUTPUT");
  add_seconds_option(command, "--timeout", arguments->timeout, "The longest time without progress");
  add_seconds_option(command, "--deadline", arguments->deadline, "The longest total time");
  command.add_option("--rate-limit", arguments->rate_limit, "The total over all paths, such as 20Mbit/s")
      ->type_name("RATE");
  command.add_flag("--json", arguments->is_json, "Print the result as one JSON object");
  command.add_flag("-q,--quiet", arguments->is_quiet, "Print no progress and no summary");
  command.footer(
      "PATH is HOST:PORT, followed by any of these, each after a comma:\n"
      "  HOST:PORT       an alternate router for the same link\n"
      "  interface=NAME  use only this network interface\n"
      "  source=IP       use only this local address\n"
      "  budget=SIZE     transfer at most this much, such as 500MB\n"
      "  backup          use the path only while no other path works\n"
      "An interrupted fetch resumes when the same command is run again.");
  command.callback([arguments] { run_fetch(*arguments); });
}

}  // namespace rankcast
