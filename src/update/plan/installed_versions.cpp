#include "update/plan/installed_versions.hpp"

#include <fmt/ranges.h>

#include "update/plan/overridden_files.hpp"
#include "update/state/format1_paths.hpp"

namespace rankcast {
namespace {

/// It ignores the path, of which a file system that ignores case has several spellings.
bool has_link_target(const FileTable& files, std::string_view target) {
  return std::ranges::any_of(files.get_entries(), [&](const TreeEntry& entry) {
    return entry.type == EntryType::kLink && entry.link_target == target;
  });
}

/// An update deletes the files that a version of the same component has left.
void add_leftovers(std::vector<VersionRecord> versions, InstalledVersions& installed) {
  for (VersionRecord& version : versions) {
    add_directory_paths(installed.leftover_directories, version.files);
    installed.leftover_directories.insert(version.retired_directories.begin(),
                                          version.retired_directories.end());
    if (replaces_version(installed.provenance, version.provenance) ||
        std::ranges::any_of(installed.replaced, std::bind_front(replaces_version, version.provenance),
                            &VersionRecord::provenance))
      installed.interrupted.push_back(std::move(version));
  }
}

/// An overridden file is read from the store, which has its new content or else that of a replaced version.
Result<std::string> find_overridden_copy(const OverriddenFileStore& store, const InstalledVersions& installed,
                                         const std::string& path, const EntryContent& own_content) {
  std::vector contents{own_content};
  for (const VersionRecord& record : installed.replaced) {
    if (const std::optional<size_t> index = record.files.find_entry(path))
      contents.push_back(get_listed_content(record.files, record.files.get_entries()[*index]));
  }
  for (const EntryContent& content : contents) {
    const Result<bool> is_stored = store.has_file(content);
    RANKCAST_RETURN_IF_ERROR(is_stored);
    if (*is_stored)
      return fmt::format("{}/{}", kOverriddenDirectoryName, store.get_path(content).filename().string());
  }
  return path;
}

Result<> add_overridden_files(FileSystem& file_system, const InstalledVersions& installed,
                              const FileTable& files, LocalRoot& root) {
  const OverriddenFileStore store(file_system, root.path);
  SharedPaths others(file_system, root, {installed.others});
  PathInspector inspector(file_system, root);
  for (const TreeEntry& entry : files.get_entries()) {
    const ListedEntry own{&installed.provenance, &files, &entry};
    const auto overriding = others.list_overriding_entries(own);
    RANKCAST_RETURN_IF_ERROR(overriding);
    if (overriding->empty()) continue;
    const std::string path = entry.get_path();
    // Only the plan for an entry that is not overridden removes a directory.
    const Result<bool> is_directory = inspector.is_directory(path);
    RANKCAST_RETURN_IF_ERROR(is_directory);
    if (*is_directory) continue;
    const Result<std::string> local_path =
        is_file_type(entry.type) && overriding->front().get_content() != own.get_content()
            ? find_overridden_copy(store, installed, path, own.get_content())
            : path;
    RANKCAST_RETURN_IF_ERROR(local_path);
    root.overridden_files[path] = *local_path;
  }
  return {};
}

/// Returns `output_path` with those of `directories` that are links of the user. A link that one of `tables`
/// lists is not.
Result<LocalRoot> find_relocated_directories(FileSystem& file_system,
                                             const std::filesystem::path& output_path,
                                             const PathList& directories,
                                             std::span<const FileTable* const> tables) {
  LocalRoot root{output_path};
  PathInspector inspector(file_system, root);
  for (const std::string& path : directories) {
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_symbolic_link) continue;
    const Result<std::string> target = file_system.read_link(output_path / path);
    RANKCAST_RETURN_IF_ERROR(target);
    if (std::ranges::none_of(tables,
                             [&](const FileTable* files) { return has_link_target(*files, *target); }))
      root.relocated_directories.insert(path);
  }
  return root;
}

Result<> check_mount_points(FileSystem& file_system, const std::filesystem::path& output_path,
                            const VersionRecord& record) {
  for (const std::string& directory : record.provenance.mount_points) {
    const std::filesystem::path path = output_path / directory;
    if (file_system.is_mount_point(path) ||
        std::ranges::count(record.files.get_entries(), directory, &TreeEntry::directory) == 0)
      continue;
    const auto status = file_system.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_directory) continue;
    const auto names = file_system.list_directory(path);
    RANKCAST_RETURN_IF_ERROR(names);
    if (names->empty()) {
      return make_error(
          ErrorCode::kIo,
          "cannot update {}: it was a mount point, and is empty now; attach its disk, or remove it",
          path.string());
    }
  }
  return {};
}

}  // namespace

std::string format_version_names(const Provenance& provenance) {
  if (!provenance.is_from_earlier_release || !provenance.version_name.empty())
    return provenance.get_display_name();
  std::set<std::string> names = provenance.names;
  std::erase_if(names, [](const std::string& name) { return !name.starts_with('/'); });
  return fmt::format("{}", fmt::join(names, " or "));
}

bool is_path_listed(std::span<const VersionRecord> records, std::string_view path) {
  return std::ranges::any_of(
      records, [&](const VersionRecord& record) { return record.files.find_entry(path).has_value(); });
}

