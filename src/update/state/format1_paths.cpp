#include "update/state/format1_paths.hpp"

#include "base/whole_files.hpp"

namespace rankcast {
namespace {

bool has_descendant_path(std::span<const std::string> sorted_paths, const std::string& directory) {
  const std::string prefix = directory + '/';
  const auto path = std::ranges::lower_bound(sorted_paths, prefix);
  return path != sorted_paths.end() && path->starts_with(prefix);
}

/// Returns whether `target`, of the link at `path`, is the root or one of `sorted_paths`.
bool is_listed_target(std::span<const std::string> sorted_paths, const std::string& path,
                      const std::string& target) {
  const std::string target_path =
      remove_trailing_separator((std::filesystem::path(path).parent_path() / target).lexically_normal())
          .generic_string();
  return target_path == "." || std::ranges::binary_search(sorted_paths, target_path);
}

bool has_file_ancestor(const FileTable& files, std::string_view path) {
  for (path = get_parent_path(path); !path.empty(); path = get_parent_path(path)) {
    if (const std::optional<size_t> index = files.find_entry(path))
      return files.get_entries()[*index].type != EntryType::kDirectory;
  }
  return false;
}

/// Returns whether the target of the link at `path` has an entry that `paths` list below `path`.
bool has_listed_entry(FileSystem& file_system, const std::filesystem::path& output_path,
                      std::span<const std::string> paths, const std::string& path) {
  return std::ranges::any_of(paths, [&](const std::string& entry_path) {
    return get_parent_path(entry_path) == path &&
           file_system.get_link_status(output_path / entry_path).value_or(FileStatus());
  });
}

/// Returns whether a link that is not older than the commit leads to a directory that cannot be the moved
/// one. A move sets the change time of a directory, and keeps its entries.
bool has_foreign_target(FileSystem& file_system, const std::filesystem::path& output_path,
                        std::span<const std::string> paths, const std::string& path, const FileStatus& link,
                        const FileTable& requested_files) {
  const int64_t commit_time_ns =
      get_target_status(file_system, output_path / kUpdateMarkerName).modification_time_ns;
  const FileStatus target = get_target_status(file_system, output_path / path);
  if (link.modification_time_ns < commit_time_ns || !target.is_directory) return false;
  const bool needs_entries =
      std::ranges::count(requested_files.get_entries(), path, &TreeEntry::directory) > 0;
  return (needs_entries || target.change_time_ns < commit_time_ns) &&
         !has_listed_entry(file_system, output_path, paths, path);
}

}  // namespace

std::vector<std::string> read_format1_paths(FileSystem& file_system,
                                            const std::filesystem::path& state_path) {
  const Bytes file = read_whole_file(file_system, state_path / kFormat1PathListName).value_or(Bytes());
  const ByteSpan bytes = file;
  if (bytes.size() <= kDigestBytes || bytes.front() != 1) return {};
  const ByteSpan contents = bytes.first(bytes.size() - kDigestBytes);
  if (!std::ranges::equal(compute_sha256(contents), bytes.last(kDigestBytes))) return {};
  std::vector<std::string> paths;
  ByteReader reader(contents.subspan(1));
  while (reader.is_valid() && reader.get_remaining_size() > 0) paths.emplace_back(reader.read_string());
  std::erase_if(paths, std::not_fn(is_valid_entry_path));
  return paths;
}

FileStatus get_target_status(FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus());
}

Result<PathList> find_format1_links(FileSystem& file_system, const std::filesystem::path& output_path,
                                    std::span<const VersionRecord> records, const TreeIndex& index) {
  const std::vector<std::string> paths =
      read_format1_paths(file_system, StateDirectory::find_path(file_system, output_path));
  // If all obsolete paths sort after the last path of the version, they count as paths of the version.
  const std::span version_paths(paths.begin(), std::ranges::is_sorted_until(paths));
  const std::span obsolete_paths = std::span(paths).subspan(version_paths.size());
  const LocalRoot root{output_path};
  PathInspector inspector(file_system, root);
  PathList links;
  for (const std::string& path : version_paths) {
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_symbolic_link) continue;
    const Result<std::string> target = file_system.read_link(output_path / path);
    RANKCAST_RETURN_IF_ERROR(target);
    const auto lists_directory = [&](const VersionRecord& record) {
      const std::optional<size_t> entry_index = record.files.find_entry(path);
      return entry_index && record.files.get_entries()[*entry_index].type == EntryType::kDirectory;
    };
    // Without entries, the path can still be an empty directory of the version, such as one for saves.
    const bool can_be_moved_directory = has_descendant_path(version_paths, path) ||
                                        (!has_descendant_path(obsolete_paths, path) &&
                                         (std::ranges::any_of(records, lists_directory) ||
                                          (get_target_status(file_system, output_path / path).is_directory &&
                                           !has_file_ancestor(index.files, path))));
    if (!can_be_moved_directory || is_listed_target(version_paths, path, *target) ||
        has_foreign_target(file_system, output_path, paths, path, **status, index.files))
      links.insert(path);
  }
  return links;
}

}  // namespace rankcast
