#include "studio_operations/mirror_sync.hpp"

#include <random>
#include <ranges>
#include <thread>

#include "base/whole_files.hpp"
#include "mirror/content_export.hpp"
#include "mirror/key_export.hpp"
#include "runtime/platform.hpp"
#include "studio_operations/mirror_planner.hpp"
#include "studio_operations/output_fetcher.hpp"

namespace rankcast {
namespace {

/// Marks a directory whose files the command may delete, and has its lock.
constexpr std::string_view kMirrorMarkerName = "rankcast-mirror";

/// A record is renewed after this part of its lifetime, so that most runs change no file.
constexpr int kRenewalsPerLifetime = 8;

/// Each run reads this much of the stored objects, chosen at random, to find damaged ones.
constexpr uint64_t kVerifiedBytesPerRun = uint64_t{1} << 30;

std::shared_ptr<File> lock_mirror_directory(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::filesystem::path marker_path = directory / kMirrorMarkerName;
  const bool is_mirror = get_or_throw(file_system.get_status(marker_path)).has_value();
  for (const std::string_view name : {kMirrorRecordDirectory, kMirrorContentDirectory}) {
    if (!is_mirror && get_or_throw(file_system.get_status(directory / name)))
      throw CommandError({ErrorCode::kInvalidArgument,
                          fmt::format("{} exists, but {} is not a mirror; use another directory",
                                      (directory / name).string(), directory.string())});
  }
  get_or_throw(file_system.create_directories(directory));
  auto marker = get_or_throw(file_system.open_file(marker_path, OpenMode::kReadWriteOrCreate));
  if (!get_or_throw(marker->try_lock()))
    throw CommandError({ErrorCode::kIo, fmt::format("another process updates {}", directory.string())});
  for (const std::string_view name : {kMirrorRecordDirectory, kMirrorContentDirectory})
    get_or_throw(file_system.create_directories(directory / name));
  return marker;
}

tl::unexpected<Error> make_missing_root_key_error(const std::string& name) {
  return make_error(ErrorCode::kUntrusted,
                    "--trust lacks the public key of this identity's network for {}, so consoles would "
                    "refuse the mirror's records",
                    name);
}

/// A console installs a version also without its rollback deltas and waypoint records.
bool is_optional_content(const Manifest& manifest) {
  return is_internal_name(manifest.name) && !manifest.is_alias();
}

bool is_channel_target(const MirroredVersion& version) {
  return !version.names.empty() && version.names.back().record.get_channel_pointer() != nullptr;
}

/// Returns false for an entry that the command cannot have written, such as lost+found.
bool is_exported_entry(const std::filesystem::path& path) {
  return path.stem().string().find_first_not_of("0123456789abcdef") == std::string::npos;
}

/// rsync, and the ETag of nginx, miss the replacement of a file by one with the same size and second.
void wait_for_later_second(FileSystem& file_system, const std::filesystem::path& path) {
  constexpr Duration kFileClockGranularity = 20ms;
  const std::optional<FileStatus> status = file_system.get_status(path).value_or(std::nullopt);
  if (!status) return;
  const Duration delay = std::chrono::floor<std::chrono::seconds>(Duration(status->modification_time_ns)) +
                         1s + kFileClockGranularity - std::chrono::microseconds(get_unix_timestamp());
  if (delay <= 1s + kFileClockGranularity) std::this_thread::sleep_for(delay);
}

class MirrorSync {
 public:
  MirrorSync(const PublisherContext& context, const MirrorSyncOptions& options)
      : context_(&context), options_(&options), planner_(context, options) {}

  MirrorSyncResult run_sync() {
    const std::shared_ptr<File> lock = lock_mirror_directory(*file_system_, options_->directory);
    next_plan_ = planner_.make_plan();
    while (next_plan_) {
      plan_ = *std::exchange(next_plan_, std::nullopt);
      errors_.clear();
      error_messages_.clear();
      for (const std::string& warning : plan_.warnings) report_warning(warning);
      plan_contents();
      remove_withdrawn_files();
      // copy_content() repeats a failed preparation, and reports its error.
      for (auto& [directory, content] : contents_)
        std::ignore = content.prepare_directory(handle_removal_error_);
      check_result(keys_.write_files(*file_system_, options_->directory));
      // A long copy must delay neither a rollback nor the renewal of the other records.
      write_all_records();
      verify_objects();
      copy_versions();
    }
    if (errors_.size() > 1)
      errors_.front().message += fmt::format("\n  and {} more errors", errors_.size() - 1);
    if (!errors_.empty()) throw CommandError(errors_.front());
    result_.record_count = expiry_times_.size();
    if (!expiry_times_.empty()) result_.expiry_time = std::ranges::min(std::views::values(expiry_times_));
    return result_;
  }

