// The C API, as a wrapper of the C++ API. No exception leaves this file.
#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "base/version.hpp"
#include "content/name.hpp"
#include "library/c_boundary.hpp"
#include "library/local_output.hpp"

struct rankcast_client : rankcast::client::Client {};

struct rankcast_queue : rankcast::client::Queue {};

struct rankcast_fetch : rankcast::client::Fetch {
  using Fetch::Fetch;

  /// Returns nullptr while the fetch runs.
  const rankcast::client::Outcome* find_outcome() const {
    const std::scoped_lock lock(mutex_);
    if (!outcome_) outcome_ = wait_for_outcome(std::chrono::milliseconds(0));
    return outcome_ ? &*outcome_ : nullptr;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::optional<rankcast::client::Outcome> outcome_;
};

namespace rankcast::client {
namespace {

std::optional<double> convert_rate_limit(double rate_limit_bps) {
  return rate_limit_bps == 0 ? std::nullopt : std::optional(rate_limit_bps);
}

rankcast_progress convert_progress(const Progress& progress) {
  rankcast_progress converted{.is_resolved = progress.size_bytes.has_value(),
                              .size_bytes = progress.size_bytes.value_or(0),
                              .verified_bytes = progress.verified_bytes,
                              .resumed_bytes = progress.resumed_bytes,
                              .elapsed_s = progress.elapsed_time.count(),
                              .path_count = progress.paths.size()};
  progress.content_id.copy(converted.content_id, sizeof converted.content_id - 1);
  progress.sha256.copy(converted.sha256, sizeof converted.sha256 - 1);
  return converted;
}

/// A program that was compiled with an earlier header lacks the last fields.
rankcast_options extend_options(const rankcast_options* options) {
  check_argument(options->struct_size == sizeof *options ||
                     options->struct_size == offsetof(rankcast_options, mode) ||
                     options->struct_size == offsetof(rankcast_options, max_memory_bytes) ||
                     options->struct_size == offsetof(rankcast_options, keeps_later_version),
                 "struct_size is {}, but this library expects {}; use RANKCAST_OPTIONS_INITIALIZER",
                 options->struct_size, sizeof *options);
  rankcast_options extended{};
  std::memcpy(&extended, options, options->struct_size);
  return extended;
}

template <class Element>
void assign_list(const char* const* list, const char* list_name, std::vector<Element>& elements,
                 auto member) {
  const std::vector<std::string> values = convert_list(list);
  check_argument(values.size() <= elements.size(), "{} has {} elements, but may have at most {}", list_name,
                 values.size(), elements.size());
  for (size_t index = 0; index < values.size(); ++index) elements[index].*member = values[index];
}

PathProgress get_path_progress(const rankcast_fetch* fetch, size_t path_index) {
  const std::vector<PathProgress> paths = check_pointer(fetch, "fetch")->get_progress().paths;
  check_argument(path_index < paths.size(), "the fetch has no path with index {}", path_index);
  return paths[path_index];
}

/// The files that each thread's last recovery or commit has displaced.
class LastDisplacedPaths {
 public:
  static void set_paths(std::vector<std::string> paths) {
    has_paths = false;
    const std::scoped_lock lock(get_table().mutex);
    get_table().paths.erase(std::this_thread::get_id());
    if (!paths.empty())
      has_paths = get_table().paths.emplace(std::this_thread::get_id(), std::move(paths)).second;
  }

  static const char* find_path(size_t index) {
    if (!has_paths) return nullptr;
    const std::scoped_lock lock(get_table().mutex);
    const std::vector<std::string>& paths = get_table().paths.at(std::this_thread::get_id());
    return index < paths.size() ? paths[index].c_str() : nullptr;
  }

 private:
  struct Table {
    std::mutex mutex;
    std::map<std::thread::id, std::vector<std::string>> paths;
  };

  /// Is never destroyed; see last_error_message.
  static Table& get_table() {
    static auto* const kTable = new Table;
    return *kTable;
  }

