#include "update/state/file_stamps.hpp"

#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

/// The hash of the component's name follows it.
constexpr std::string_view kStampsPrefix = "stamps-";

/// The first two values of this file are the times between which it is valid.
constexpr std::string_view kRecentStampsName = "stamps-recent";

std::vector<std::filesystem::path> list_stamp_paths(FileSystem& file_system,
                                                    const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const std::string& name : file_system.list_directory(directory).value_or(std::vector<std::string>())) {
    if (name.starts_with(kStampsPrefix)) paths.push_back(directory / name);
  }
  return paths;
}

FileStamp hash_stamp_fields(const FileTable& files, const TreeEntry& entry,
                            std::initializer_list<int64_t> times_ns) {
  Bytes fields;
  ByteWriter writer(fields);
  writer.write_string(entry.get_path());
  for (const int64_t time_ns : times_ns) writer.write_integer(static_cast<uint64_t>(time_ns));
  writer.write_bytes(combine_hashes(files.get_piece_hashes(entry)));
  const Digest hash = compute_sha256(fields);
  return ByteReader(hash).read_integer<FileStamp>();
}

void write_stamp_file(FileSystem& file_system, const std::filesystem::path& path,
                      std::span<const FileStamp> stamps) {
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    for (const FileStamp stamp : stamps) blocks.get_writer().write_integer(stamp);
    blocks.flush_block();
  };
  if (stamps.empty() || (!has_state_fields(file_system, path, write_fields) &&
                         !write_unsynced_state_file(file_system, path, write_fields)))
    std::ignore = file_system.remove_file(path);
}

}  // namespace

FileStamp compute_file_stamp(const FileTable& files, const TreeEntry& entry, int64_t modification_time_ns) {
  return hash_stamp_fields(files, entry, {modification_time_ns});
}

FileStamp compute_recent_stamp(const FileTable& files, const TreeEntry& entry, const FileTimes& times) {
  return hash_stamp_fields(files, entry, {times.modification_time_ns, times.change_time_ns});
}

FileStamps read_file_stamps(FileSystem& file_system, const std::filesystem::path& output_path) {
  FileStamps stamps;
  for (const auto& path :
       list_stamp_paths(file_system, StateDirectory::find_path(file_system, output_path))) {
    const Bytes fields = read_state_file(file_system, path).value_or(Bytes());
    ByteReader reader(fields);
    const bool is_recent = path.filename() == kRecentStampsName;
    if (is_recent) {
      const auto now_ns = static_cast<uint64_t>(file_system.get_clock_time_ns().value_or(0));
      if (reader.read_integer<uint64_t>() > now_ns || reader.read_integer<uint64_t>() <= now_ns) continue;
    }
    while (reader.is_valid() && reader.get_remaining_size() >= sizeof(FileStamp))
      (is_recent ? stamps.recent : stamps.installed).push_back(reader.read_integer<FileStamp>());
  }
  std::ranges::sort(stamps.installed);
  std::ranges::sort(stamps.recent);
  return stamps;
}

void write_recent_stamps(FileSystem& file_system, const std::filesystem::path& output_path,
                         int64_t expiry_time_ns, std::span<const FileStamp> stamps) {
  std::vector values{static_cast<uint64_t>(file_system.get_clock_time_ns().value_or(0)),
                     static_cast<uint64_t>(expiry_time_ns)};
  values.insert(values.end(), stamps.begin(), stamps.end());
  write_stamp_file(file_system, StateDirectory::find_path(file_system, output_path) / kRecentStampsName,
                   values);
}

void write_file_stamps(const StateDirectory& state, const Provenance& provenance,
                       std::span<const FileStamp> stamps) {
  const std::string component_name = provenance.statement ? provenance.statement->get_name() : "";
  const std::string name =
      std::string(kStampsPrefix).append(format_hex(compute_short_hash(as_byte_span(component_name))));
  write_stamp_file(state.get_file_system(), state.get_path() / name, stamps);
}

void remove_file_stamps(const StateDirectory& state) {
  for (const std::filesystem::path& path : list_stamp_paths(state.get_file_system(), state.get_path()))
    std::ignore = state.get_file_system().remove_file(path);
}

}  // namespace rankcast