 private:
  void report_warning(const std::string& message) {
    if (warnings_.insert(message).second) context_->handle_warning(message);
  }

  bool check_result(const Result<>& result) {
    if (!result && error_messages_.insert(result.error().message).second) errors_.push_back(result.error());
    return result.has_value();
  }

  void handle_removal_error(const std::filesystem::path& path, const Error& error) {
    is_exported_entry(path) ? errors_.push_back(error) : report_warning(error.message);
  }

  ContentExport& get_content(const MirroredVersion& version, const Manifest& manifest) {
    return contents_.at(MirrorContentFiles(manifest, version.content_secret).get_directory());
  }

  std::vector<GenerationRange> list_missing_objects(const MirroredVersion& version,
                                                    const Manifest& manifest) {
    return get_content(version, manifest).list_missing_objects(manifest.get_generations());
  }

  void plan_contents() {
    contents_.clear();
    keys_ = {};
    legacy_directories_.clear();
    legacy_reference_counts_.clear();
    for (const MirroredVersion& version : plan_.versions) {
      for (const std::string& directory : list_legacy_directories(version)) {
        legacy_directories_[version.reference.name].push_back(directory);
        ++legacy_reference_counts_[directory];
      }
      for (const Manifest& manifest : version.contents) {
        contents_.try_emplace(MirrorContentFiles(manifest, version.content_secret).get_directory(),
                              *file_system_, options_->directory, manifest, version.content_secret);
        get_content(version, manifest).add_published_generations(manifest.get_generations());
        if (version.issuer_key == nullptr) continue;
        const std::string& name = version.reference.name;
        keys_.add_content(manifest, name, options_->trust_store->find_restriction(name)->name_prefix,
                          *version.issuer_key);
      }
    }
    result_.content_count = contents_.size();
  }

  /// Fails for a record that has expired at `timestamp`.
  [[nodiscard]] Result<MirrorRecord> read_record(const MirrorRecordFile& file, uint64_t timestamp) const {
    return read_whole_file(*file_system_, options_->directory / file.get_path())
        .and_then(
            [&](const Bytes& bytes) { return file.open_record(bytes, *options_->trust_store, timestamp); });
  }

  /// Returns the content directories that a valid record of release 0.5.0 uses for a restricted `version`.
  [[nodiscard]] std::vector<std::string> list_legacy_directories(const MirroredVersion& version) const {
    if (version.issuer_key == nullptr || version.names.empty()) return {};
    const Result<MirrorRecord> stored = read_record(version.names.front().files.back(), plan_.listing_time);
    if (!stored || !stored->content_secret) return {};
    std::vector<std::string> directories;
    directories.reserve(version.contents.size());
    for (const Manifest& manifest : version.contents)
      directories.push_back(MirrorContentFiles(manifest, stored->content_secret).get_directory());
    return directories;
  }

  /// Call it after the records of `version` are written. Versions can share a directory.
  void remove_legacy_directories(const MirroredVersion& version) {
    const auto entry = legacy_directories_.find(version.reference.name);
    if (entry == legacy_directories_.end() || !list_legacy_directories(version).empty()) return;
    for (const std::string& directory : entry->second) {
      const std::filesystem::path path = options_->directory / directory;
      const std::optional<FileStatus> status = file_system_->get_link_status(path).value_or(std::nullopt);
      if (--legacy_reference_counts_[directory] > 0 || !status) continue;
      if (status->is_directory) remove_other_entries(*file_system_, path, {}, handle_removal_error_);
      if (check_result(file_system_->remove_file(path))) ++result_.removed_content_count;
    }
    legacy_directories_.erase(entry);
  }

