#include "store/store.hpp"

#include "store/store_paths.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;

}  // namespace

Result<Store> Store::open(FileSystem& file_system, const Path& directory, const StoreId& new_store_id,
                          const Path& witness_directory) {
  Store store(file_system, directory);
  RANKCAST_RETURN_IF_ERROR(store.create_directory());
  RANKCAST_RETURN_IF_ERROR(store.acquire_lock());
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(get_content_directory(directory)));
  const Result<StoreId> store_id = store.record_files_.initialize_files(new_store_id, witness_directory);
  RANKCAST_RETURN_IF_ERROR(store_id);
  store.id_ = *store_id;
  return store;
}

Result<> Store::create_directory() const {
  std::vector<Path> changed_parents;
  for (Path path = "." / directory_; path.has_parent_path() && path.has_relative_path();
       path = path.parent_path()) {
    const auto status = file_system_->get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (status->has_value()) break;
    changed_parents.push_back(path.parent_path());
  }
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  for (const Path& parent : changed_parents) RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(parent));
  return {};
}

Result<> Store::acquire_lock() {
  const auto file = file_system_->open_file(directory_ / "lock", OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  lock_file_ = *file;
  const Result<bool> is_locked = lock_file_->try_lock();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  if (*is_locked) return {};
  return make_error(ErrorCode::kIo,
                    "store {} is locked by another process; each origin needs its own --store",
                    directory_.string());
}

Result<> Store::remove_content(const ContentId& content_id) const {
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_payload_path(directory_, content_id)));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_hash_pages_path(directory_, content_id)));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_mirrored_pages_path(directory_, content_id)));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_damage_marker_path(directory_, content_id)));
  return file_system_->sync_directory(get_content_directory(directory_));
}

Result<ContentFiles> Store::open_content(const Manifest& manifest, OpenMode mode) const {
  return ContentFiles::open(*file_system_, directory_, manifest, mode);
}

Result<std::set<ContentId>> Store::list_contents() const {
  const auto file_names = file_system_->list_directory(get_content_directory(directory_));
  RANKCAST_RETURN_IF_ERROR(file_names);
  std::set<ContentId> content_ids;
  for (const std::string& file_name : *file_names) {
    if (const auto content_id = parse_content_id(Path(file_name).stem().string()))
      content_ids.insert(*content_id);
  }
  return content_ids;
}

uint64_t Store::get_payload_size(const ContentId& content_id) const {
  const auto status =
      file_system_->get_status(get_payload_path(directory_, content_id)).value_or(std::nullopt);
  return status ? status->size_bytes : 0;
}

}  // namespace rankcast
