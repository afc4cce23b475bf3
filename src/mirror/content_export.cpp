#include "mirror/content_export.hpp"

#include "base/message_fields.hpp"
#include "base/task_scope.hpp"
#include "base/whole_files.hpp"
#include "coding/generation.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kHoleStateFileName = "holes";

/// Each occupies 32 MiB until it is on disk.
constexpr size_t kMaxPendingObjectCount = 4;

Bytes encode_object(const MirrorContentFiles& files, const ObjectGenerations& generations) {
  Bytes bytes(files.get_end_offset(files.get_object_range(generations.begin()->first).end - 1));
  for (const auto& [index, generation] : generations)
    files.store_generation(index, generation->get_bytes(), bytes);
  return bytes;
}

}  // namespace

class ContentExport::Output final : public FetchOutput {
 public:
  Output(const ContentExport& owner, Executor& executor, std::vector<GenerationRange> objects,
         CopyProgress& progress)
      : owner_(&owner), objects_(std::move(objects)), progress_(&progress), tasks_(executor) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> /*manifest*/,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    tasks_.discard_completions();
    pending_count_ = 0;
    missing_count_ = objects_.size();
    for (const GenerationRange& object : objects_) {
      const GenerationSet missing = resume_object(object);
      for (const auto& [begin, end] : missing.get_ranges())
        listener.request_content_range(owner_->content_, begin, end);
    }
    if (missing_count_ == 0) listener.handle_output_verified(now);
  }

  void handle_generation(TimePoint /*now*/, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    const GenerationRange object = owner_->files_.get_object_range(key.index);
    ObjectGenerations& generations = progress_->partial_objects[object.begin];
    generations[key.index] = std::move(generation);
    if (generations.size() < owner_->list_published(object).list_indexes(object).size()) return;
    ++pending_count_;
    tasks_.submit_task(
        object.begin / kGenerationsPerObject % kMaxPendingObjectCount,
        [owner = owner_, object,
         complete = std::move(progress_->partial_objects.extract(object.begin).mapped())] {
          const std::filesystem::path path = owner->root_ / owner->files_.get_object_path(object.begin);
          Result<> result =
              replace_whole_file(*owner->file_system_, path, encode_object(owner->files_, complete));
          // On a full disk, the temporary file would take the space of the records and of smaller contents.
          if (!result) std::ignore = owner->file_system_->remove_file(path.string() + ".new");
          return result;
        },
        std::bind_front(&Output::handle_written_object, this, object));
  }

  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }
  [[nodiscard]] bool is_backlogged() const override { return pending_count_ >= kMaxPendingObjectCount; }
  [[nodiscard]] bool has_pending_work() const override { return pending_count_ > 0; }

 private:
  /// Returns the generations to request, at least one. Others can have been published or withdrawn meanwhile.
  GenerationSet resume_object(GenerationRange object) {
    GenerationSet missing = owner_->list_published(object);
    const auto entry = progress_->partial_objects.find(object.begin);
    if (entry == progress_->partial_objects.end()) return missing;
    ObjectGenerations& generations = entry->second;
    std::erase_if(generations, [&](const auto& item) { return !missing.contains(item.first); });
    if (generations.size() == missing.list_indexes(object).size()) generations.clear();
    for (const auto& [index, generation] : generations) missing.remove_index(index);
    return missing;
  }

  void handle_written_object(GenerationRange object, TimePoint now, const Result<>& result) {
    --pending_count_;
    if (result) progress_->written_objects.push_back(object);
    listener_->handle_output_progress(now, 0);
    if (!result) {
      tasks_.discard_completions();
      pending_count_ = 0;
      listener_->handle_output_result(now, result);
    } else if (--missing_count_ == 0) {
      listener_->handle_output_verified(now);
    }
  }

  const ContentExport* owner_;
  std::vector<GenerationRange> objects_;
  CopyProgress* progress_;
  TaskScope tasks_;
  FetchOutputListener* listener_ = nullptr;
  size_t pending_count_ = 0;
  size_t missing_count_ = 0;
};

ContentExport::ContentExport(FileSystem& file_system, std::filesystem::path root, const Manifest& content,
                             const std::optional<Digest>& content_secret)
    : file_system_(&file_system),
      root_(std::move(root)),
      content_(std::make_shared<const Manifest>(content)),
      files_(content, content_secret) {}

GenerationSet ContentExport::get_all_data() const {
  return {{0, files_.get_layout().get_data_generation_count()}};
}