  void remove_withdrawn_files() {
    const auto get_file_name = [](const std::filesystem::path& path) { return path.filename().string(); };
    std::set<std::string> record_names;
    for (const std::string& path : plan_.undecided_record_paths) record_names.insert(get_file_name(path));
    for (const MirroredVersion& version : plan_.versions) {
      for (const MirroredName& name : version.names) {
        for (const MirrorRecordFile& file : name.files) record_names.insert(get_file_name(file.get_path()));
      }
    }
    for (const std::string& path : keys_.list_paths()) record_names.insert(get_file_name(path));
    std::set<std::string> content_names;
    for (const auto& [directory, content] : contents_) content_names.insert(get_file_name(directory));
    for (const auto& [directory, count] : legacy_reference_counts_)
      content_names.insert(get_file_name(directory));
    result_.removed_record_count += remove_other_entries(
        *file_system_, options_->directory / kMirrorRecordDirectory, record_names, handle_removal_error_);
    result_.removed_content_count += remove_other_entries(
        *file_system_, options_->directory / kMirrorContentDirectory, content_names, handle_removal_error_);
  }

  bool is_version_installable(const MirroredVersion& version) {
    return std::ranges::all_of(version.contents, [&](const Manifest& manifest) {
      return is_optional_content(manifest) || list_missing_objects(version, manifest).empty();
    });
  }

  void verify_objects() {
    std::vector<std::pair<decltype(contents_)::pointer, GenerationRange>> objects;
    for (auto& entry : contents_) {
      for (const GenerationRange& object : entry.second.list_stored_objects())
        objects.emplace_back(&entry, object);
    }
    std::ranges::shuffle(objects, std::mt19937_64(plan_.listing_time));
    for (const auto& [entry, object] : objects) {
      auto& [directory, content] = *entry;
      if (verified_bytes_ >= kVerifiedBytesPerRun) return;
      // A small object costs a seek too.
      verified_bytes_ += std::max<uint64_t>(content.count_bytes({&object, 1}), kGenerationBytes);
      if (!content.verify_object(object))
        report_warning(fmt::format("{} has a damaged object, which is copied again", directory));
    }
  }

  /// Copies the targets of channels first, and otherwise the smallest versions. It stops for a new plan.
  void copy_versions() {
    std::vector<std::tuple<bool, uint64_t, const MirroredVersion*>> queue;
    for (const MirroredVersion& version : plan_.versions) {
      uint64_t size_bytes = 0;
      for (const Manifest& manifest : version.contents) {
        if (!is_optional_content(manifest))
          size_bytes += get_content(version, manifest).count_bytes(list_missing_objects(version, manifest));
      }
      queue.emplace_back(!is_channel_target(version), size_bytes, &version);
    }
    std::ranges::sort(queue);
    total_bytes_ = result_.copied_bytes;
    for (const auto& [directory, content] : contents_) total_bytes_ += content.count_missing_bytes();
    for (const auto& [is_unreferenced, size_bytes, version] : queue) {
      const bool has_origins = copy_version(*version);
      if (next_plan_) return;
      write_records(*version);
      if (!has_origins) return;
    }
  }

  /// Returns false if the origins have stopped responding.
  bool copy_version(const MirroredVersion& version) {
    std::vector<Manifest> manifests = version.contents;
    std::ranges::stable_partition(manifests, std::not_fn(is_optional_content));
    for (const Manifest& manifest : manifests) {
      const auto lacks_space = [](const Result<>& result) {
        return !result && result.error().file_cause == FileErrorCause::kNoSpace;
      };
      Result<> result = copy_content(version, manifest);
      if (lacks_space(result) && discard_unused_contents(&version)) result = copy_content(version, manifest);
      if (lacks_space(result)) discard_unused_contents(nullptr);
      context_->check_cancellation();
      if (next_plan_) return true;
      if (check_result(result)) continue;
      // An unpublish can have erased the content, or the part of it that another version has needed.
      if (result.error().code != ErrorCode::kIo && !repeat_listing()) return false;
      if (next_plan_ || !is_optional_content(manifest)) return true;
    }
    return true;
  }

