#include "update/format1_leftovers.hpp"

#include "base/whole_files.hpp"
#include "update/path_inspector.hpp"

namespace rankcast {
namespace {

/// The file has the version 1, the paths, and the SHA-256 of both. The paths of the new version precede the
/// obsolete ones, and each series is in ascending order.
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

/// A file system can ignore case, so the paths are in lower case. It omits the directories that only replaced
/// versions list, because the commit can have replaced them.
PathList list_recorded_paths(const InstalledVersions& installed, const TreeIndex& index) {
  PathList paths;
  const auto add_paths = [&](const FileTable& files, bool includes_directories) {
    for (const TreeEntry& entry : files.get_entries()) {
      if (includes_directories || entry.type != EntryType::kDirectory)
        paths.insert(convert_to_lower_case(entry.get_path()));
    }
  };
  add_paths(index.files, true);
  for (const VersionRecord& record : installed.replaced) add_paths(record.files, false);
  for (const VersionRecord& record : installed.interrupted) add_paths(record.files, true);
  for (const VersionRecord& record : installed.others) add_paths(record.files, true);
  return paths;
}

PathList list_own_directories(const InstalledVersions& installed) {
  PathList paths;
  for (const VersionRecord& record : installed.replaced) {
    for (const TreeEntry& entry : record.files.get_entries()) {
      if (entry.type == EntryType::kDirectory) paths.insert(convert_to_lower_case(entry.get_path()));
    }
  }
  return paths;
}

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

bool has_retired_content(const TreeIndex& index, const std::string& path, const EntryContent& content) {
  const FileTable& files = index.retired_files;
  const std::optional<size_t> entry_index = files.find_entry(path);
  return entry_index && content == get_listed_content(files, files.get_entries()[*entry_index]);
}

FileStatus get_target_status(FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus());
}

}  // namespace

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
    if (!can_be_moved_directory || is_listed_target(version_paths, path, *target)) links.insert(path);
  }
  return links;
}

Result<> plan_format1_leftovers(const StateDirectory& state, const InstalledVersions& installed,
                                const TreeIndex& index, CommitPlan& plan) {
  const auto is_unnamed = [](const VersionRecord& record) {
    return record.provenance.names.contains(kUnknownVersionName);
  };
  if (!plan.has_mixed_versions || std::ranges::none_of(installed.replaced, is_unnamed)) return {};
  FileSystem& file_system = state.get_file_system();
  const PathList recorded_paths = list_recorded_paths(installed, index);
  const PathList own_directories = list_own_directories(installed);
  PathInspector inspector(file_system, plan.root);
  for (const std::string& path : read_format1_paths(file_system, state.get_path())) {
    const bool is_ascii = std::ranges::all_of(path, [](unsigned char byte) { return byte < 0x80; });
    if (!is_ascii || recorded_paths.contains(convert_to_lower_case(path))) continue;
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || file_system.is_mount_point(plan.root.path / path) ||
        plan.root.relocated_directories.contains(path) ||
        ((*status)->is_directory && own_directories.contains(convert_to_lower_case(path))))
      continue;
    // Any other link can lead to a directory that the player has moved.
    if ((*status)->is_symbolic_link && !installed.format1_links.contains(path) &&
        !get_target_status(file_system, plan.root.path / path).is_regular_file)
      continue;
    const Result<EntryContent> content = read_entry_content(file_system, plan.root.path / path, **status);
    if (!content && content.error().file_cause == FileErrorCause::kTransient)
      return tl::unexpected(content.error());
    if (!content) continue;
    const bool is_obsolete = (*status)->is_directory || has_retired_content(index, path, *content);
    plan.removals.push_back(
        {.path = path,
         .reason = is_obsolete ? RemovalReason::kObsolete : RemovalReason::kDisplaced,
         .is_foreign = true,
         .content = *content,
         .verified_times = (*status)->is_directory ? std::optional(get_file_times(**status)) : std::nullopt});
  }
  return {};
}

}  // namespace rankcast