  /// A new thread can have the ID of one that has ended.
  static inline thread_local bool has_paths = false;
};

/// `operation` returns an Outcome.
rankcast_status change_output(const auto& operation) {
  return catch_errors([&] {
    LastDisplacedPaths::set_paths({});
    const Outcome outcome = operation();
    LastDisplacedPaths::set_paths(outcome.displaced_paths);
    if (outcome.status != Status::kOk) throw Exception(outcome.status, outcome.message);
  });
}

const char* get_outcome_path(const rankcast_fetch* fetch, auto list, size_t index) {
  const char* path = nullptr;
  catch_errors([&] {
    const Outcome* outcome = check_pointer(fetch, "fetch")->find_outcome();
    if (outcome != nullptr && index < (outcome->*list).size()) path = (outcome->*list)[index].c_str();
  });
  return path;
}

Options convert_options(const rankcast_options* given_options) {
  const rankcast_options options = extend_options(check_pointer(given_options, "options"));
  Options converted{
      .name = check_pointer(options.name, "name"),
      .output_path = options.output_path == nullptr && !needs_output_path(static_cast<Mode>(options.mode))
                         ? ""
                         : check_pointer(options.output_path, "output_path"),
      .trusted_key_files = convert_list(options.trusted_key_files),
      .rate_limit_bps = convert_rate_limit(options.rate_limit_bps),
      .mode = static_cast<Mode>(options.mode),
      .waits_for_release = options.waits_for_release,
      .after_channel_version = options.after_channel_version,
      .state_directory = convert_optional_text(options.state_directory)};
  for (const std::string& path : convert_list(options.paths)) converted.paths.push_back(parse_path(path));
  for (const std::string& pem : convert_list(options.trusted_key_pems))
    converted.trusted_keys.push_back({pem});
  assign_list(options.trusted_key_prefixes, "trusted_key_prefixes", converted.trusted_keys,
              &TrustedKey::name_prefix);
  assign_list(options.path_labels, "path_labels", converted.paths, &Path::label);
  converted.keeps_later_version = options.keeps_later_version;
  converted.trusts_unchanged_files = options.trusts_unchanged_files;
  converted.priority = options.priority;
  if (options.queue != nullptr) converted.queue = *options.queue;
  if (options.max_memory_bytes != 0) converted.max_memory_bytes = options.max_memory_bytes;
  if (options.timeout_s != 0) converted.timeout = std::chrono::duration<double>(options.timeout_s);
  if (options.window_limit_bytes != 0) converted.window_limit_bytes = options.window_limit_bytes;
  if (options.deadline_s != 0) converted.deadline.emplace(options.deadline_s);
  if (options.on_progress != nullptr) {
    converted.on_progress = [options](const Progress& progress) {
      const rankcast_progress converted_progress = convert_progress(progress);
      options.on_progress(options.user_data, &converted_progress);
    };
  }
  converted.console_key = convert_optional_text(options.console_key);
  converted.proxy = convert_optional_text(options.proxy);
  if (options.get_token != nullptr) {
    converted.get_token = [options](const std::string& console_public_key) {
      std::array<char, RANKCAST_TOKEN_SIZE + 1> text{};
      if (options.get_token(options.user_data, console_public_key.c_str(), text.data()))
        return std::string(text.data());
      throw Exception(Status::kNotEntitled, text[0] != '\0' ? text.data() : "get_token has returned false");
    };
  }
  if (options.on_outcome != nullptr) {
    converted.on_outcome = [options](const Outcome& outcome) {
      options.on_outcome(options.user_data, static_cast<rankcast_status>(outcome.status),
                         outcome.message.c_str());
    };
  }
  return converted;
}

}  // namespace
}  // namespace rankcast::client

namespace client = rankcast::client;
using client::catch_errors;
using client::check_pointer;

const char* rankcast_get_version() { return rankcast::get_release_version(); }

const char* rankcast_get_error_message() { return client::last_error_message.data(); }

bool rankcast_is_update_in_progress(const char* output_path) {
  bool is_in_progress = false;
  catch_errors(
      [&] { is_in_progress = client::is_update_in_progress(check_pointer(output_path, "output_path")); });
  return is_in_progress;
}

rankcast_status rankcast_recover_output(const char* output_path, rankcast_recovery_action* action) {
  return catch_errors([&] {
    client::LastDisplacedPaths::set_paths({});
    const client::Recovery recovery = client::recover_output(check_pointer(output_path, "output_path"));
    client::LastDisplacedPaths::set_paths(recovery.displaced_paths);
    if (action != nullptr) *action = static_cast<rankcast_recovery_action>(recovery.action);
  });
}

rankcast_status rankcast_commit_output(const char* output_path) {
  return client::change_output(
      [&] { return client::commit_output(check_pointer(output_path, "output_path")); });
}

rankcast_status rankcast_list_installed_components(
    const char* output_path,
    void (*on_component)(void* user_data, const rankcast_installed_component* component), void* user_data) {
  return catch_errors([&] {
    client::check_argument(on_component != nullptr, "on_component is NULL");
    for (const auto& component :
         client::list_installed_components(check_pointer(output_path, "output_path"))) {
      const rankcast_installed_component converted{component.name.c_str(),    component.version_name.c_str(),
                                                   component.channel.c_str(), component.has_statement,
                                                   component.priority,        component.size_bytes,
                                                   component.overridden_count};
      on_component(user_data, &converted);
    }
  });
}

rankcast_status rankcast_uninstall_component(const char* output_path, const char* name) {
  return client::change_output([&] {
    return client::uninstall_component(check_pointer(output_path, "output_path"),
                                       check_pointer(name, "name"));
  });
}

rankcast_status rankcast_generate_console_key(char* console_key) {
  return catch_errors([&] {
    client::copy_to_buffer(client::generate_console_key(), check_pointer(console_key, "console_key"),
                           RANKCAST_CONSOLE_KEY_SIZE);
  });
}

rankcast_status rankcast_derive_console_public_key(const char* console_key, char* console_public_key) {
  return catch_errors([&] {
    client::copy_to_buffer(client::derive_console_public_key(check_pointer(console_key, "console_key")),
                           check_pointer(console_public_key, "console_public_key"),
                           RANKCAST_CONSOLE_KEY_SIZE);
  });
}

rankcast_status rankcast_start_fetch(const rankcast_options* options, rankcast_fetch** fetch) {
  return catch_errors([&] {
    *check_pointer(fetch, "fetch") = nullptr;
    *fetch = new rankcast_fetch(client::convert_options(options));
  });
}

rankcast_status rankcast_create_client(rankcast_client** client) {
  return catch_errors([&] {
    *check_pointer(client, "client") = nullptr;
    *client = new rankcast_client();
  });
}

rankcast_status rankcast_start_client_fetch(const rankcast_client* client, const rankcast_options* options,
                                            rankcast_fetch** fetch) {
  return catch_errors([&] {
    *check_pointer(fetch, "fetch") = nullptr;
    *fetch = new rankcast_fetch(*check_pointer(client, "client"), client::convert_options(options));
  });
}

void rankcast_destroy_client(rankcast_client* client) { delete client; }

rankcast_status rankcast_create_queue(rankcast_queue** queue) {
  return catch_errors([&] {
    *check_pointer(queue, "queue") = nullptr;
    *queue = new rankcast_queue();
  });
}

rankcast_status rankcast_set_queue_rate_limit(rankcast_queue* queue, double rate_limit_bps) {
  return catch_errors(
      [&] { check_pointer(queue, "queue")->set_rate_limit(client::convert_rate_limit(rate_limit_bps)); });
}

rankcast_status rankcast_set_priority(rankcast_fetch* fetch, int priority) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->set_priority(priority); });
}