  Result<> copy_content(const MirroredVersion& version, const Manifest& manifest) {
    ContentExport& content = get_content(version, manifest);
    const std::vector<GenerationRange> objects = list_missing_objects(version, manifest);
    if (objects.empty()) return {};
    if (!content.is_prepared()) RANKCAST_RETURN_IF_ERROR(content.prepare_directory(handle_removal_error_));
    poll_planner();
    if (next_plan_) return {};
    OutputFetcher fetcher{.endpoints = context_->origins,
                          .trust_store = options_->trust_store,
                          .timeout = context_->timeout,
                          .embargo_policy = EmbargoPolicy::kAccept};
    if (version.issuer_key != nullptr) fetcher.credentials = make_publisher_credentials(*version.issuer_key);
    fetcher.handle_tick = [this](TimePoint /*now*/, FetchNode& node) {
      const uint64_t received_bytes = node.get_counters().generations_verified * kGenerationBytes;
      poll_planner();
      if (next_plan_ || !context_->report_progress(
                            {.label = "copying",
                             .completed_bytes = std::min(result_.copied_bytes + received_bytes, total_bytes_),
                             .total_bytes = total_bytes_}))
        node.cancel_fetch();
    };
    // An alias does not resolve, so each fetch resolves the version.
    CopyProgress& progress = interrupted_copies_[manifest.content_id];
    const auto result = fetcher.fetch_content(to_string(version.reference), [&](Executor& executor) {
      return content.make_output(executor, objects, progress);
    });
    const std::vector<GenerationRange> written_objects = std::exchange(progress.written_objects, {});
    // Frequent changes of other names would otherwise keep a slow copy from completing any object.
    if (!next_plan_) interrupted_copies_.erase(manifest.content_id);
    result_.copied_bytes += content.count_bytes(written_objects);
    Result<> export_result = content.finish_export(written_objects);
    RANKCAST_RETURN_IF_ERROR(result);
    return export_result;
  }

  /// Frees the space of the contents that no console can use yet, except those of `kept_version`. Returns
  /// whether there were any.
  bool discard_unused_contents(const MirroredVersion* kept_version) {
    std::set<const ContentExport*> used_contents;
    for (const MirroredVersion& version : plan_.versions) {
      // A version with a record is in use, also while it lacks an object.
      const bool has_record =
          !version.names.empty() &&
          file_system_->get_status(options_->directory / version.names.front().files.front().get_path()) !=
              std::nullopt;
      if (&version != kept_version && !has_record && !is_version_installable(version)) continue;
      for (const Manifest& manifest : version.contents) {
        if (&version == kept_version || !is_optional_content(manifest) ||
            list_missing_objects(version, manifest).empty())
          used_contents.insert(&get_content(version, manifest));
      }
    }
    bool has_discarded = false;
    for (auto& [directory, content] : contents_) {
      if (content.is_prepared() && !used_contents.contains(&content))
        has_discarded |= content.discard_objects(handle_removal_error_);
    }
    return has_discarded;
  }

  void poll_planner() {
    if (std::optional<MirrorPlan> plan = next_plan_ ? std::nullopt : planner_.poll_plan())
      handle_plan(std::move(*plan));
  }

  /// Returns false if the origins do not answer.
  bool repeat_listing() try {
    handle_plan(planner_.make_plan());
    return true;
  } catch (const CommandError& /*error*/) {
    context_->check_cancellation();
    return false;
  }

  /// A plan without a change only renews the records, and does not interrupt the running copy.
  void handle_plan(MirrorPlan plan) {
    if (!have_equal_records(plan, plan_)) {
      next_plan_ = std::move(plan);
      return;
    }
    plan_.listing_time = plan.listing_time;
    if (plan_.listing_time >= renewal_time_) write_all_records();
  }

  void write_all_records() {
    renewal_time_ = plan_.listing_time + (options_->record_lifetime / 1us / kRenewalsPerLifetime);
    expiry_times_.clear();
    for (const MirroredVersion& version : plan_.versions) write_records(version);
  }

  /// Skips the names that lack a content, and those that are written since the last write_all_records().
  void write_records(const MirroredVersion& version) {
    if (!is_version_installable(version)) {
      remove_replaced_records(version);
      write_channels_of_legacy_copy(version);
      return;
    }
    for (const MirroredName& name : version.names) {
      if (expiry_times_.contains(name.record.get_name()) ||
          !list_missing_objects(version, version.contents[name.content_index]).empty())
        continue;
      for (const MirrorRecordFile& file : name.files) check_result(write_record(file, name.record));
    }
    remove_legacy_directories(version);
  }

  /// A name that is published again has withdrawn its previous content, also while the new one is missing. A
  /// channel's reference has no content ID, so the channel keeps its previous target during the copy.
  void remove_replaced_records(const MirroredVersion& version) {
    for (const MirroredName& name : version.names) {
      for (const MirrorRecordFile& file : name.files) {
        const Result<MirrorRecord> stored = read_record(file, /*timestamp=*/0);
        if (!stored || stored->name_record.get_reference() == name.record.get_reference()) continue;
        const std::filesystem::path path = options_->directory / file.get_path();
        wait_for_later_second(*file_system_, path);
        if (check_result(file_system_->remove_file(path))) ++result_.removed_record_count;
      }
    }
  }

