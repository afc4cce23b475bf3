#include "update/state/restored_records.hpp"

#include "update/plan/overridden_files.hpp"
#include "update/plan/shared_paths.hpp"
#include "update/scan/content_reader.hpp"

namespace rankcast {
namespace {

/// Returns whether files of `record` can be on a disk that is not attached.
bool has_detached_directory(FileSystem& file_system, const std::filesystem::path& output_path,
                            const VersionRecord& record) {
  const auto is_unmounted = [&](const std::string& path) {
    return file_system.list_directory(output_path / path) == std::vector<std::string>();
  };
  return std::ranges::any_of(record.provenance.mount_points, is_unmounted) ||
         std::ranges::any_of(record.files.get_entries(), [&](const TreeEntry& entry) {
           return entry.type == EntryType::kDirectory &&
                  is_dangling_link(file_system, output_path / entry.get_path());
         });
}

/// An entry distinguishes `record` unless another of `records` lists it with the same content. The store is
/// weak evidence, because it does not show for which path it has a file.
Result<bool> is_record_present(FileSystem& file_system, const std::filesystem::path& output_path,
                               const VersionRecord& record, std::span<const VersionRecord> records) {
  LocalRoot root{output_path};
  add_directory_paths(root.relocated_directories, record.files);
  PathInspector inspector(file_system, root);
  SharedPaths paths(file_system, root, {records});
  ContentCache cache;
  std::vector<EntryContent> shared_contents;
  bool has_own_path = false;
  for (const TreeEntry& entry : record.files.get_entries()) {
    if (entry.type == EntryType::kDirectory) continue;
    const std::string path = entry.get_path();
    const EntryContent content = get_listed_content(record.files, entry);
    auto others = paths.rank_entries(path);
    RANKCAST_RETURN_IF_ERROR(others);
    std::erase_if(*others, [&](const ListedEntry& other) { return other.entry == &entry; });
    if (find_content(*others, content) != nullptr) continue;
    has_own_path |= others->empty();
    if (!others->empty()) shared_contents.push_back(content);
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) continue;
    Result<bool> is_present = others->empty()
                                  ? (*status)->is_symbolic_link || (*status)->size_bytes == content.size_bytes
                                  : has_local_content(file_system, output_path / path, content, cache);
    if (is_present != false) return is_present;
  }
  if (has_detached_directory(file_system, output_path, record)) return true;
  if (has_own_path) return false;
  for (const EntryContent& content : shared_contents) {
    if (Result<bool> is_stored = OverriddenFileStore(file_system, output_path).has_file(content);
        is_stored != false)
      return is_stored;
  }
  return shared_contents.empty();
}

}  // namespace

Result<OutputRecords> reconcile_records(FileSystem& file_system, const std::filesystem::path& output_path,
                                        std::vector<VersionRecord> recorded,
                                        std::vector<VersionRecord> portable) {
  OutputRecords records{.installed = std::move(portable), .is_saved = false};
  std::vector<VersionRecord> unconfirmed;
  for (VersionRecord& record : recorded) {
    const auto restored = std::ranges::find_if(records.installed, [&](const VersionRecord& other) {
      return other.provenance.is_from_earlier_release
                 ? other.provenance.table_hash == record.provenance.table_hash
                 : replaces_version(other.provenance, record.provenance);
    });
    if (restored == records.installed.end()) {
      unconfirmed.push_back(std::move(record));
    } else if (restored->provenance.table_hash != record.provenance.table_hash) {
      records.leftovers.push_back(std::move(record));
    }
  }
  // Without the copy, only the versions with a statement are in doubt.
  const auto is_confirmed = [has_copy = !records.installed.empty()](const VersionRecord& record) {
    return !has_copy && !record.provenance.statement;
  };
  std::vector<bool> are_present;
  for (const VersionRecord& record : unconfirmed) {
    const Result<bool> is_present =
        is_confirmed(record) ? true
                             : is_record_present(file_system, output_path, record,
                                                 records.installed.empty() ? unconfirmed : records.installed);
    RANKCAST_RETURN_IF_ERROR(is_present);
    are_present.push_back(*is_present);
  }
  for (size_t index = 0; index < unconfirmed.size(); ++index)
    (are_present[index] ? records.installed : records.leftovers).push_back(std::move(unconfirmed[index]));
  return records;
}

}  // namespace rankcast
