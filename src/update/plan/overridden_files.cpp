#include "update/plan/overridden_files.hpp"

#include "update/plan/installed_versions.hpp"

namespace rankcast {

Result<> copy_file_data(FileSystem& file_system, const std::filesystem::path& source, File& destination,
                        const EntryContent& content) {
  const auto file = file_system.open_replacement_file(source, OpenMode::kRead, {});
  RANKCAST_RETURN_IF_ERROR(file);
  std::vector<ShortHash> hashes;
  Bytes piece;
  for (const ByteRange& range : split_range({0, content.size_bytes}, kPieceBytes)) {
    piece.resize(range.size_bytes);
    RANKCAST_RETURN_IF_ERROR((*file)->read_at(range.offset, piece));
    hashes.push_back(compute_short_hash(piece));
    RANKCAST_RETURN_IF_ERROR(destination.write_at(range.offset, piece));
  }
  if (combine_hashes(hashes) != content.hash)
    return make_error(ErrorCode::kIo, "{} has changed during the fetch", source.string());
  return destination.sync_data();
}

Result<bool> OverriddenFileStore::has_file(const EntryContent& content) const {
  return file_system_->get_link_status(get_path(content)).map([](const std::optional<FileStatus>& status) {
    return status && status->is_regular_file;
  });
}

Result<> OverriddenFileStore::copy_file(const std::filesystem::path& source, const EntryContent& content) {
  const std::filesystem::path new_path = directory_ / "new";
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(new_path));
  Result<> result = file_system_->open_replacement_file(new_path, OpenMode::kReadWriteOrCreate, {})
                        .and_then([&](const auto& file) {
                          return copy_file_data(*base_file_system_, source, *file, content);
                        });
  if (!result) {
    std::ignore = file_system_->remove_file(new_path);
    return result;
  }
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(new_path, get_path(content)));
  return sync_directories();
}

Result<> OverriddenFileStore::move_file(const std::filesystem::path& source, const EntryContent& content) {
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  // A power loss must not keep the rename and lose its destination.
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory_.parent_path()));
  // The source can be on another volume. The next sweep of its location then removes it.
  return file_system_->rename_file(source, get_path(content)) ? file_system_->sync_directory(directory_)
                                                              : copy_file(source, content);
}

Result<> OverriddenFileStore::sync_directories() {
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory_));
  return file_system_->sync_directory(directory_.parent_path());
}

void OverriddenFileStore::remove_unused_files(std::span<const FileTable* const> staged_tables) {
  if (!file_system_->get_link_status(directory_).value_or(std::nullopt).value_or(FileStatus()).is_directory)
    return;
  const auto records = read_version_records(*base_file_system_, directory_.parent_path());
  if (!records) return;
  const auto overridden = list_overridden_files(*base_file_system_, directory_.parent_path(), *records);
  if (!overridden) return;
  std::set<std::filesystem::path> used_paths;
  for (const FileTable* files : staged_tables) {
    for (const TreeEntry& entry : files->get_entries())
      used_paths.insert(get_path(get_listed_content(*files, entry)));
  }
  for (const ListedEntry& file : *overridden) used_paths.insert(get_path(file.get_content()));
  for (const std::string& name :
       file_system_->list_directory(directory_).value_or(std::vector<std::string>())) {
    if (!used_paths.contains(directory_ / name)) std::ignore = file_system_->remove_file(directory_ / name);
  }
  std::ignore = file_system_->remove_empty_directory(directory_);
}

}  // namespace rankcast
