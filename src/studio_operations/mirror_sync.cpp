#include "studio_operations/mirror_sync.hpp"

#include "base/whole_files.hpp"
#include "mirror/content_export.hpp"
#include "runtime/platform.hpp"
#include "studio_operations/mirror_selection.hpp"
#include "studio_operations/output_fetcher.hpp"

namespace rankcast {
namespace {

/// Marks a directory whose files the command may delete, and has its lock.
constexpr std::string_view kMirrorMarkerName = "rankcast-mirror";

/// A record is renewed after this part of its lifetime, so that most runs change no file.
constexpr int kRenewalsPerLifetime = 8;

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

/// A console installs a version also without its rollback deltas and waypoint records.
bool is_optional_content(const Manifest& manifest) {
  return is_internal_name(manifest.name) && !manifest.is_alias();
}

class MirrorSync {
 public:
  MirrorSync(const PublisherContext& context, const MirrorSyncOptions& options)
      : context_(&context), options_(&options) {}

  MirrorSyncResult run_sync() {
    const std::shared_ptr<File> lock = lock_mirror_directory(*file_system_, options_->directory);
    listing_time_ = get_unix_timestamp();
    versions_ = select_mirrored_versions(list_publications(*context_, "/"), *options_);
    if (versions_.empty())
      context_->handle_warning(fmt::format(
          "--trust covers no released version under {}, so the mirror becomes empty", options_->name_prefix));
    plan_contents();
    remove_withdrawn_files();
    for (auto& [directory, content] : contents_) {
      get_or_throw(content.prepare_directory());
      missing_bytes_ += content.count_missing_bytes();
    }
    // A long copy must delay neither a rollback nor the renewal of the other records.
    for (const MirroredVersion& version : versions_) write_records(version);
    Result<> first_result;
    for (const MirroredVersion& version : versions_) {
      const Result<> result = copy_contents(version);
      write_records(version);
      if (first_result) first_result = result;
    }
    get_or_throw(first_result);
    return result_;
  }

 private:
  ContentExport& get_content(const MirroredVersion& version, const Manifest& manifest) {
    return contents_.at(MirrorContentFiles(manifest, version.content_secret).get_directory());
  }

  void plan_contents() {
    for (const MirroredVersion& version : versions_) {
      for (const Manifest& manifest : version.contents) {
        contents_.try_emplace(MirrorContentFiles(manifest, version.content_secret).get_directory(),
                              *file_system_, options_->directory, manifest, version.content_secret);
        get_content(version, manifest).add_published_generations(manifest.get_generations());
      }
    }
    result_.content_count = contents_.size();
  }

  void remove_withdrawn_files() {
    const auto get_file_name = [](const std::filesystem::path& path) { return path.filename().string(); };
    std::set<std::string> record_names;
    for (const MirroredVersion& version : versions_) {
      for (const MirroredName& name : version.names) record_names.insert(get_file_name(name.file.get_path()));
    }
    std::set<std::string> content_names;
    for (const auto& [directory, content] : contents_) content_names.insert(get_file_name(directory));
    result_.removed_record_count = get_or_throw(
        remove_other_entries(*file_system_, options_->directory / kMirrorRecordDirectory, record_names));
    result_.removed_content_count = get_or_throw(
        remove_other_entries(*file_system_, options_->directory / kMirrorContentDirectory, content_names));
  }

  bool is_version_installable(const MirroredVersion& version) {
    return std::ranges::all_of(version.contents, [&](const Manifest& manifest) {
      return is_optional_content(manifest) || get_content(version, manifest).is_complete();
    });
  }

  Result<> copy_contents(const MirroredVersion& version) {
    OutputFetcher fetcher{.endpoints = context_->origins,
                          .trust_store = options_->trust_store,
                          .timeout = context_->timeout,
                          .embargo_policy = EmbargoPolicy::kAccept};
    if (version.issuer_key != nullptr) fetcher.credentials = make_publisher_credentials(*version.issuer_key);
    fetcher.handle_tick = [this](TimePoint /*now*/, FetchNode& node) {
      const uint64_t received_bytes = node.get_counters().generations_verified * kGenerationBytes;
      if (!context_->report_progress(
              {.label = "copying",
               .completed_bytes = std::min(result_.copied_bytes + received_bytes, missing_bytes_),
               .total_bytes = missing_bytes_}))
        node.cancel_fetch();
    };
    std::vector<Manifest> manifests = version.contents;
    std::ranges::stable_partition(manifests, std::not_fn(is_optional_content));
    for (const Manifest& manifest : manifests) {
      ContentExport& content = get_content(version, manifest);
      if (content.is_complete()) continue;
      // An alias does not resolve, so each fetch resolves the version.
      RANKCAST_RETURN_IF_ERROR(fetcher.fetch_content(
          to_string(version.reference), [&](Executor& executor) { return content.make_output(executor); }));
      result_.copied_bytes += content.count_missing_bytes();
      RANKCAST_RETURN_IF_ERROR(content.finish_export());
    }
    return {};
  }

  /// Skips the names that lack a content, and those that an earlier call has handled.
  void write_records(const MirroredVersion& version) {
    if (!is_version_installable(version)) return;
    const uint64_t lifetime_us = options_->record_lifetime / 1us;
    MirrorRecord record{.content_secret = version.content_secret};
    if (options_->max_wait)
      record.max_wait = std::chrono::floor<std::chrono::milliseconds>(*options_->max_wait);
    for (const MirroredName& name : version.names) {
      if (!get_content(version, version.contents[name.content_index]).is_complete() ||
          !handled_names_.insert(name.file.name).second)
        continue;
      const std::filesystem::path path = options_->directory / name.file.get_path();
      const Result<MirrorRecord> stored =
          name.file.open_record(get_or_throw(read_whole_file(*file_system_, path)), *options_->trust_store,
                                listing_time_ + lifetime_us - (lifetime_us / kRenewalsPerLifetime));
      record.name_record = name.record;
      record.expiry_time = std::min(stored ? stored->expiry_time : UINT64_MAX, listing_time_ + lifetime_us);
      if (stored != record) {
        record.expiry_time = listing_time_ + lifetime_us;
        const Bytes bytes = name.file.seal_record(record, *context_->identity);
        get_or_throw(name.file.open_record(bytes, *options_->trust_store, listing_time_));
        get_or_throw(replace_whole_file(*file_system_, path, bytes));
        ++result_.written_record_count;
      }
      if (result_.record_count++ == 0 || record.expiry_time < result_.expiry_time)
        result_.expiry_time = record.expiry_time;
    }
  }

  const PublisherContext* context_;
  const MirrorSyncOptions* options_;
  FileSystem* file_system_ = &get_platform().get_file_system();
  uint64_t listing_time_ = 0;
  std::vector<MirroredVersion> versions_;
  std::map<std::string, ContentExport> contents_;  ///< By their directories.
  std::set<std::string> handled_names_;
  uint64_t missing_bytes_ = 0;
  MirrorSyncResult result_;
};

}  // namespace

MirrorSyncResult sync_mirror(const PublisherContext& context, const MirrorSyncOptions& options) {
  // A wrong --trust would otherwise empty the mirror.
  if (std::ranges::count(options.trust_store->list_overlapping_root_keys(options.name_prefix),
                         context.identity->get_root_key()) == 0)
    throw CommandError({ErrorCode::kUntrusted,
                        fmt::format("--trust lacks the public key of this identity's network for {}, so "
                                    "consoles would refuse the mirror's records",
                                    options.name_prefix)});
  return MirrorSync(context, options).run_sync();
}

}  // namespace rankcast
