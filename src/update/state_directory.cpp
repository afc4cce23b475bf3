#include "update/state_directory.hpp"

#include "base/whole_files.hpp"
#include "client/staging_area.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kPathListVersion = 1;
constexpr std::string_view kLockName = "lock";
constexpr std::string_view kPathListName = "installed";
constexpr std::string_view kIndexName = "index";

Result<std::shared_ptr<File>> write_state_file(FileSystem& file_system, const std::filesystem::path& path,
                                               const std::function<void(const BlockHandler&)>& write_blocks) {
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  auto file = file_system.open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  Result<> result;
  uint64_t offset = 0;
  write_blocks([&](ByteSpan block) {
    if (result) result = (*file)->write_at(offset, block);
    offset += block.size();
  });
  RANKCAST_RETURN_IF_ERROR(result);
  return file;
}

std::filesystem::path choose_state_path(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto find_status = [&](const std::filesystem::path& path) {
    return file_system.get_status(path).value_or(std::nullopt);
  };
  std::filesystem::path outer_path = make_staging_path(output_path, kReservedPathPrefix);
  const std::filesystem::path inner_path = output_path / kReservedPathPrefix;
  if (!find_status(output_path)) return outer_path;
  const bool is_outer_usable = !file_system.is_mount_point(output_path) &&
                               file_system.is_directory_writable(output_path.parent_path());
  return is_outer_usable && !find_status(inner_path) ? outer_path : inner_path;
}

void write_path_list(const FileTable& files, std::span<const std::string> other_paths,
                     const BlockHandler& handle_block) {
  Sha256 checksum;
  BlockWriter blocks([&](ByteSpan block) {
    checksum.add_bytes(block);
    handle_block(block);
  });
  blocks.get_writer().write_integer(kPathListVersion);
  for (const TreeEntry& entry : files.get_entries()) blocks.get_writer().write_string(entry.get_path());
  for (const std::string& path : other_paths) blocks.get_writer().write_string(path);
  blocks.flush_block();
  handle_block(checksum.finish_digest());
}

}  // namespace

std::vector<std::string> parse_path_list(ByteSpan bytes, const FileTable& files) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kPathListVersion) return {};
  std::vector<std::string> paths;
  while (reader.get_remaining_size() > kDigestBytes) {
    const std::string_view path = as_string_view(reader.read_sized_bytes());
    if (!files.find_entry(path) && !is_valid_entry_path(paths.emplace_back(path))) return {};
  }
  const Digest checksum = reader.read_array<kDigestBytes>();
  if (!reader.is_complete() || checksum != compute_sha256(bytes.first(bytes.size() - kDigestBytes)))
    return {};
  return paths;
}

Result<StateDirectory> StateDirectory::open(FileSystem& file_system,
                                            const std::filesystem::path& output_path) {
  const std::filesystem::path path = choose_state_path(file_system, output_path);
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

std::filesystem::path StateDirectory::get_staging_directory(std::string_view volume) const {
  return volume.empty() ? path_ / "staging" : output_path_ / volume / kVolumeStagingName;
}

std::string StateDirectory::get_staged_name(const TreeEntry& entry) {
  return format_hex(compute_short_hash(as_byte_span(
      fmt::format("{} {} {}", static_cast<int>(entry.type), entry.range.size_bytes, entry.get_path()))));
}

Result<std::vector<std::string>> StateDirectory::read_installed_paths(const FileTable& files) const {
  Result<Bytes> bytes = read_whole_file(*file_system_, path_ / kPathListName);
  // The state directory moves into the output when its parent becomes read-only.
  if (bytes && bytes->empty()) {
    const std::filesystem::path outer_path = make_staging_path(output_path_, kReservedPathPrefix);
    bytes = read_whole_file(*file_system_, outer_path / kPathListName).value_or(Bytes());
  }
  return bytes.map([&](ByteSpan list) { return parse_path_list(list, files); });
}

Result<> StateDirectory::write_installed_paths(const FileTable& files,
                                               std::span<const std::string> other_paths) const {
  const std::filesystem::path new_path = (path_ / kPathListName).concat(".new");
  const auto file = write_state_file(*file_system_, new_path,
                                     std::bind_front(write_path_list, std::cref(files), other_paths));
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(new_path, path_ / kPathListName));
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(path_));
  return file_system_->sync_directory(path_.parent_path());
}

Bytes StateDirectory::read_installed_index(FileSystem& file_system,
                                           const std::filesystem::path& output_path) {
  return read_whole_file(file_system, choose_state_path(file_system, output_path) / kIndexName)
      .value_or(Bytes());
}

void StateDirectory::write_installed_index(const TreeIndex& index) const {
  std::ignore = write_state_file(*file_system_, path_ / kIndexName,
                                 std::bind_front(write_tree_index, std::cref(index)));
}

void StateDirectory::remove_recursively(const std::filesystem::path& path) const {
  if (file_system_->remove_file(path)) return;
  if (const auto status = file_system_->get_link_status(path).value_or(std::nullopt);
      !status || !status->is_directory) {
    return;
  }
  for (const std::string& name : file_system_->list_directory(path).value_or(std::vector<std::string>())) {
    remove_recursively(path / name);
  }
  std::ignore = file_system_->remove_file(path);
}

std::filesystem::path StateDirectory::get_preload_directory(FileSystem& file_system,
                                                            const std::filesystem::path& output_path) {
  return choose_state_path(file_system, output_path) / "preload";
}

std::filesystem::path StateDirectory::get_channel_directory(FileSystem& file_system,
                                                            const std::filesystem::path& output_path) {
  return choose_state_path(file_system, output_path)
      .replace_filename(kReservedPathPrefix)
      .concat("-channels");
}

void StateDirectory::remove_staged_data(const MountPoints& mount_points) const {
  for (const std::string& volume : mount_points.get_volumes())
    remove_recursively(get_staging_directory(volume));
  remove_recursively(get_provisional_root());
}

void StateDirectory::remove_if_empty(const MountPoints& mount_points) const {
  for (const std::string& volume : mount_points.get_volumes())
    std::ignore = file_system_->remove_file(get_staging_directory(volume));
  if (const auto names = file_system_->list_directory(path_); names && names->size() == 1) {
    remove_recursively(path_);
  }
}

}  // namespace rankcast
