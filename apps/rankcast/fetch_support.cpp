#include "apps/rankcast/fetch_support.hpp"

#include <spdlog/spdlog.h>

#include "cli/process.hpp"
#include "cli/progress_bar.hpp"
#include "config/key_files.hpp"
#include "config/token_file.hpp"
#include "config/units.hpp"
#include "library/interface_paths.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

constexpr std::chrono::milliseconds kRedrawInterval = 100ms;
constexpr std::chrono::milliseconds kWaitingRedrawInterval = 1s;

/// After this time without a verified byte, the error_messages of the paths replace the rates.
constexpr Duration kStallDisplayDelay = 1s;

/// Returns the interface that the label of a path names, or else its first field.
std::string shorten_path_label(const std::string& label) {
  constexpr std::string_view kInterfaceKey = "interface=";
  const size_t key_index = label.find(kInterfaceKey);
  const size_t start_index = key_index == std::string::npos ? 0 : key_index + kInterfaceKey.size();
  return label.substr(start_index, label.find(',', start_index) - start_index);
}

std::string format_turn(const client::Turn& turn) {
  return fmt::format("the router is full; expected start in {}, finish in {}",
                     format_duration(from_seconds(turn.start_delay.count())),
                     format_duration(from_seconds(turn.finish_delay.count())));
}

class FetchDisplay {
 public:
  explicit FetchDisplay(ProgressStyle style) : bar_(style) {}

  void show_progress(TimePoint now, const client::Progress& progress,
                     const std::optional<client::Turn>& turn) {
    // The installed bytes of compressed frames and deltas say little about the remaining time.
    const bool shows_download = progress.phase == client::Phase::kDownloading &&
                                progress.downloaded_bytes < progress.download_bytes &&
                                progress.resumed_bytes + *progress.download_bytes != progress.size_bytes;
    const uint64_t completed_bytes = shows_download ? progress.downloaded_bytes : progress.verified_bytes;
    if (completed_bytes != sample_.completed_bytes) last_progress_time_ = now;
    if (std::exchange(resumed_bytes_, progress.resumed_bytes) != progress.resumed_bytes) {
      resume_end_time_ = now + kStallDisplayDelay;
    }
    // An update also copies local pieces while it downloads.
    sample_.label =
        now < resume_end_time_ && progress.verified_bytes == progress.resumed_bytes ? "resuming" : "fetching";
    if (shows_download) sample_.label = "downloading";
    if (progress.phase == client::Phase::kScanning) sample_.label = "scanning";
    if (progress.phase == client::Phase::kVerifying) sample_.label = "verifying";
    if (progress.phase == client::Phase::kCommitting) sample_.label = "committing";
    const bool waits_for_turn = turn && turn->is_waiting;
    if (progress.release.is_waiting || waits_for_turn) sample_.label = "waiting";
    sample_.completed_bytes = completed_bytes;
    sample_.total_bytes = shows_download ? *progress.download_bytes : progress.size_bytes.value_or(0);
    const bool is_stalled = now - last_progress_time_ >= kStallDisplayDelay;
    std::vector<std::string> error_messages;
    sample_.paths.resize(progress.paths.size());
    for (size_t index = 0; index < sample_.paths.size(); ++index) {
      const client::PathProgress& path = progress.paths[index];
      sample_.paths[index] = {shorten_path_label(path.label), path.bytes_received};
      if (is_stalled && !path.problem.empty())
        error_messages.push_back(sample_.paths[index].name + ": " + path.problem);
    }
    sample_.note = fmt::to_string(fmt::join(error_messages, "; "));
    sample_.forecast = waits_for_turn ? format_turn(*turn) : "";
    if (progress.size_bytes || progress.release.is_waiting || is_stalled) bar_.add_sample(now, sample_);
  }

 private:
  ProgressBar bar_;
  ProgressSample sample_;
  uint64_t resumed_bytes_ = 0;
  TimePoint last_progress_time_ = get_current_time();
  TimePoint resume_end_time_;
};

}  // namespace

std::filesystem::path get_default_router_cache_path() {
  const std::filesystem::path directory = get_cache_directory();
  return directory.empty() ? directory : directory / "rankcast/routers";
}

CommandError make_command_error(client::Status status, const std::string& message) {
  if (status == client::Status::kNotEntitled) return CommandError({ErrorCode::kNotEntitled, message});
  return CommandError(
      {status == client::Status::kCancelled ? ErrorCode::kOther : static_cast<ErrorCode>(status), message});
}