bool rankcast_is_fetch_queued(const rankcast_fetch* fetch) {
  bool is_queued = false;
  catch_errors([&] { is_queued = check_pointer(fetch, "fetch")->get_progress().is_queued; });
  return is_queued;
}

void rankcast_destroy_queue(rankcast_queue* queue) { delete queue; }

void rankcast_destroy_fetch(rankcast_fetch* fetch) { delete fetch; }

rankcast_status rankcast_wait_for_fetch(const rankcast_fetch* fetch, int timeout_ms) {
  std::optional<client::Outcome> outcome;
  const rankcast_status status = catch_errors([&] {
    check_pointer(fetch, "fetch");
    outcome = timeout_ms < 0 ? fetch->wait_for_outcome()
                             : fetch->wait_for_outcome(std::chrono::milliseconds(timeout_ms));
    if (outcome) client::set_last_error_message(outcome->message);
  });
  if (status != RANKCAST_OK) return status;
  return outcome ? static_cast<rankcast_status>(outcome->status) : RANKCAST_RUNNING;
}

rankcast_status rankcast_pause_fetch(rankcast_fetch* fetch) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->pause_transfer(); });
}

rankcast_status rankcast_resume_fetch(rankcast_fetch* fetch) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->resume_transfer(); });
}

rankcast_status rankcast_cancel_fetch(rankcast_fetch* fetch) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->cancel_transfer(); });
}

