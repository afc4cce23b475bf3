#include "update/state_directory.hpp"

#include "client/staging_area.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kLockName = "lock";

}  // namespace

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

std::filesystem::path StateDirectory::find_path(FileSystem& file_system,
                                                const std::filesystem::path& output_path) {
  const auto is_directory = [&](const std::filesystem::path& path) {
    return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus()).is_directory;
  };
  std::filesystem::path outer_path = make_staging_path(output_path, kReservedPathPrefix);
  const std::filesystem::path inner_path = output_path / kReservedPathPrefix;
  if (!is_directory(output_path)) return outer_path;
  const bool is_outer_usable = !file_system.is_mount_point(output_path) &&
                               file_system.is_directory_writable(output_path.parent_path());
  return is_outer_usable && !is_directory(inner_path) ? outer_path : inner_path;
}

Result<StateDirectory> StateDirectory::open(FileSystem& file_system,
                                            const std::filesystem::path& output_path) {
  const std::filesystem::path path = find_path(file_system, output_path);
  if (file_system.read_link(path)) return make_error(ErrorCode::kIo, "{} is a symbolic link", path.string());
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(path));
  const auto file = file_system.open_replacement_file(path / kLockName, OpenMode::kReadWriteOrCreate, {});
  RANKCAST_RETURN_IF_ERROR(file);
  // The previous owner can have removed the file before it was locked here.
  if (!(*file)->try_lock().value_or(true) ||
      file_system.get_status(path / kLockName).value_or(std::nullopt) !=
          (*file)->get_status().value_or(FileStatus())) {
    return make_busy_output_error(output_path);
  }
  return StateDirectory(file_system, output_path, path, *file);
}

std::filesystem::path StateDirectory::get_preload_directory(FileSystem& file_system,
                                                            const std::filesystem::path& output_path) {
  return find_path(file_system, output_path) / "preload";
}

std::filesystem::path StateDirectory::get_channel_directory(FileSystem& file_system,
                                                            const std::filesystem::path& output_path) {
  return find_path(file_system, output_path).replace_filename(kReservedPathPrefix).concat("-channels");
}

void StateDirectory::remove_if_empty() const {
  if (const auto names = file_system_->list_directory(path_); names && names->size() == 1) {
    std::ignore = file_system_->remove_file(path_ / kLockName);
    std::ignore = file_system_->remove_empty_directory(path_);
  }
}

}  // namespace rankcast