  /// Consoles can install the copy that release 0.5.0 has made of `version`, so a channel that has moved to
  /// it does not wait for the new copy.
  void write_channels_of_legacy_copy(const MirroredVersion& version) {
    if (list_legacy_directories(version).empty()) return;
    for (const MirroredName& name : version.names) {
      if (name.record.get_channel_pointer() == nullptr) continue;
      const Result<MirrorRecord> stored = read_record(name.files.back(), plan_.listing_time);
      if (stored && stored->name_record == name.record) continue;
      for (const MirrorRecordFile& file : name.files) check_result(write_record(file, name.record));
    }
  }

  Result<> write_record(const MirrorRecordFile& file, const NameRecord& name_record) {
    const PublicKey& root_key = context_->identity->get_root_key();
    if (std::ranges::count(options_->trust_store->list_root_keys(file.name), root_key) == 0)
      return make_missing_root_key_error(file.name);
    const uint64_t lifetime_us = options_->record_lifetime / 1us;
    const uint64_t expiry_time = plan_.listing_time + lifetime_us;
    const std::filesystem::path path = options_->directory / file.get_path();
    const Result<MirrorRecord> stored =
        read_whole_file(*file_system_, path).and_then([&](const Bytes& bytes) {
          return file.open_record(bytes, {&root_key, 1}, expiry_time - (lifetime_us / kRenewalsPerLifetime));
        });
    MirrorRecord record{.name_record = name_record,
                        .expiry_time = std::min(stored ? stored->expiry_time : UINT64_MAX, expiry_time)};
    if (options_->max_wait)
      record.max_wait = std::chrono::floor<std::chrono::milliseconds>(*options_->max_wait);
    if (stored != record) {
      record.expiry_time = expiry_time;
      const Bytes bytes = file.seal_record(record, *context_->identity, plan_.listing_time);
      RANKCAST_RETURN_IF_ERROR(file.open_record(bytes, {&root_key, 1}, plan_.listing_time));
      wait_for_later_second(*file_system_, path);
      RANKCAST_RETURN_IF_ERROR(replace_whole_file(*file_system_, path, bytes));
      ++result_.written_record_count;
    }
    uint64_t& earliest_time = expiry_times_.try_emplace(file.name, UINT64_MAX).first->second;
    earliest_time = std::min(earliest_time, record.expiry_time);
    return {};
  }

  const PublisherContext* context_;
  const MirrorSyncOptions* options_;
  FileSystem* file_system_ = &get_platform().get_file_system();
  RemovalErrorHandler handle_removal_error_ = std::bind_front(&MirrorSync::handle_removal_error, this);
  MirrorPlanner planner_;
  MirrorPlan plan_;
  std::optional<MirrorPlan> next_plan_;            ///< Set once the origins have shown a change.
  std::map<std::string, ContentExport> contents_;  ///< By their directories.
  KeyExport keys_;
  std::map<std::string, std::vector<std::string>> legacy_directories_;  ///< By the names of their versions.
  std::map<std::string, size_t> legacy_reference_counts_;               ///< By those directories.
  std::map<std::string, uint64_t> expiry_times_;  ///< Of the current records, by their names.
  std::map<ContentId, CopyProgress> interrupted_copies_;
  uint64_t renewal_time_ = 0;
  uint64_t verified_bytes_ = 0;
  uint64_t total_bytes_ = 0;   ///< To copy in this run.
  std::vector<Error> errors_;  ///< Of the current plan.
  std::set<std::string> error_messages_;
  std::set<std::string> warnings_;
  MirrorSyncResult result_;
};

}  // namespace

MirrorSyncResult sync_mirror(const PublisherContext& context, const MirrorSyncOptions& options) {
  // A wrong --trust would otherwise empty the mirror.
  if (std::ranges::count(options.trust_store->list_overlapping_root_keys(options.name_prefix),
                         context.identity->get_root_key()) == 0)
    throw CommandError(make_missing_root_key_error(options.name_prefix).value());
  return MirrorSync(context, options).run_sync();
}

}  // namespace rankcast
