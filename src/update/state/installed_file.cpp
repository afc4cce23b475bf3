#include "update/state/installed_file.hpp"

#include "tree/short_hash.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

/// The path of the output is relative, so that the record stays valid if both move.
std::filesystem::path get_installed_file_path(const std::filesystem::path& channel_directory,
                                              const std::filesystem::path& output_path) {
  const std::string key = output_path.lexically_proximate(channel_directory).generic_string();
  return channel_directory / ("installed-" + format_hex(compute_short_hash(as_byte_span(key))));
}

}  // namespace

Result<InstalledFile> read_installed_file(FileSystem& file_system,
                                          const std::filesystem::path& channel_directory,
                                          const std::filesystem::path& output_path) {
  return read_state_file(file_system, get_installed_file_path(channel_directory, output_path))
      .map([](const Bytes& fields) {
        ByteReader reader(fields);
        InstalledFile file{reader.read_string(), read_string_list<std::set<std::string>>(reader)};
        return reader.is_valid() ? file : InstalledFile();
      });
}

void record_installed_file(FileSystem& file_system, const std::filesystem::path& channel_directory,
                           const std::filesystem::path& output_path, const std::string& version_name,
                           const std::string& requested_name) {
  if (channel_directory.empty() || file_system.get_status(channel_directory) == std::nullopt) return;
  Result<InstalledFile> file = read_installed_file(file_system, channel_directory, output_path);
  if (!file || file->version_name != version_name) {
    file = InstalledFile{version_name};
  } else if (requested_name == version_name || file->channels.contains(requested_name)) {
    return;
  }
  if (requested_name != version_name) file->channels.insert(requested_name);
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    blocks.get_writer().write_string(version_name);
    write_string_list(blocks, file->channels);
    blocks.flush_block();
  };
  // Other outputs share the directory, and so its temporary file.
  std::ignore = write_unsynced_state_file(
                    file_system, get_installed_file_path(channel_directory, output_path), write_fields)
                    .and_then([](const auto& record) { return record->sync_data(); })
                    .and_then([&] { return file_system.sync_directory(channel_directory); });
}

}  // namespace rankcast
