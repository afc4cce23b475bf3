#include "update/plan/overridden_files.hpp"

namespace rankcast {

std::optional<ListedFile> find_supplied_file(std::span<const VersionRecord> records, std::string_view path) {
  std::optional<ListedFile> supplied;
  for (const VersionRecord& record : records) {
    const std::optional<size_t> index =
        record.provenance.statement ? record.files.find_entry(path) : std::nullopt;
    if (index && is_file_type(record.files.get_entries()[*index].type) &&
        (!supplied || record.provenance.overrides_version(supplied->record->provenance)))
      supplied = {&record, &record.files.get_entries()[*index]};
  }
  return supplied;
}

bool is_file_overridden(const Provenance& provenance, const FileTable& files, const TreeEntry& entry,
                        std::span<const VersionRecord> records) {
  if (records.empty() || !provenance.statement || !is_file_type(entry.type)) return false;
  const std::optional<ListedFile> supplied = find_supplied_file(records, entry.get_path());
  return supplied && supplied->record->provenance.overrides_version(provenance) &&
         supplied->get_content() != get_listed_content(files, entry);
}

Result<> copy_file_data(FileSystem& file_system, const std::filesystem::path& source, File& destination,
                        uint64_t size_bytes) {
  const auto file = file_system.open_replacement_file(source, OpenMode::kRead, {});
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR(destination.set_size(0));
  Bytes piece;
  for (const ByteRange& range : split_range({0, size_bytes}, kPieceBytes)) {
    piece.resize(range.size_bytes);
    RANKCAST_RETURN_IF_ERROR((*file)->read_at(range.offset, piece));
    RANKCAST_RETURN_IF_ERROR(destination.write_at(range.offset, piece));
  }
  return destination.sync_data();
}

bool OverriddenFileStore::has_file(const EntryContent& content) const {
  return file_system_->get_link_status(get_path(content))
      .value_or(std::nullopt)
      .value_or(FileStatus())
      .is_regular_file;
}

bool OverriddenFileStore::has_intact_file(const EntryContent& content) const {
  const std::optional<FileStatus> status =
      file_system_->get_link_status(get_path(content)).value_or(std::nullopt);
  return status && read_entry_content(*file_system_, get_path(content), *status) == content;
}

Result<> OverriddenFileStore::copy_file(const std::filesystem::path& source, const EntryContent& content) {
  if (has_intact_file(content)) return sync_directories();
  const std::filesystem::path new_path = directory_ / "new";
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(new_path));
  Result<> result = file_system_->open_replacement_file(new_path, OpenMode::kReadWriteOrCreate, {})
                        .and_then([&](const auto& file) {
                          return copy_file_data(*base_file_system_, source, *file, content.size_bytes);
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
  // The source can be on another volume. The next sweep of its location then removes it.
  return file_system_->rename_file(source, get_path(content)) ? sync_directories()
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
  std::set<std::filesystem::path> used_paths;
  for (const VersionRecord& record : *records) {
    for (const TreeEntry& entry : record.files.get_entries()) {
      if (is_file_overridden(record.provenance, record.files, entry, *records))
        used_paths.insert(get_path(get_listed_content(record.files, entry)));
    }
  }
  for (const FileTable* files : staged_tables) {
    for (const TreeEntry& entry : files->get_entries())
      used_paths.insert(get_path(get_listed_content(*files, entry)));
  }
  for (const std::string& name :
       file_system_->list_directory(directory_).value_or(std::vector<std::string>())) {
    if (!used_paths.contains(directory_ / name)) std::ignore = file_system_->remove_file(directory_ / name);
  }
  std::ignore = file_system_->remove_empty_directory(directory_);
}

}  // namespace rankcast
