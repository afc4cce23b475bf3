#include "update/preload/preload_set.hpp"

#include "update/state/state_directory.hpp"

namespace rankcast {

void PreloadSet::open_existing_stores() {
  const std::filesystem::path directory = StateDirectory::get_preload_directory(*file_system_, output_path_);
  StoreList stores;
  for (const std::string& name :
       file_system_->list_directory(directory).value_or(std::vector<std::string>())) {
    if (file_system_->get_link_status(directory / name)
            .value_or(std::nullopt)
            .value_or(FileStatus())
            .is_directory)
      stores.push_back(std::make_shared<PreloadStore>(*file_system_, directory / name, open_files_));
  }
  stores.push_back(std::make_shared<PreloadStore>(*file_system_, directory, open_files_));
  for (const auto& store : stores) store->open_existing_contents();
  const std::scoped_lock lock(mutex_);
  directory_ = directory;
  stores_ = std::move(stores);
}

PreloadSet::StoreList PreloadSet::get_stores() const {
  const std::scoped_lock lock(mutex_);
  return stores_;
}

std::shared_ptr<PreloadStore> PreloadSet::get_unused_store() {
  const std::scoped_lock lock(mutex_);
  const auto unused = std::ranges::find_if(
      stores_.rbegin(), stores_.rend(), [](const auto& store) { return !store->get_version().content_id; });
  if (unused != stores_.rend()) return *unused;
  size_t number = 2;
  while (file_system_->get_link_status(directory_ / std::to_string(number)).value_or(std::nullopt)) ++number;
  return *stores_.insert(
      stores_.begin(),
      std::make_shared<PreloadStore>(*file_system_, directory_ / std::to_string(number), open_files_));
}

bool PreloadSet::has_content(const ContentId& content_id) const {
  return std::ranges::any_of(get_stores(), [&](const auto& store) { return store->has_content(content_id); });
}

bool PreloadSet::has_earlier_content(const ContentId& content_id) const {
  return std::ranges::any_of(get_stores(),
                             [&](const auto& store) { return store->has_earlier_content(content_id); });
}

bool PreloadSet::has_generation(const GenerationKey& key) const {
  return std::ranges::any_of(get_stores(), [&](const auto& store) { return store->has_generation(key); });
}

std::shared_ptr<const Generation> PreloadSet::read_generation(const GenerationKey& key,
                                                              size_t size_bytes) const {
  for (const auto& store : get_stores()) {
    if (auto generation = store->read_generation(key, size_bytes)) return generation;
  }
  return nullptr;
}

uint64_t PreloadSet::count_stored_bytes() const {
  uint64_t stored_bytes = 0;
  for (const auto& store : get_stores()) stored_bytes += store->count_stored_bytes();
  return stored_bytes;
}

bool PreloadSet::shrink_largest_file(uint64_t size_bytes) const {
  return std::ranges::any_of(get_stores(),
                             [&](const auto& store) { return store->shrink_largest_file(size_bytes); });
}

void PreloadSet::close_files() const {
  for (const auto& store : get_stores()) store->close_files();
}

bool PreloadSet::is_blocking_space(uint64_t required_bytes) const {
  const uint64_t free_bytes =
      file_system_->get_free_space(StateDirectory::get_preload_directory(*file_system_, output_path_))
          .value_or(required_bytes);
  return required_bytes > free_bytes && required_bytes <= free_bytes + count_stored_bytes();
}

}  // namespace rankcast
