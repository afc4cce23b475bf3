#include "update/plan/format1_leftovers.hpp"

#include "update/state/format1_paths.hpp"

namespace rankcast {
namespace {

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

bool has_retired_content(const TreeIndex& index, const std::string& path, const EntryContent& content) {
  const FileTable& files = index.retired_files;
  const std::optional<size_t> entry_index = files.find_entry(path);
  return entry_index && content == get_listed_content(files, files.get_entries()[*entry_index]);
}

}  // namespace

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
