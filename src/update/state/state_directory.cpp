#include "update/state/state_directory.hpp"

#include <algorithm>
#include <charconv>

#include "client/staging_area.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kLockName = "lock";
constexpr std::string_view kPreloadLockName = "preload-lock";
constexpr int kWaitLockCount = 8;

/// A directory of FAT32 holds about 16,000 staged names, and each shard occupies a cluster.
constexpr unsigned kShardCount = 64;

std::string get_shard_name(unsigned number) {
  return fmt::format("{}{}", kShardPrefix, number % kShardCount);
}

std::string get_wait_lock_name(int index) { return fmt::format("wait-lock-{}", index); }

/// The directory holds copies of the output's files, so other users get no more access to it.
Result<> create_state_directory(FileSystem& file_system, const std::filesystem::path& path,
                                const std::filesystem::path& output_path) {
  if (file_system.read_link(path)) return make_error(ErrorCode::kIo, "{} is a symbolic link", path.string());
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(path));
  if (path.parent_path() != output_path) file_system.restrict_directory_access(path, output_path);
  return {};
}

Result<std::shared_ptr<StateLock>> acquire_preload_lock(FileSystem& file_system,
                                                        const std::filesystem::path& output_path,
                                                        const std::filesystem::path& lock_path) {
  if (!file_system.get_link_status(StateDirectory::get_preload_directory(file_system, output_path))
           .value_or(std::nullopt))
    return nullptr;
  auto lock = StateLock::acquire(file_system, lock_path, output_path);
  if (!lock && lock.error().file_cause == FileErrorCause::kNoSpace) return nullptr;
  return lock;
}

Result<bool> has_directory(FileSystem& file_system, const std::filesystem::path& path) {
  const auto status = file_system.get_status(path);
  if (!status && status.error().file_cause != FileErrorCause::kAccessDenied)
    return tl::unexpected(status.error());
  return status.value_or(std::nullopt).value_or(FileStatus()).is_directory;
}

}  // namespace

Result<std::vector<std::string>> list_optional_directory(FileSystem& file_system,
                                                         const std::filesystem::path& path) {
  auto names = file_system.list_directory(path);
  if (names) return names;
  const auto status = file_system.get_status(path);
  return status && !status->value_or(FileStatus()).is_directory ? std::vector<std::string>() : names;
}

std::filesystem::path StagingLocation::get_path(std::string_view name) const {
  if (!is_sharded) return directory / std::string(name_prefix).append(name);
  const std::string_view digits = name.substr(name.size() - 2);
  unsigned number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
  return directory / get_shard_name(number) / name;
}

std::vector<std::filesystem::path> StagingLocation::list_directories() const {
  std::vector paths{directory};
  for (unsigned number = 0; is_sharded && number < kShardCount; ++number)
    paths.push_back(directory / get_shard_name(number));
  return paths;
}

Result<> remove_recursively(FileSystem& file_system, const std::filesystem::path& path) {
  const auto status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  if ((*status)->is_directory) {
    const auto names = file_system.list_directory(path);
    RANKCAST_RETURN_IF_ERROR(names);
    for (const std::string& name : *names)
      RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, path / name));
  }
  return file_system.remove_file(path);
}

bool is_dangling_link(FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.get_link_status(path).value_or(std::nullopt).value_or(FileStatus()).is_symbolic_link &&
         !file_system.get_status(path).value_or(std::nullopt);
}

Result<> check_output_link(FileSystem& file_system, const std::filesystem::path& output_path) {
  if (!is_dangling_link(file_system, output_path)) return {};
  return make_error(ErrorCode::kIo, "cannot write {}: it is a link whose target is missing",
                    output_path.string());
}

std::vector<std::filesystem::path> list_partial_download_paths(const StateDirectory& state) {
  std::vector<std::filesystem::path> paths;
  for (const std::string& name :
       state.get_file_system().list_directory(state.get_path()).value_or(std::vector<std::string>())) {
    if (name.starts_with(kPartialDownloadPrefix)) paths.push_back(state.get_path() / name);
  }
  return paths;
}

void remove_partial_downloads(const StateDirectory& state) {
  for (const std::filesystem::path& path : list_partial_download_paths(state))
    std::ignore = state.get_file_system().remove_file(path);
}

std::filesystem::path StateDirectory::find_path(FileSystem& file_system,
                                                const std::filesystem::path& output_path) {
  return find_checked_path(file_system, output_path)
      .value_or(make_staging_path(output_path, kReservedPathPrefix));
}

