#include "update/plan/installed_versions.hpp"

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

/// The repair deletes the files that an interrupted update of the same component has added.
Result<> add_interrupted_versions(FileSystem& file_system, const std::filesystem::path& output_path,
                                  InstalledVersions& installed) {
  auto mixed = read_mixed_versions(file_system, StateDirectory::find_path(file_system, output_path));
  RANKCAST_RETURN_IF_ERROR(mixed);
  for (VersionRecord& version : mixed->interrupted_versions) {
    add_directory_paths(installed.interrupted_directories, version.files);
    if (replaces_version(installed.provenance, version.provenance) ||
        std::ranges::any_of(installed.replaced, std::bind_front(replaces_version, version.provenance),
                            &VersionRecord::provenance))
      installed.interrupted.push_back(std::move(version));
  }
  return {};
}

/// An overridden file is read from the store, which has its new content or else that of a replaced version.
void add_overridden_files(FileSystem& file_system, const InstalledVersions& installed, const FileTable& files,
                          LocalRoot& root) {
  const OverriddenFileStore store(file_system, root.path);
  for (const TreeEntry& entry : files.get_entries()) {
    if (!is_file_overridden(installed.provenance, files, entry, installed.others)) continue;
    const std::string path = entry.get_path();
    EntryContent content = get_listed_content(files, entry);
    if (const auto replaced = find_supplied_file(installed.replaced, path);
        replaced && !store.has_file(content))
      content = replaced->get_content();
    root.overridden_files[path] = store.has_file(content)
                                      ? store.get_path(content).lexically_relative(root.path).generic_string()
                                      : path;
  }
}

}  // namespace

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
  auto records = read_version_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  InstalledVersions installed{provenance};
  const bool has_marker =
      file_system.get_link_status(output_path / kUpdateMarkerName).value_or(std::nullopt).has_value();
  if (has_marker) {
    auto links = find_format1_links(file_system, output_path, *records, index);
    RANKCAST_RETURN_IF_ERROR(links);
    installed.format1_links = std::move(*links);
  }
  for (VersionRecord& record : *records) {
    const bool is_replaced = replaces_version(provenance, record.provenance);
    if (is_replaced && !record.provenance.is_from_earlier_release)
      installed.provenance.names.insert(record.provenance.names.begin(), record.provenance.names.end());
    (is_replaced ? installed.replaced : installed.others).push_back(std::move(record));
  }
  if (has_marker) RANKCAST_RETURN_IF_ERROR(add_interrupted_versions(file_system, output_path, installed));
  return installed;
}

Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledVersions& installed, const TreeIndex& index) {
  std::vector<const VersionRecord*> records;
  for (const auto* list : {&installed.replaced, &installed.interrupted, &installed.others}) {
    for (const VersionRecord& record : *list) records.push_back(&record);
  }
  PathList directories;
  for (const std::string& path : installed.interrupted_directories) {
    if (index.files.find_entry(path)) directories.insert(path);
  }
  for (const VersionRecord* record : records) {
    add_directory_paths(directories, record->files);
    for (const std::string& path : record->retired_directories) {
      if (index.files.find_entry(path)) directories.insert(path);
    }
  }
  LocalRoot root{output_path};
  PathInspector inspector(file_system, root);
  for (const std::string& path : directories) {
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_symbolic_link || installed.format1_links.contains(path)) continue;
    // A link that a version has listed is not the user's.
    const Result<std::string> target = file_system.read_link(output_path / path);
    RANKCAST_RETURN_IF_ERROR(target);
    const auto lists_link = [&](const VersionRecord* record) {
      return has_link_target(record->files, *target);
    };
    if (!has_link_target(index.files, *target) && std::ranges::none_of(records, lists_link))
      root.relocated_directories.insert(path);
  }
  if (!installed.others.empty()) add_overridden_files(file_system, installed, index.files, root);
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

uint64_t count_overlay_bytes(const InstalledVersions& installed, const FileTable& files) {
  if (!installed.provenance.statement) return 0;
  uint64_t size_bytes = 0;
  for (const VersionRecord& record : installed.others) {
    for (const TreeEntry& entry : record.files.get_entries()) {
      if (!record.provenance.statement || !is_file_type(entry.type)) continue;
      const std::string path = entry.get_path();
      const std::optional<size_t> index = files.find_entry(path);
      const bool will_be_overridden =
          index && installed.provenance.overrides_version(record.provenance) &&
          get_listed_content(files, files.get_entries()[*index]) != get_listed_content(record.files, entry);
      if (will_be_overridden !=
              is_file_overridden(record.provenance, record.files, entry, installed.replaced) &&
          !is_file_overridden(record.provenance, record.files, entry, installed.others))
        size_bytes += get_allocated_bytes(entry);
    }
  }
  return size_bytes;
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
  for (const VersionRecord& record : installed.replaced) {
    for (const std::string& directory : record.provenance.mount_points) {
      const std::filesystem::path path = output_path / directory;
      if (!file_system.is_mount_point(path) &&
          file_system.list_directory(path) == std::vector<std::string>() &&
          std::ranges::count(record.files.get_entries(), directory, &TreeEntry::directory) > 0) {
        return make_error(
            ErrorCode::kIo,
            "cannot update {}: it was a mount point, and is empty now; attach its disk, or remove it",
            path.string());
      }
    }
  }
  return {};
}

Result<> check_mixed_versions(const StateDirectory& state, const InstalledVersions& installed,
                              const TreeIndex& index) {
  const Result<MixedVersions> mixed = read_mixed_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(mixed);
  const auto is_fetched = [&](const TreeEntry& entry) {
    return index.find_path(entry.get_path()).has_value();
  };
  for (const VersionRecord& record : installed.others) {
    if (!mixed->provenance || !replaces_version(*mixed->provenance, record.provenance) ||
        std::ranges::all_of(record.files.get_entries(), is_fetched))
      continue;
    return make_error(ErrorCode::kConflict,
                      "{} has parts of two versions of another component; fetch {} first",
                      state.get_output_path().string(), mixed->provenance->get_display_name());
  }
  return {};
}

}  // namespace rankcast