GenerationSet ContentExport::list_published(GenerationRange object) const {
  const GenerationSet generations{object};
  return files_.get_layout().is_hash_page(object.begin) ? generations : generations.intersect_set(published_);
}

std::filesystem::path ContentExport::get_state_path() const {
  return root_ / files_.get_directory() / kHoleStateFileName;
}

Result<ContentExport::HoleState> ContentExport::load_state() const {
  return read_whole_file(*file_system_, get_state_path()).map([&](const Bytes& bytes) {
    if (bytes.empty()) return HoleState{};
    ByteReader reader(bytes);
    const HoleState state{read_generation_set(reader, files_.get_layout().get_data_generation_count()),
                          read_flag(reader)};
    return reader.accept_if_complete(state).value_or(HoleState{get_all_data(), false});
  });
}

Result<> ContentExport::store_state(const HoleState& state) {
  if (std::exchange(state_, state) == state) return {};
  if (state == HoleState{}) return file_system_->remove_file(get_state_path());
  Bytes bytes;
  ByteWriter writer(bytes);
  write_generation_set(writer, state.holes);
  write_flag(writer, state.are_erased);
  return replace_whole_file(*file_system_, get_state_path(), bytes);
}

Result<GenerationSet> ContentExport::prepare_object(GenerationRange object, const HoleState& old_state) {
  const std::filesystem::path path = root_ / files_.get_object_path(object.begin);
  GenerationSet published = list_published(object);
  const auto status = file_system_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return published;
  GenerationSet withdrawn = GenerationSet{object}.subtract_set(published);
  if (old_state.are_erased) withdrawn = withdrawn.subtract_set(old_state.holes);
  // An erasure in place leaves the other generations readable at all times.
  for (const auto& [begin, end] : withdrawn.get_ranges()) {
    const auto file = file_system_->open_file(path, OpenMode::kReadWrite);
    RANKCAST_RETURN_IF_ERROR(file);
    const size_t offset = files_.get_start_offset(begin);
    RANKCAST_RETURN_IF_ERROR((*file)->erase_range(offset, files_.get_end_offset(end - 1) - offset));
    RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  }
  return (*status)->size_bytes == files_.get_end_offset(object.end - 1)
             ? published.intersect_set(old_state.holes)
             : published;
}

Result<> ContentExport::prepare_directory(const RemovalErrorHandler& handle_error) {
  const std::filesystem::path directory = root_ / files_.get_directory();
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory));
  const Result<HoleState> old_state = load_state();
  RANKCAST_RETURN_IF_ERROR(old_state);
  state_ = *old_state;
  HoleState state{get_all_data().subtract_set(published_)};
  if (state != *old_state) {
    // An absent object keeps no old hole, so that it is not copied again after an interruption.
    for (GenerationRange object; object.end < files_.get_layout().get_data_generation_count();) {
      object = files_.get_object_range(object.end);
      const GenerationSet old_holes = GenerationSet{object}.intersect_set(old_state->holes);
      if (!old_holes.is_empty() &&
          file_system_->get_status(root_ / files_.get_object_path(object.begin)) != std::nullopt)
        state.holes.add_ranges(old_holes.get_ranges());
    }
    RANKCAST_RETURN_IF_ERROR(store_state({state.holes, false}));
  }
  std::set<std::string> expected_names{std::string(kHoleStateFileName)};
  GenerationSet stored;
  for (GenerationRange object; object.end < files_.get_layout().get_generation_count();) {
    object = files_.get_object_range(object.end);
    if (list_published(object).is_empty()) continue;
    expected_names.insert(std::to_string(object.begin));
    const Result<GenerationSet> missing = prepare_object(object, *old_state);
    RANKCAST_RETURN_IF_ERROR(missing);
    stored.add_ranges(list_published(object).subtract_set(*missing).get_ranges());
  }
  remove_other_entries(*file_system_, directory, expected_names, handle_error);
  stored_ = std::move(stored);
  is_prepared_ = true;
  return finish_export({});
}

std::vector<GenerationRange> ContentExport::list_missing_objects(const GenerationSet& generations) const {
  const ContentLayout& layout = files_.get_layout();
  GenerationSet needed = generations;
  needed.add_range({layout.get_data_generation_count(), layout.get_generation_count()});
  return list_objects(needed.subtract_set(stored_));
}