rankcast_status rankcast_add_path(rankcast_fetch* fetch, const char* path, size_t* path_index) {
  return catch_errors([&] {
    const size_t index =
        check_pointer(fetch, "fetch")->add_path(client::parse_path(check_pointer(path, "path")));
    if (path_index != nullptr) *path_index = index;
  });
}

rankcast_status rankcast_remove_path(rankcast_fetch* fetch, size_t path_index) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->remove_path(path_index); });
}

rankcast_status rankcast_set_rate_limit(rankcast_fetch* fetch, double rate_limit_bps) {
  return catch_errors(
      [&] { check_pointer(fetch, "fetch")->set_rate_limit(client::convert_rate_limit(rate_limit_bps)); });
}

rankcast_status rankcast_set_background(rankcast_fetch* fetch, bool is_background) {
  return catch_errors([&] { check_pointer(fetch, "fetch")->set_background(is_background); });
}

rankcast_status rankcast_get_progress(const rankcast_fetch* fetch, rankcast_progress* progress) {
  return catch_errors([&] {
    *check_pointer(progress, "progress") =
        client::convert_progress(check_pointer(fetch, "fetch")->get_progress());
  });
}

rankcast_status rankcast_get_fetch_state(const rankcast_fetch* fetch, rankcast_fetch_state* state) {
  return catch_errors([&] {
    const client::Progress progress = check_pointer(fetch, "fetch")->get_progress();
    *check_pointer(state, "state") = {.phase = static_cast<rankcast_phase>(progress.phase),
                                      .has_download_bytes = progress.download_bytes.has_value(),
                                      .has_disk_bytes = progress.disk_bytes.has_value(),
                                      .is_confirmed_by_origins = progress.is_confirmed_by_origins,
                                      .download_bytes = progress.download_bytes.value_or(0),
                                      .disk_bytes = progress.disk_bytes.value_or(0)};
  });
}

rankcast_status rankcast_get_downloaded_bytes(const rankcast_fetch* fetch, uint64_t* downloaded_bytes) {
  return catch_errors([&] {
    *check_pointer(downloaded_bytes, "downloaded_bytes") =
        check_pointer(fetch, "fetch")->get_progress().downloaded_bytes;
  });
}

rankcast_status rankcast_get_mirror_bytes(const rankcast_fetch* fetch, uint64_t* mirror_bytes) {
  return catch_errors([&] {
    *check_pointer(mirror_bytes, "mirror_bytes") = check_pointer(fetch, "fetch")->get_progress().mirror_bytes;
  });
}

rankcast_status rankcast_get_release(const rankcast_fetch* fetch, rankcast_release* release) {
  static_assert(sizeof release->name > rankcast::kMaxNameBytes);
  return catch_errors([&] {
    const client::Release source = check_pointer(fetch, "fetch")->get_progress().release;
    *check_pointer(release, "release") = {.channel_version = source.channel_version,
                                          .is_embargoed = source.is_embargoed,
                                          .release_time_us = source.release_time_us.value_or(0),
                                          .is_waiting = source.is_waiting};
    source.name.copy(release->name, sizeof release->name - 1);
  });
}

rankcast_status rankcast_get_path_progress(const rankcast_fetch* fetch, size_t path_index,
                                           rankcast_path_progress* progress) {
  return catch_errors([&] {
    const client::PathProgress path = client::get_path_progress(fetch, path_index);
    *check_pointer(progress, "progress") = {.state = static_cast<rankcast_path_state>(path.state),
                                            .bytes_received = path.bytes_received,
                                            .bytes_sent = path.bytes_sent};
    path.problem.copy(progress->problem, sizeof progress->problem - 1);
  });
}