void warn_about_displaced_paths(std::span<const std::string> paths) {
  if (paths.empty()) return;
  spdlog::warn(
      "the version needs or drops the paths of files that can belong to the user or to another version; {} "
      "kept as {}{}",
      paths.size() == 1 ? "the file is" : fmt::format("{} files are", paths.size()), paths.front(),
      paths.size() == 1 ? "" : " and so on");
}

void add_proxy_option(CLI::App& command, std::string& proxy) {
  command.add_option("--proxy", proxy, "The HTTP proxy of TCP connections, or none (default: $https_proxy)")
      ->type_name("URL");
}

void add_client_options(CLI::App& command, ClientArguments& arguments) {
  add_repeated_option(command, "--via", arguments.paths, "PATH",
                      "A router to fetch through; repeat for each link")
      ->required();
  add_trust_option(command, arguments.trusted_key_files);
  add_token_options(command, arguments.token_paths);
  add_proxy_option(command, arguments.proxy);
  add_seconds_option(command, "--timeout", arguments.timeout, "The longest time without progress");
  add_seconds_option(command, "--deadline", arguments.deadline, "The longest total time");
  command
      .add_option("--state-directory", arguments.state_directory, "Keeps the newest version of each channel")
      ->type_name("DIRECTORY");
  command.add_flag("--json", arguments.is_json, "Print the result as one JSON object");
  command.add_flag("-q,--quiet", arguments.is_quiet, "Print no progress and no summary");
  command.footer(
      "PATH is HOST:PORT or a mirror's https://HOST/PREFIX, followed by any of these, each after a comma:\n"
      "  HOST:PORT       an alternate router for the same link\n"
      "  interface=NAME  use only this network interface\n"
      "  interface=auto  use every wired interface; all: also those that can be metered\n"
      "  source=IP       use only this local address\n"
      "  budget=SIZE     transfer at most this much, such as 500MB\n"
      "  label=TEXT      name the path in messages and reports\n"
      "  cache=FILE      remember referred routers here (default: ~/.cache/rankcast/routers)\n"
      "  pinned          ignore referrals to other routers\n"
      "  backup          use the path only while no other path works\n");
}

client::Options make_client_options(const ClientArguments& arguments) try {
  client::Options options{.name = arguments.name,
                          .timeout = arguments.timeout,
                          .state_directory = arguments.state_directory,
                          .proxy = arguments.proxy};
  for (const std::string& path : arguments.paths) options.paths.push_back(client::parse_path(path));
  for (client::Path& path : options.paths) {
    if (path.router_cache_path.empty()) path.router_cache_path = get_default_router_cache_path();
  }
  for (const std::string& specification : arguments.trusted_key_files) {
    const TrustedKeyText key = get_or_throw(read_trusted_key(specification));
    options.trusted_keys.push_back({key.pem, key.name_prefix});
  }
  if (const std::string& path = arguments.token_paths.token_path; !path.empty()) {
    // A wrong file is an invalid argument, and not a refusal.
    const auto token_file = get_or_throw(TokenFile::open_file(path));
    options.console_key =
        format_console_key(get_or_throw(load_console_key(arguments.token_paths.console_key_path)));
    options.get_token = [token_file](const std::string& /*console_public_key*/) {
      return format_token_text(get_or_throw(token_file->read_token()));
    };
  }
  if (arguments.deadline > 0s) options.deadline = arguments.deadline;
  return options;
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

FetchResult fetch_with_progress(const ClientArguments& arguments, client::Options& options) try {
  const InterruptibleEvent outcome_event;
  client::Options fetch_options = options;
  fetch_options.on_outcome = [&](const client::Outcome& /*outcome*/) { outcome_event.set_event(); };
  FetchDisplay display(arguments.is_quiet ? ProgressStyle::kQuiet : detect_progress_style());
  client::Fetch fetch(std::move(fetch_options));

  while (!outcome_event.wait_for_event(fetch.get_progress().release.is_waiting ? kWaitingRedrawInterval
                                                                               : kRedrawInterval)) {
    display.show_progress(get_current_time(), fetch.get_progress(), fetch.get_turn());
  }
  fetch.cancel_transfer();  // Has an effect only if the event is a signal.
  const client::Outcome outcome = fetch.wait_for_outcome();
  if (options.deadline)
    options.deadline =
        std::max<std::chrono::duration<double>>(*options.deadline - fetch.get_progress().elapsed_time, 1ms);
  client::subtract_used_budgets(options.paths, fetch.get_progress().paths,
                                get_platform().list_network_interfaces());
  if (outcome.status != client::Status::kOk) throw make_command_error(outcome.status, outcome.message);
  warn_about_displaced_paths(outcome.displaced_paths);
  return {fetch.get_progress(), outcome.displaced_paths, outcome.later_version_name};
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

}  // namespace rankcast
