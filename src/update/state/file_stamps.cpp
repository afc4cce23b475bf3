#include "update/state/file_stamps.hpp"

#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

/// The hash of the component's name follows it.
constexpr std::string_view kStampsPrefix = "stamps-";

std::vector<std::filesystem::path> list_stamp_paths(FileSystem& file_system,
                                                    const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const std::string& name : file_system.list_directory(directory).value_or(std::vector<std::string>())) {
    if (name.starts_with(kStampsPrefix)) paths.push_back(directory / name);
  }
  return paths;
}

}  // namespace

FileStamp compute_file_stamp(const FileTable& files, const TreeEntry& entry, int64_t modification_time_ns) {
  Bytes fields;
  ByteWriter writer(fields);
  writer.write_string(entry.get_path());
  writer.write_integer(static_cast<uint64_t>(modification_time_ns));
  writer.write_bytes(combine_hashes(files.get_piece_hashes(entry)));
  const Digest hash = compute_sha256(fields);
  return ByteReader(hash).read_integer<FileStamp>();
}

std::vector<FileStamp> read_file_stamps(FileSystem& file_system, const std::filesystem::path& output_path) {
  std::vector<FileStamp> stamps;
  for (const auto& path :
       list_stamp_paths(file_system, StateDirectory::find_path(file_system, output_path))) {
    const Bytes fields = read_state_file(file_system, path).value_or(Bytes());
    for (ByteReader reader(fields); reader.get_remaining_size() >= sizeof(FileStamp);)
      stamps.push_back(reader.read_integer<FileStamp>());
  }
  std::ranges::sort(stamps);
  return stamps;
}

void write_file_stamps(const StateDirectory& state, const Provenance& provenance,
                       std::span<const FileStamp> stamps) {
  FileSystem& file_system = state.get_file_system();
  const std::string component_name = provenance.statement ? provenance.statement->get_name() : "";
  const std::filesystem::path path =
      state.get_path() /
      std::string(kStampsPrefix).append(format_hex(compute_short_hash(as_byte_span(component_name))));
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    for (const FileStamp stamp : stamps) blocks.get_writer().write_integer(stamp);
    blocks.flush_block();
  };
  if (stamps.empty() || (!has_state_fields(file_system, path, write_fields) &&
                         !write_unsynced_state_file(file_system, path, write_fields)))
    std::ignore = file_system.remove_file(path);
}

void remove_file_stamps(const StateDirectory& state) {
  for (const std::filesystem::path& path : list_stamp_paths(state.get_file_system(), state.get_path()))
    std::ignore = state.get_file_system().remove_file(path);
}

}  // namespace rankcast