const char* rankcast_get_displaced_path(const rankcast_fetch* fetch, size_t index) {
  return client::get_outcome_path(fetch, &client::Outcome::displaced_paths, index);
}

const char* rankcast_get_damaged_path(const rankcast_fetch* fetch, size_t index) {
  return client::get_outcome_path(fetch, &client::Outcome::damaged_paths, index);
}

const char* rankcast_get_last_displaced_path(size_t index) {
  return client::LastDisplacedPaths::find_path(index);
}

const char* rankcast_get_later_version_name(const rankcast_fetch* fetch) {
  const char* name = nullptr;
  catch_errors([&] {
    const client::Outcome* outcome = check_pointer(fetch, "fetch")->find_outcome();
    if (outcome != nullptr && !outcome->later_version_name.empty())
      name = outcome->later_version_name.c_str();
  });
  return name;
}

rankcast_status rankcast_get_turn(const rankcast_fetch* fetch, rankcast_turn* turn) {
  return catch_errors([&] {
    const std::optional<client::Turn> current = check_pointer(fetch, "fetch")->get_turn();
    const client::Turn fields = current.value_or(client::Turn{});
    *check_pointer(turn, "turn") = {.is_ordered = current.has_value(),
                                    .is_waiting = fields.is_waiting,
                                    .start_delay_s = fields.start_delay.count(),
                                    .finish_delay_s = fields.finish_delay.count()};
  });
}

rankcast_status rankcast_get_statistics(const rankcast_fetch* fetch, rankcast_statistics* statistics) {
  return catch_errors([&] {
    const client::Progress progress = check_pointer(fetch, "fetch")->get_progress();
    *check_pointer(statistics, "statistics") = {.slices_received = progress.slices_received,
                                                .slices_non_innovative = progress.slices_non_innovative,
                                                .slices_corrupt = progress.slices_corrupt,
                                                .wait_s = progress.release.wait_time.count()};
  });
}

rankcast_status rankcast_get_path_details(const rankcast_fetch* fetch, size_t path_index,
                                          rankcast_path_details* details) {
  return catch_errors([&] {
    const client::PathProgress path = client::get_path_progress(fetch, path_index);
    *check_pointer(details, "details") = {.uses_tcp = path.uses_tcp};
    path.router.copy(details->router, sizeof details->router - 1);
    path.label.copy(details->label, sizeof details->label - 1);
  });
}

rankcast_status rankcast_get_name_info(const rankcast_fetch* fetch, rankcast_name_info* info) {
  return catch_errors([&] {
    const client::Outcome* outcome = check_pointer(fetch, "fetch")->find_outcome();
    client::check_argument(outcome != nullptr && outcome->info,
                           "the fetch has not succeeded with RANKCAST_MODE_INSPECT");
    const std::optional<client::NameInfo>& source = outcome->info;
    *check_pointer(info, "info") = {.publish_time_us = source->publish_time_us,
                                    .has_size = source->size_bytes.has_value(),
                                    .size_bytes = source->size_bytes.value_or(0),
                                    .entry_count = source->entry_count,
                                    .is_directory = source->is_directory};
    source->publisher_key.copy(info->publisher_key, sizeof info->publisher_key - 1);
    source->sha256.copy(info->sha256, sizeof info->sha256 - 1);
  });
}

rankcast_status rankcast_get_data(const rankcast_fetch* fetch, const uint8_t** data, size_t* size_bytes) {
  return catch_errors([&] {
    const client::Outcome* outcome = check_pointer(fetch, "fetch")->find_outcome();
    client::check_argument(outcome != nullptr && outcome->data,
                           "the fetch has not succeeded with RANKCAST_MODE_MEMORY");
    *check_pointer(data, "data") = outcome->data->data();
    *check_pointer(size_bytes, "size_bytes") = outcome->data->size();
  });
}

rankcast_status rankcast_discard_partial_fetch(const char* output_path) {
  return catch_errors([&] { client::discard_partial_fetch(check_pointer(output_path, "output_path")); });
}
