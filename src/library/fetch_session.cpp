#include "library/fetch_session.hpp"

#include "client/channel_state.hpp"
#include "config/key_files.hpp"
#include "library/exception.hpp"
#include "library/local_output.hpp"
#include "library/path_syntax.hpp"
#include "update/outputs/estimating_output.hpp"
#include "update/outputs/preload_output.hpp"
#include "update/state/displacement_log.hpp"
#include "update/state/installed_file.hpp"

namespace rankcast::client {
namespace {

constexpr uint64_t kMinWindowLimitBytes = 1 << 20;

TrustStore load_trusted_keys(const Options& options) {
  check_argument(!options.trusted_keys.empty() || !options.trusted_key_files.empty(),
                 "a fetch needs at least one trusted key");
  TrustStore trust_store = unwrap_result(load_trust_store(options.trusted_key_files));
  for (const TrustedKey& key : options.trusted_keys) {
    unwrap_result(trust_store.add_keys_pem(key.pem, unwrap_result(parse_name_prefix(key.name_prefix))));
  }
  return trust_store;
}

FetchOptions convert_options(const Options& options) {
  validate_rate_limit(options.rate_limit_bps);
  FetchOptions converted{.faces = make_face_options(Role::kClient),
                         .name = to_string(unwrap_result(parse_content_reference(options.name))),
                         .trust_store = std::make_shared<TrustStore>(load_trusted_keys(options)),
                         .timeout = convert_duration("timeout", options.timeout),
                         .rate_limit_bps = options.rate_limit_bps,
                         .is_background = options.is_background,
                         .window_limit_bytes = options.window_limit_bytes.value_or(kDefaultWindowLimitBytes)};
  check_argument(converted.window_limit_bytes >= kMinWindowLimitBytes,
                 "the window limit is {} bytes, but must be at least {}", converted.window_limit_bytes,
                 kMinWindowLimitBytes);
  if (options.deadline) converted.deadline = convert_duration("deadline", *options.deadline);
  return converted;
}

std::vector<std::filesystem::path> list_channel_directories(FileSystem& file_system, const Options& options) {
  if (!options.state_directory.empty())
    return {remove_trailing_separator(resolve_output_path(options.state_directory))};
  return StateDirectory::list_channel_directories(
      file_system, remove_trailing_separator(resolve_output_path(options.output_path)));
}

/// Only the third record of a name can replace a content, which a stale source could then replay. A console
/// without an output or saved records has nothing to lose by a withdrawal. `output_path` is empty if the
/// caller has chosen `directory`.
bool is_worth_saving(FileSystem& file_system, const std::filesystem::path& output_path,
                     const std::filesystem::path& directory, const NameRecord& record) {
  if (record.get_manifest() != nullptr) return get_slot(record.sequence_number) > 2;
  return output_path.empty() || file_system.get_status(directory) != std::nullopt ||
         file_system.get_status(output_path) != std::nullopt;
}

ResolveOptions make_resolve_options(FileSystem& file_system, const Options& options) {
  ResolveOptions resolve{options.waits_for_release ? EmbargoPolicy::kWait : EmbargoPolicy::kFail,
                         options.after_channel_version};
  if (options.mode == Mode::kPreload && options.waits_for_release)
    resolve.embargo_policy = EmbargoPolicy::kAcceptAndWait;
  constexpr std::array kEmbargoModes{Mode::kPreload, Mode::kResolve, Mode::kInspect, Mode::kEstimate};
  if (std::ranges::count(kEmbargoModes, options.mode) > 0 && !options.waits_for_release)
    resolve.embargo_policy = EmbargoPolicy::kAccept;
  resolve.saves_any_record = std::ranges::any_of(options.paths, is_mirror_path);
  if (options.state_directory.empty() && options.output_path.empty()) return resolve;
  const std::vector<std::filesystem::path> directories = list_channel_directories(file_system, options);
  resolve.load_channel_records = std::bind_front(load_all_channel_records, std::ref(file_system), directories,
                                                 unwrap_result(parse_content_reference(options.name)).name);
  resolve.load_version_records = [&file_system, directories](const std::string& name) {
    return load_all_channel_records(file_system, directories, name).value_or(std::vector<NameRecord>());
  };
  if (options.mode == Mode::kVerify || options.mode == Mode::kEstimate) return resolve;
  resolve.save_channel_record =
      std::bind_front(save_channel_record, std::ref(file_system), directories.front());
  resolve.save_version_record = [&file_system, directory = directories.front(),
                                 output_path = options.state_directory.empty()
                                                   ? resolve_output_path(options.output_path)
                                                   : ""](const NameRecord& record) {
    if (is_worth_saving(file_system, output_path, directory, record))
      std::ignore = save_channel_record(file_system, directory, record);
  };
  if ((options.mode == Mode::kInstall || options.mode == Mode::kStage) && options.state_directory.empty()) {
    resolve.save_channel_record = [&file_system, save_record = resolve.save_channel_record,
                                   path = remove_trailing_separator(
                                       resolve_output_path(options.output_path))](const NameRecord& record) {
      return write_with_preload_space(file_system, path, [&] { return save_record(record); });
    };
  }
  return resolve;
}

NameInfo make_name_info(const Manifest& manifest, const std::optional<TreeSummary>& summary) {
  NameInfo info{.publish_time_us = manifest.timestamp,
                .publisher_key = format_hex(manifest.publisher_key.bytes)};
  if (!summary) return info;
  info.size_bytes = summary->size_bytes;
  info.entry_count = summary->entry_count;
  info.is_directory = !summary->file_hash;
  if (summary->file_hash) info.sha256 = format_hex(*summary->file_hash);
  return info;
}

/// Selects the staged versions that are `withdrawn`, or whose name `manifest` has published again. One with a
/// damaged source can be any version.
PublicationFilter select_obsolete_publications(const Manifest* manifest, uint64_t sequence_number,
                                               const std::optional<ContentReference>& withdrawn) {
  const auto published = manifest != nullptr ? std::optional(get_reference(*manifest)) : std::nullopt;
  return [=](const StagedPublication& staged) {
    const ContentReference& version = staged.version;
    if (staged.is_damaged) return withdrawn || published;
    // An outdated router can have an earlier build of the name, or the withdrawal of one.
    return sequence_number >= staged.sequence_number &&
           ((withdrawn && withdrawn->name == version.name &&
             (!withdrawn->content_id || withdrawn == version)) ||
            (published && published->name == version.name && published != version));
  };
}

}  // namespace

void validate_rate_limit(std::optional<double> rate_limit_bps) {
  if (!rate_limit_bps) return;
  check_argument(*rate_limit_bps >= kMinRateLimitBps,
                 "the rate limit is {:g} bit/s, but must be at least {:g}", *rate_limit_bps,
                 kMinRateLimitBps);
}

FetchSession::FetchSession(Connection& connection)
    : connection_(&connection), executor_(connection.get_loop(), kFileOutputQueueCount) {}

// It delegates, so that the destructor removes the staging file if the body throws.
FetchSession::FetchSession(Connection& connection, const Options& options, Duration keep_alive_time)
    : FetchSession(connection) {
  FetchOptions fetch_options = convert_options(options);
  fetch_options.keep_alive_time = keep_alive_time;
  fetch_options.resolve = make_resolve_options(file_system_, options);
  if (options.get_token && fetch_options.trust_store->find_restriction(
                               unwrap_result(parse_content_reference(options.name)).name) != nullptr)
    fetch_options.credentials = token_renewer_.emplace(connection.get_loop(), options).get_credentials();
  output_ = unwrap_result(make_output(options));
  if (!changed_output_path_.empty() && (options.waits_for_release || options.after_channel_version > 0))
    wait_lock_ = StateDirectory::lock_waiting_fetch(file_system_, changed_output_path_);
  if (!changed_output_path_.empty() && options.waits_for_release && options.trusts_unchanged_files)
    prerelease_check_.emplace(file_system_, executor_, changed_output_path_);
  // `commit` can run during the download, or after a kill. The first record can be a stale one.
  fetch_options.prepare_output = [this](const Manifest& manifest, uint64_t sequence_number) {
    if (!changed_output_path_.empty())
      std::ignore = unstage_versions(select_obsolete_publications(&manifest, sequence_number, std::nullopt));
  };
  connection.start_fetch(fetch_options, output_ ? static_cast<FetchOutput&>(*output_) : empty_output_);
  initial_counters_ = connection.get_node().get_counters();
}

OutputOptions FetchSession::make_output_options(const Options& options) {
  channel_directories_ = list_channel_directories(file_system_, options);
  return {.fetch_id = static_cast<uint64_t>(generate_node_id()),
          .requested_name = requested_name_,
          .displaced_paths = &displaced_paths_,
          .defers_commit = options.mode == Mode::kStage,
          .trusts_unchanged_files = options.trusts_unchanged_files,
          .later_version_name = options.keeps_later_version ? &later_version_name_ : nullptr,
          .channel_directories = channel_directories_,
          .get_confirmed_record = [this] {
            const FetchNode& node = connection_->get_node();
            return std::pair(node.get_manifest()->name, node.get_resolution().sequence_number);
          }};
}

Result<std::unique_ptr<FileOutput>> FetchSession::make_output(const Options& options) {
  const std::filesystem::path path =
      needs_output_path(options.mode) ? resolve_output_path(options.output_path) : "";
  mode_ = options.mode;
  if (mode_ == Mode::kInstall || mode_ == Mode::kStage || mode_ == Mode::kPreload)
    changed_output_path_ = remove_trailing_separator(path);
  requested_name_ = unwrap_result(parse_content_reference(options.name)).name;
  switch (options.mode) {
    case Mode::kInstall:
    case Mode::kStage:
      return open_output(file_system_, executor_, path, make_output_options(options));
    case Mode::kEstimate:
      return make_estimating_output(file_system_, executor_, path, requested_name_);
    case Mode::kVerify:
      return make_verifying_output(file_system_, executor_, path, verification_);
    case Mode::kPreload:
      return make_preload_output(file_system_, executor_, path, make_output_options(options));
    case Mode::kInspect:
      return make_summary_output(executor_, summary_);
    case Mode::kMemory:
      data_ = std::make_shared<Bytes>();
      return make_memory_output(executor_, *data_, options.max_memory_bytes);
    case Mode::kResolve:
      return nullptr;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is not a mode", static_cast<int>(options.mode));
}

FetchSession::~FetchSession() try {
  executor_.stop_threads();
  if (wait_lock_) wait_lock_->remove_files();
  if (output_) output_->remove_unused_staging();
  // The outcome is delivered only after the removal of a preload, which can take seconds.
  if (reports_displaced_paths_) clear_displacement_log(file_system_, changed_output_path_);
  output_.reset();  // It has the locks.
  if (is_obsolete_) {
    std::ignore =
        remove_partial_fetch(file_system_, changed_output_path_, static_cast<uint64_t>(generate_node_id()),
                             obsolete_scope_, is_obsolete_);
  }
} catch (const std::exception&) {
  return;  // Without memory, the files stay, as they do after a kill.
}

Result<bool> FetchSession::mark_staged_versions(const PublicationFilter& is_obsolete) {
  auto publications = list_staged_publications(file_system_, changed_output_path_);
  RANKCAST_RETURN_IF_ERROR(publications);
  std::erase_if(*publications, std::not_fn(is_obsolete));
  // The removal, which needs the lock but no free space, follows.
  for (const StagedPublication& staged : *publications) std::ignore = mark_withdrawn(file_system_, staged);
  return !publications->empty();
}

Result<> FetchSession::unstage_versions(const PublicationFilter& is_obsolete) {
  const Result<bool> has_obsolete = mark_staged_versions(is_obsolete);
  RANKCAST_RETURN_IF_ERROR(has_obsolete);
  if (!*has_obsolete) return {};
  return remove_partial_fetch(file_system_, changed_output_path_, 0, RemovalScope::kStagingRecords,
                              is_obsolete);
}

Result<> FetchSession::check_staged_versions(const FetchNode& node) {
  const bool is_successful = node.get_result()->has_value();
  if (changed_output_path_.empty() || (is_successful && mode_ == Mode::kStage)) return {};
  const Resolution resolution = node.get_resolution();
  // The resolver has then accepted the withdrawal, whose number is unknown if its signer is not trusted.
  const bool is_denied =
      !is_successful && node.get_result()->error().code == ErrorCode::kNotFound && !resolution.manifest;
  PublicationFilter is_obsolete = select_obsolete_publications(
      resolution.manifest.get(), is_denied ? UINT64_MAX : resolution.sequence_number,
      node.find_withdrawn_reference());
  if (is_successful && mode_ == Mode::kInstall && later_version_name_.empty()) {
    const auto status = file_system_.get_status(changed_output_path_);
    RANKCAST_RETURN_IF_ERROR(status);
    if (status->value_or(FileStatus()).is_regular_file) {
      record_installed_file(file_system_, channel_directories_.front(), changed_output_path_,
                            node.get_manifest()->name, requested_name_);
    }
    // The commit of a directory has removed the staged directories that it supersedes.
    is_obsolete = [is_obsolete, is_directory = status->value_or(FileStatus()).is_directory](
                      const StagedPublication& staged) {
      return !is_directory || staged.directory.kind == StagedKind::kFile || is_obsolete(staged);
    };
  }
  const Result<bool> has_obsolete = mark_staged_versions(is_obsolete);
  if (has_obsolete != false) is_obsolete_ = std::move(is_obsolete);
  // The next fetch resumes an unfinished download of the new build.
  if (!has_obsolete || (!is_successful && resolution.manifest))
    obsolete_scope_ = RemovalScope::kStagingRecords;
  return has_obsolete.map([](bool /*has_obsolete*/) {});
}

// A wait can last for days, and `commit` can run meanwhile.
void FetchSession::check_staged_versions_during_wait(const FetchNode& node) {
  const Resolution resolution = node.get_resolution();
  if (changed_output_path_.empty() || !resolution.is_waiting) return;
  const auto withdrawn = node.find_withdrawn_reference();
  const std::tuple records(resolution.manifest, withdrawn, resolution.sequence_number);
  if (records != checked_records_ && unstage_versions(select_obsolete_publications(
                                         resolution.manifest.get(), resolution.sequence_number, withdrawn)))
    checked_records_ = records;
}

void FetchSession::advance_prerelease_check(const Resolution& resolution) {
  const bool is_scheduled =
      resolution.is_waiting && resolution.manifest && resolution.manifest->is_embargoed();
  prerelease_check_->advance_check(get_current_time(), get_unix_timestamp(),
                                   is_scheduled ? resolution.manifest->get_scheduled_time() : std::nullopt);
}

Outcome FetchSession::run_fetch(const std::atomic<bool>& is_cancel_requested,
                                const std::function<void()>& report_progress) {
  const FetchNode& node = connection_->get_node();
  connection_->run_fetch(is_cancel_requested, [&] {
    check_staged_versions_during_wait(node);
    if (prerelease_check_) advance_prerelease_check(node.get_resolution());
    report_progress();
  });
  Result<> result = *node.get_result();
  // Success and a withdrawal both tell the caller that no commit installs an obsolete version.
  if (Result<> staged_result = check_staged_versions(node);
      !staged_result && (result || result.error().code == ErrorCode::kNotFound))
    result = std::move(staged_result);
  if (!result)
    return {node.is_cancelled() ? Status::kCancelled : to_status(result.error().code),
            result.error().message};
  if (mode_ == Mode::kInspect) return {.info = make_name_info(*node.get_manifest(), summary_)};
  if (mode_ == Mode::kInstall || mode_ == Mode::kStage) {
    displaced_paths_ = list_displaced_paths(file_system_, changed_output_path_, std::move(displaced_paths_));
    reports_displaced_paths_ = true;
  }
  const std::string differences = verification_.describe_differences();
  if (differences.empty())
    return {.displaced_paths = displaced_paths_, .data = data_, .later_version_name = later_version_name_};
  Outcome outcome{Status::kMismatch,
                  fmt::format("the output differs from {}{}", node.get_manifest()->name, differences)};
  for (const DamagedEntry& entry : verification_.damaged_entries) outcome.damaged_paths.push_back(entry.path);
  return outcome;
}

void FetchSession::set_paused(bool is_paused) {
  FetchNode& node = connection_->get_node();
  is_paused ? node.pause_fetch() : node.resume_fetch();
  // No commit starts during a pause. One that has started defers a cancellation, so it must end.
  executor_.set_paused(is_paused && !node.is_committing());
}

std::optional<Turn> FetchSession::get_turn() const {
  const FaceService service = connection_->get_node().get_service();
  if (service.state == ServiceState::kUnordered) return std::nullopt;
  const TimePoint now = get_current_time();
  const TimePoint start_time = service.is_waiting() ? std::max(service.start_time, now) : now;
  return Turn{service.is_waiting(), start_time - now, std::max(service.finish_time, start_time) - now};
}

Progress FetchSession::get_progress() const {
  const FetchNode& node = connection_->get_node();
  const ConsumerCounters& counters = node.get_counters();
  const FetchProgress transfer = node.get_progress();
  Progress progress{
      .size_bytes = transfer.size_bytes,
      .verified_bytes = transfer.verified_bytes,
      .resumed_bytes = transfer.resumed_bytes,
      .slices_received = counters.slices_received - initial_counters_.slices_received,
      .slices_non_innovative = counters.slices_non_innovative - initial_counters_.slices_non_innovative,
      .slices_corrupt = counters.slices_corrupt - initial_counters_.slices_corrupt,
      .elapsed_time = get_current_time() - start_time_,
      .phase = static_cast<Phase>(transfer.phase),
      .download_bytes = transfer.download_bytes,
      .disk_bytes = transfer.disk_bytes,
      .is_confirmed_by_origins = transfer.is_confirmed_by_origins,
      .downloaded_bytes = transfer.downloaded_bytes,
      .mirror_bytes = transfer.mirror_bytes};
  if (transfer.size_bytes) {
    progress.content_id = to_string(node.get_manifest()->content_id);
    progress.sha256 = format_hex(transfer.content_hash);
  }
  const auto [manifest, channel_version, is_waiting, wait_end_time, sequence_number] = node.get_resolution();
  progress.release = {.channel_version = channel_version,
                      .is_waiting = is_waiting,
                      .wait_time = std::max(wait_end_time, start_time_) - start_time_};
  if (manifest) {
    progress.release.name = manifest->name;
    progress.release.is_embargoed = manifest->is_embargoed();
    progress.release.release_time_us = manifest->get_scheduled_time();
  }
  for (const PathStatistics& path : node.get_path_statistics()) {
    progress.paths.push_back({.label = path.label,
                              .state = static_cast<PathState>(path.state),
                              .uses_tcp = path.uses_tcp,
                              .router = path.router.port == 0 ? "" : path.router.to_string(),
                              .problem = node.describe_path_error(progress.paths.size()),
                              .bytes_received = path.bytes_received,
                              .bytes_sent = path.bytes_sent});
  }
  return progress;
}

}  // namespace rankcast::client
