#include "base/whole_files.hpp"

namespace rankcast {

Result<Bytes> read_whole_file(FileSystem& file_system, const std::filesystem::path& path) {
  const auto status = file_system.get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  Bytes bytes(status->value_or(FileStatus{}).size_bytes);
  if (bytes.empty()) return bytes;
  const auto file = file_system.open_file(path, OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->read_at(0, bytes));
  return bytes;
}

Result<> replace_whole_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  const auto file = file_system.open_file(temporary_path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->set_size(0));
  RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, contents));
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  RANKCAST_RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(path.parent_path());
}

}  // namespace rankcast