std::vector<GenerationRange> ContentExport::list_objects(const GenerationSet& generations) const {
  std::vector<GenerationRange> objects;
  for (auto index = generations.find_next_member(0); index;
       index = generations.find_next_member(objects.back().end))
    objects.push_back(files_.get_object_range(*index));
  return objects;
}

uint64_t ContentExport::count_bytes(std::span<const GenerationRange> objects) const {
  GenerationSet generations;
  generations.add_ranges(objects);
  return generations.intersect_set(published_).count_bytes(content_->size_bytes);
}

std::shared_ptr<FetchOutput> ContentExport::make_output(Executor& executor,
                                                        std::vector<GenerationRange> objects,
                                                        CopyProgress& progress) const {
  return std::make_shared<Output>(*this, executor, std::move(objects), progress);
}

Result<> ContentExport::finish_export(std::span<const GenerationRange> objects) {
  GenerationSet written;
  for (const GenerationRange& object : objects) written.add_ranges(list_published(object).get_ranges());
  stored_.add_ranges(written.get_ranges());
  if (stored_.contains_set(published_)) return store_state({get_all_data().subtract_set(published_)});
  return store_state({state_.holes.subtract_set(written), state_.are_erased});
}

bool ContentExport::verify_object(GenerationRange object) {
  const GenerationSet previous = stored_;
  return read_verified_object(object) || stored_ == previous;
}

// NOLINTNEXTLINE(misc-no-recursion): a hash tree has at most 5 levels.
std::optional<Bytes> ContentExport::read_verified_object(GenerationRange object) {
  const std::optional<HashLocation> location = files_.get_layout().get_hash_location(object.begin);
  const std::optional<Bytes> page =
      location ? read_verified_object({location->page_index, location->page_index + 1})
               : Bytes(content_->tree_root.begin(), content_->tree_root.end());
  const std::vector<GenerationIndex> indexes = stored_.list_indexes(object);
  if (!page || indexes.empty()) return std::nullopt;
  const std::filesystem::path path = root_ / files_.get_object_path(object.begin);
  Bytes bytes = read_whole_file(*file_system_, path).value_or(Bytes());
  bytes.resize(files_.get_end_offset(object.end - 1));
  Bytes generation;
  for (const GenerationIndex index : indexes) {
    generation.assign(bytes.data() + files_.get_start_offset(index),
                      bytes.data() + files_.get_end_offset(index));
    if (!files_.decrypt_generation(index, generation)) return std::nullopt;
    const size_t slot_index = location.value_or(HashLocation{}).slot_index + (index - object.begin);
    if (std::ranges::equal(compute_sha256(generation),
                           ByteSpan(*page).subspan(slot_index * kDigestBytes, kDigestBytes)))
      continue;
    stored_ = stored_.subtract_set({object});
    std::ignore = file_system_->remove_file(path);  // Its copy replaces it in any case.
    return std::nullopt;
  }
  return generation;
}

bool ContentExport::discard_objects(const RemovalErrorHandler& handle_error) {
  stored_ = {};
  return remove_other_entries(*file_system_, root_ / files_.get_directory(),
                              {std::string(kHoleStateFileName)}, handle_error) > 0;
}

// NOLINTNEXTLINE(misc-no-recursion): a mirror has two levels of directories.
size_t remove_other_entries(FileSystem& file_system, const std::filesystem::path& directory,
                            const std::set<std::string>& kept_names,
                            const RemovalErrorHandler& handle_error) {
  const auto check_result = [&](const std::filesystem::path& path, const auto& result) {
    if (!result) handle_error(path, result.error());
    return result.has_value();
  };
  const auto names = file_system.list_directory(directory);
  if (!check_result(directory, names)) return 0;
  size_t removed_count = 0;
  for (const std::string& name : *names) {
    if (kept_names.contains(name)) continue;
    const std::filesystem::path path = directory / name;
    const auto status = file_system.get_link_status(path);
    bool has_failed = false;
    if (status && *status && (*status)->is_directory) {
      remove_other_entries(file_system, path, {},
                           [&](const std::filesystem::path& inner_path, const Error& error) {
                             has_failed = true;
                             handle_error(inner_path, error);
                           });
    }
    if (!has_failed && check_result(path, file_system.remove_file(path))) ++removed_count;
  }
  if (removed_count > 0) check_result(directory, file_system.sync_directory(directory));
  return removed_count;
}

}  // namespace rankcast
