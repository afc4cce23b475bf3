#include "update/commit/staging_locations.hpp"

#include <algorithm>

#include "client/staging_area.hpp"
#include "update/commit/staged_versions.hpp"
#include "update/state/displacement_log.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kDirectoryListName = "staging-directories";

/// A copied installation displaces thousands of files, so only this many entries get a sync each.
constexpr size_t kDisplacementsPerSync = 64;

/// A version that an earlier release has published can have other names with the prefix of a location.
bool is_temporary_name(std::string_view name) {
  while (name.starts_with(kBackupPrefix)) name.remove_prefix(kBackupPrefix.size());
  return name.ends_with("probe") || (name.size() == 2 * kShortHashBytes &&
                                     name.find_first_not_of("0123456789abcdef") == std::string_view::npos);
}

}  // namespace

ShortHash compute_staged_name_hash(const CommitPlan& plan, const TreeEntry& entry) {
  const std::optional<ComponentStatement>& statement = plan.provenance.statement;
  return compute_short_hash(
      as_byte_span(fmt::format("{}{} {} {}", statement ? statement->get_name() + ' ' : "",
                               static_cast<int>(entry.type), entry.range.size_bytes, entry.get_path())));
}

std::string get_staged_name(const CommitPlan& plan, const TreeEntry& entry) {
  return format_hex(compute_staged_name_hash(plan, entry));
}

std::string get_backup_name(std::string_view path) {
  return std::string(kBackupPrefix) + format_hex(compute_short_hash(as_byte_span(path)));
}

StagingLocation StagingLocations::get_location(const CommitPlan& plan, LocationIndex index) const {
  if (index == 0) return {get_state_location().directory, {}, plan.is_sharded == true};
  return get_output_location(remove_trailing_separator(plan.root.path / plan.staging_directories[index - 1]));
}

StagingLocation StagingLocations::get_backup_location(const CommitPlan& plan, LocationIndex index) const {
  if (index == 0) return {get_state_backup_location().directory, {}, plan.is_sharded == true};
  return get_location(plan, index);
}

Result<> StagingLocations::create_state_directories(const StagingLocation& location) const {
  FileSystem& file_system = state_->get_file_system();
  for (const std::filesystem::path& directory : location.list_directories()) {
    if (file_system.read_link(directory)) RANKCAST_RETURN_IF_ERROR(file_system.remove_file(directory));
    RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  }
  return location.is_sharded ? file_system.sync_directory(location.directory) : Result<>();
}

Result<std::vector<StagingLocation>> StagingLocations::list_state_parts(
    const StagingLocation& location) const {
  FileSystem& file_system = state_->get_file_system();
  std::vector<StagingLocation> parts;
  // A sweep must not empty the target of a link.
  const auto add_directory = [&](const std::filesystem::path& path) {
    return file_system.get_link_status(path).map([&](const std::optional<FileStatus>& status) {
      if (status && status->is_directory) parts.insert(parts.begin(), {path});
    });
  };
  RANKCAST_RETURN_IF_ERROR(add_directory(location.directory));
  if (parts.empty()) return parts;
  const auto names = file_system.list_directory(location.directory);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.starts_with(kShardPrefix)) RANKCAST_RETURN_IF_ERROR(add_directory(location.directory / name));
  }
  return parts;
}

Result<> StagingLocations::add_directories(std::span<const std::string> directories) const {
  if (directories.empty()) return {};
  Result<PathList> list = read_directory_list();
  RANKCAST_RETURN_IF_ERROR(list);
  list->insert(directories.begin(), directories.end());
  return write_state_file(state_->get_file_system(), state_->get_path() / kDirectoryListName,
                          [&](const BlockHandler& handle_block) {
                            BlockWriter blocks(handle_block);
                            write_string_list(blocks, *list);
                            blocks.flush_block();
                          });
}

Result<PathList> StagingLocations::read_directory_list() const {
  return read_state_file(state_->get_file_system(), state_->get_path() / kDirectoryListName)
      .map([](ByteSpan fields) {
        ByteReader reader(fields);
        auto directories = read_string_list<PathList>(reader);
        std::erase_if(directories, std::not_fn(is_valid_entry_path));
        directories.emplace();
        return directories;
      });
}

Result<> StagingLocations::remove_unused_entries(const NameFilter& is_used) {
  const Result<PathList> staged_names =
      read_staged_versions(state_->get_file_system(), state_->get_path()).map(list_all_entry_names);
  RANKCAST_RETURN_IF_ERROR(staged_names);
  const NameFilter is_kept = [&](const StagingLocation& location, std::string_view name) {
    return staged_names->contains(name) || (is_used && is_used(location, name));
  };
  const auto directories = read_directory_list();
  RANKCAST_RETURN_IF_ERROR(directories);
  for (const std::string& directory : *directories) {
    RANKCAST_RETURN_IF_ERROR(sweep_location(
        get_output_location(remove_trailing_separator(state_->get_output_path() / directory)), is_kept));
  }
  RANKCAST_RETURN_IF_ERROR(sweep_location(get_state_probe_location(), {}));
  for (const StagingLocation& location : {get_state_backup_location(), get_state_location()}) {
    const auto parts = list_state_parts(location);
    RANKCAST_RETURN_IF_ERROR(parts);
    for (const StagingLocation& part : *parts) RANKCAST_RETURN_IF_ERROR(sweep_location(part, is_kept));
  }
  return {};
}