Result<std::filesystem::path> StateDirectory::find_checked_path(FileSystem& file_system,
                                                                const std::filesystem::path& output_path) {
  std::filesystem::path outer_path = make_staging_path(output_path, kReservedPathPrefix);
  std::filesystem::path inner_path = output_path / kReservedPathPrefix;
  const Result<bool> has_output = has_directory(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(has_output);
  if (!*has_output) return outer_path;
  // An existing directory can have a commit log or a staged version, also if the parent has become read-only.
  const bool is_outer_usable =
      !file_system.is_mount_point(output_path) &&
      (file_system.is_directory_writable(output_path.parent_path()) ||
       (file_system.get_link_status(outer_path).value_or(std::nullopt).value_or(FileStatus()).is_directory &&
        file_system.is_directory_writable(outer_path)));
  if (!is_outer_usable) return inner_path;
  return has_directory(file_system, inner_path).map([&](bool exists) {
    return exists ? inner_path : outer_path;
  });
}

Result<StateDirectory> StateDirectory::open(FileSystem& file_system,
                                            const std::filesystem::path& output_path) {
  return find_checked_path(file_system, output_path).and_then([&](const std::filesystem::path& path) {
    return open_path(file_system, output_path, path);
  });
}

Result<StateDirectory> StateDirectory::open_path(FileSystem& file_system,
                                                 const std::filesystem::path& output_path,
                                                 const std::filesystem::path& path) {
  RANKCAST_RETURN_IF_ERROR(create_state_directory(file_system, path, output_path));
  auto lock = StateLock::acquire(file_system, path / kLockName, output_path);
  RANKCAST_RETURN_IF_ERROR(lock);
  return StateDirectory(file_system, output_path, path, std::move(*lock));
}

Result<std::shared_ptr<StateLock>> StateDirectory::lock_preload(FileSystem& file_system,
                                                                const std::filesystem::path& output_path) {
  const std::filesystem::path path = find_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(create_state_directory(file_system, path, output_path));
  return StateLock::acquire(file_system, path / kPreloadLockName, output_path);
}

Result<std::shared_ptr<StateLock>> StateDirectory::lock_preload_files(
    FileSystem& file_system, const std::filesystem::path& output_path) {
  return acquire_preload_lock(file_system, output_path,
                              get_preload_directory(file_system, output_path) / kLockName);
}

Result<std::shared_ptr<StateLock>> StateDirectory::lock_existing_preload(
    FileSystem& file_system, const std::filesystem::path& output_path) {
  return acquire_preload_lock(file_system, output_path,
                              find_path(file_system, output_path) / kPreloadLockName);
}

std::shared_ptr<StateLock> StateDirectory::lock_waiting_fetch(FileSystem& file_system,
                                                              const std::filesystem::path& output_path) {
  const std::filesystem::path path = find_path(file_system, output_path);
  if ((has_directory(file_system, output_path) != true && has_directory(file_system, path) != true) ||
      !create_state_directory(file_system, path, output_path))
    return nullptr;
  for (int index = 0; index < kWaitLockCount; ++index) {
    if (auto lock = StateLock::acquire(file_system, path / get_wait_lock_name(index), output_path))
      return std::move(*lock);
  }
  return nullptr;
}

Result<> StateDirectory::remove_wait_locks(FileSystem& file_system,
                                           const std::filesystem::path& output_path) {
  // The state directory moves into the output if a disk is mounted there during the wait.
  for (const auto& directory :
       {make_staging_path(output_path, kReservedPathPrefix), output_path / kReservedPathPrefix}) {
    for (int index = 0; index < kWaitLockCount; ++index) {
      const std::filesystem::path path = directory / get_wait_lock_name(index);
      if (file_system.read_link(directory) || !file_system.get_link_status(path).value_or(std::nullopt))
        continue;
      const auto lock = StateLock::acquire(file_system, path, output_path);
      // A killed fetch of another user can have left the file.
      if (!lock && lock.error().file_cause == FileErrorCause::kAccessDenied) continue;
      RANKCAST_RETURN_IF_ERROR(lock);
      (*lock)->remove_files();
    }
  }
  return {};
}

std::filesystem::path StateDirectory::get_preload_directory(FileSystem& file_system,
                                                            const std::filesystem::path& output_path) {
  return find_path(file_system, output_path) / kPreloadDirectoryName;
}

std::vector<std::filesystem::path> StateDirectory::list_channel_directories(
    FileSystem& file_system, const std::filesystem::path& output_path) {
  const std::string_view name = kChannelDirectorySuffix;
  // All outputs of a parent directory share the first, unless another user has created it.
  std::vector paths{output_path.parent_path() / name, make_staging_path(output_path, name),
                    output_path / name};
  if (find_path(file_system, output_path).parent_path() == output_path ||
      (has_directory(file_system, output_path) == true &&
       !file_system.is_directory_writable(output_path.parent_path()))) {
    std::swap(paths[0], paths[2]);
  } else if (file_system.get_status(paths[0]).value_or(std::nullopt) &&
             !file_system.is_directory_writable(paths[0])) {
    std::swap(paths[0], paths[1]);
  }
  return paths;
}

void StateDirectory::remove_if_empty() const {
  const auto names = file_system_->list_directory(path_);
  if (names &&
      std::ranges::all_of(*names, [this](const std::string& name) { return lock_->owns_entry(name); }))
    lock_->remove_files();
}

}  // namespace rankcast