bool lists_content(const VersionRecord& record, std::string_view path, const EntryContent& content) {
  const std::optional<size_t> index = record.files.find_entry(path);
  return index && get_listed_content(record.files, record.files.get_entries()[*index]) == content;
}

Result<InstalledVersions> read_installed_versions(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  const Provenance& provenance, const TreeIndex& index) {
  auto records = read_output_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  InstalledVersions installed{provenance};
  const auto marker = file_system.get_link_status(output_path / kUpdateMarkerName);
  RANKCAST_RETURN_IF_ERROR(marker);
  const bool has_marker = marker->has_value();
  if (has_marker) {
    auto links = find_format1_links(file_system, output_path, records->installed, index);
    RANKCAST_RETURN_IF_ERROR(links);
    installed.format1_links = std::move(*links);
  }
  for (VersionRecord& record : records->installed) {
    const bool is_replaced = replaces_version(provenance, record.provenance);
    if (is_replaced && !record.provenance.is_from_earlier_release)
      installed.provenance.names.insert(record.provenance.names.begin(), record.provenance.names.end());
    (is_replaced ? installed.replaced : installed.others).push_back(std::move(record));
  }
  add_leftovers(std::move(records->leftovers), installed);
  if (!has_marker) return installed;
  auto mixed = read_mixed_versions(file_system, StateDirectory::find_path(file_system, output_path));
  RANKCAST_RETURN_IF_ERROR(mixed);
  add_leftovers(std::move(mixed->interrupted_versions), installed);
  return installed;
}

Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledVersions& installed, const TreeIndex& index) {
  std::vector tables{&index.files};
  PathList directories;
  const auto add_listed_paths = [&](const PathList& paths) {
    for (const std::string& path : paths) {
      if (index.files.find_entry(path)) directories.insert(path);
    }
  };
  add_listed_paths(installed.leftover_directories);
  for (const auto* records : {&installed.replaced, &installed.interrupted, &installed.others}) {
    for (const VersionRecord& record : *records) {
      tables.push_back(&record.files);
      add_directory_paths(directories, record.files);
      add_listed_paths(record.retired_directories);
    }
  }
  for (const std::string& path : installed.format1_links) directories.erase(path);
  auto root = find_relocated_directories(file_system, output_path, directories, tables);
  if (root && !installed.others.empty())
    RANKCAST_RETURN_IF_ERROR(add_overridden_files(file_system, installed, index.files, *root));
  return root;
}

LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const Provenance& provenance, const TreeIndex& index) {
  if (index.file_hash) return {output_path};
  return read_installed_versions(file_system, output_path, provenance, index)
      .and_then(
          [&](const auto& installed) { return find_local_root(file_system, output_path, installed, index); })
      .value_or(LocalRoot{output_path});
}

Result<std::vector<ListedEntry>> list_overridden_files(FileSystem& file_system,
                                                       const std::filesystem::path& output_path,
                                                       std::span<const VersionRecord> records) {
  std::vector<ListedEntry> files;
  if (records.size() < 2) return files;
  std::vector<const FileTable*> tables;
  PathList directories;
  for (const VersionRecord& record : records) {
    tables.push_back(&record.files);
    add_directory_paths(directories, record.files);
  }
  const auto root = find_relocated_directories(file_system, output_path, directories, tables);
  RANKCAST_RETURN_IF_ERROR(root);
  SharedPaths paths(file_system, *root, {records});
  for (const VersionRecord& record : records) {
    for (const TreeEntry& entry : record.files.get_entries()) {
      const ListedEntry listed{&record.provenance, &record.files, &entry};
      const Result<bool> is_overridden = paths.is_file_overridden(listed);
      RANKCAST_RETURN_IF_ERROR(is_overridden);
      if (*is_overridden) files.push_back(listed);
    }
  }
  return files;
}

std::vector<std::string> list_mount_points(FileSystem& file_system, const std::filesystem::path& output_path,
                                           const FileTable& files) {
  std::vector<std::string> paths;
  for (const TreeEntry& entry : files.get_entries()) {
    if (entry.type == EntryType::kDirectory && file_system.is_mount_point(output_path / entry.get_path()))
      paths.push_back(entry.get_path());
  }
  return paths;
}

Result<> check_recorded_mount_points(FileSystem& file_system, const std::filesystem::path& output_path,
                                     const InstalledVersions& installed) {
  for (const auto* records : {&installed.replaced, &installed.others}) {
    for (const VersionRecord& record : *records)
      RANKCAST_RETURN_IF_ERROR(check_mount_points(file_system, output_path, record));
  }
  return {};
}

Result<> check_mixed_versions(const StateDirectory& state, const InstalledVersions& installed,
                              const TreeIndex& index) {
  const Result<MixedVersions> mixed = read_mixed_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(mixed);
  const auto version = mixed->provenance
                           ? mixed->provenance
                           : read_marked_version(state.get_file_system(), state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(version);
  const auto is_fetched = [&](const TreeEntry& entry) {
    return index.find_path(entry.get_path()).has_value();
  };
  for (const VersionRecord& record : installed.others) {
    if (!*version || !replaces_version(**version, record.provenance) ||
        std::ranges::all_of(record.files.get_entries(), is_fetched))
      continue;
    return make_error(ErrorCode::kConflict,
                      "{} has parts of two versions of another component; fetch {} first",
                      state.get_output_path().string(), (*version)->get_display_name());
  }
  return {};
}

}  // namespace rankcast