Result<> StagingLocations::sweep_location(const StagingLocation& location, const NameFilter& is_used) {
  const auto confined_file_system = state_->get_file_system().confine_changes(location.directory, {});
  FileSystem& file_system = *confined_file_system;
  if (!file_system.get_status(location.directory).value_or(std::nullopt).value_or(FileStatus()).is_directory)
    return {};
  const auto names = file_system.list_directory(location.directory);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string_view entry_name : *names) {
    if (!entry_name.starts_with(location.name_prefix)) continue;
    if (entry_name.starts_with(kShardPrefix)) {
      const auto status = file_system.get_link_status(location.directory / entry_name);
      RANKCAST_RETURN_IF_ERROR(status);
      if (!*status || (*status)->is_directory) continue;
    }
    const std::string_view name = entry_name.substr(location.name_prefix.size());
    if (!location.name_prefix.empty() && !is_temporary_name(name)) continue;
    if (name.starts_with(kBackupPrefix)) {
      RANKCAST_RETURN_IF_ERROR(displace_entry(file_system, location.get_path(name), name));
      // The removal of the directory must not become durable first.
      RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(location.directory));
    } else if (!is_used || !is_used(location, name)) {
      RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, location.get_path(name)));
    }
  }
  return {};
}

Result<> StagingLocations::remove_all_entries() {
  FileSystem& file_system = state_->get_file_system();
  RANKCAST_RETURN_IF_ERROR(remove_unused_entries({}));
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state_->get_path() / kSpoolFileName));
  remove_partial_downloads(*state_);
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state_->get_provisional_root()));
  for (const StagingLocation& location : {get_state_backup_location(), get_state_location()}) {
    const auto parts = list_state_parts(location);
    RANKCAST_RETURN_IF_ERROR(parts);
    for (const StagingLocation& part : *parts)
      RANKCAST_RETURN_IF_ERROR(file_system.remove_empty_directory(part.directory));
  }
  const auto staged_directories = list_staged_directories(file_system, state_->get_path());
  RANKCAST_RETURN_IF_ERROR(staged_directories);
  if (!staged_directories->empty()) return {};
  // The sweep has skipped a moved directory whose disk is not mounted.
  const auto directories = read_directory_list();
  RANKCAST_RETURN_IF_ERROR(directories);
  for (std::string_view directory : *directories) {
    for (; !directory.empty(); directory = get_parent_path(directory)) {
      if (is_dangling_link(file_system, state_->get_output_path() / directory)) return {};
    }
  }
  return file_system.remove_file(state_->get_path() / kDirectoryListName);
}

Result<> StagingLocations::create_displaced_directory(std::string_view directory) {
  FileSystem& file_system = state_->get_file_system();
  const std::filesystem::path path = remove_trailing_separator(state_->get_path() / "displaced" / directory);
  if (!directory.empty()) RANKCAST_RETURN_IF_ERROR(create_displaced_directory(get_parent_path(directory)));
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(path));
  if (durable_directories_.contains(path)) return {};
  file_system.restrict_directory_access(path, state_->get_output_path() / directory);
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(path.parent_path()));
  durable_directories_.insert(path);
  return {};
}

void StagingLocations::restrict_access(const std::filesystem::path& directory, std::string_view path) const {
  while (!(path = get_parent_path(path)).empty())
    state_->get_file_system().restrict_directory_access(directory, state_->get_output_path() / path);
}

Result<> StagingLocations::rename_to_unused_path(FileSystem& file_system, const std::filesystem::path& source,
                                                 const std::filesystem::path& stem,
                                                 std::string_view separator) {
  for (size_t number = 1;; ++number) {
    const std::filesystem::path path = make_staging_path(stem, fmt::format("{}{}", separator, number));
    if (state_->get_file_system().get_link_status(path).value_or(std::nullopt)) continue;
    log_displacement(*state_, path,
                     displaced_paths_.size() < kDisplacementsPerSync ||
                         displaced_paths_.size() % kDisplacementsPerSync == 0);
    const Result<bool> is_renamed = file_system.rename_without_replacing(source, path);
    RANKCAST_RETURN_IF_ERROR(is_renamed);
    if (!*is_renamed) continue;
    displaced_paths_.push_back(path.string());
    return {};
  }
}

Result<> StagingLocations::displace_entry(FileSystem& file_system, const std::filesystem::path& source,
                                          std::string_view path) {
  const std::filesystem::path stem = state_->get_path() / "displaced" / path;
  if (create_displaced_directory(get_parent_path(path)).and_then([&] {
        return rename_to_unused_path(file_system, source, stem, ".");
      }))
    return {};
  // The entry is on another volume or cannot leave its directory, or another user has created `displaced`.
  std::filesystem::path directory = source.parent_path();
  if (source.generic_string().starts_with(state_->get_path().generic_string() + "/")) {
    directory = state_->get_path();
    restrict_access(directory, path);
  }
  return rename_to_unused_path(file_system, source, directory / stem.filename(), ".rankcast-displaced-");
}

}  // namespace rankcast
