#include "client/channel_state.hpp"

#include "base/whole_files.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxChannelRecordBytes = 4096;

std::string get_file_prefix(const std::string& name) {
  return format_hex(compute_sha256(as_byte_span(name)));
}

/// Each record has its own file, so a process with an older record cannot replace a newer one.
std::string get_file_name(const NameRecord& record) {
  return fmt::format("{}-{}-{}", get_file_prefix(record.get_name()), format_hex(record.signer_key.bytes),
                     record.sequence_number);
}

/// It shows which channel has installed a product of state format 1.
std::filesystem::path get_first_record_path(const std::filesystem::path& directory, const std::string& name) {
  return directory / ("first-" + get_file_prefix(name));
}

Result<> write_record_file(FileSystem& file_system, const std::filesystem::path& directory,
                           const NameRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_name_record(writer, record);
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  const std::filesystem::path path = directory / get_file_name(record);
  // The file of another user is not writable.
  const bool is_written = read_whole_file(file_system, path) == bytes;
  const auto file = file_system.open_file(path, is_written ? OpenMode::kRead : OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  if (!is_written) RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, bytes));
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(directory.parent_path());
}

}  // namespace

Result<std::vector<NameRecord>> load_channel_records(FileSystem& file_system,
                                                     const std::filesystem::path& directory,
                                                     const std::string& name) {
  const auto file_names = file_system.list_directory(directory);
  if (!file_names && (file_names.error().file_cause == FileErrorCause::kTransient ||
                      file_names.error().file_cause == FileErrorCause::kDamagedData))
    return tl::unexpected(file_names.error());
  std::vector<NameRecord> records;
  // Any other cause also fails save_channel_record(), and concerns no other fetch.
  for (const std::string& file_name : file_names.value_or(std::vector<std::string>())) {
    if (!file_name.starts_with(get_file_prefix(name))) continue;
    Bytes bytes(kMaxChannelRecordBytes);
    const Result<size_t> size_bytes =
        file_system.open_file(directory / file_name, OpenMode::kRead).and_then([&](const auto& file) {
          return file->read_at(0, bytes);
        });
    if (!size_bytes) {
      const auto status = file_system.get_link_status(directory / file_name);
      const bool is_replaced = status && !*status;
      return is_replaced ? load_channel_records(file_system, directory, name)
                         : tl::unexpected(size_bytes.error());
    }
    ByteReader reader(ByteSpan(bytes).first(*size_bytes));
    if (NameRecord record = read_name_record(reader); reader.is_valid()) records.push_back(std::move(record));
  }
  return records;
}

Result<std::vector<NameRecord>> load_all_channel_records(FileSystem& file_system,
                                                         std::span<const std::filesystem::path> directories,
                                                         const std::string& name) {
  std::vector<NameRecord> all_records;
  for (const std::filesystem::path& directory : directories) {
    const auto records = load_channel_records(file_system, directory, name);
    // Only the first directory is certainly this user's.
    if (!records && &directory != directories.data() &&
        records.error().file_cause == FileErrorCause::kAccessDenied)
      continue;
    RANKCAST_RETURN_IF_ERROR(records);
    all_records.insert(all_records.end(), records->begin(), records->end());
  }
  return all_records;
}

std::optional<ContentReference> load_first_channel_target(FileSystem& file_system,
                                                          const std::filesystem::path& directory,
                                                          const std::string& name) {
  const Bytes bytes = read_whole_file(file_system, get_first_record_path(directory, name)).value_or(Bytes());
  ByteReader reader(bytes);
  const NameRecord record = read_name_record(reader);
  const ChannelPointer* pointer = reader.is_valid() ? record.get_channel_pointer() : nullptr;
  return pointer != nullptr ? std::optional(pointer->target) : std::nullopt;
}

Result<> save_channel_record(FileSystem& file_system, const std::filesystem::path& directory,
                             const NameRecord& record) {
  const auto records = write_record_file(file_system, directory, record).and_then([&] {
    return load_channel_records(file_system, directory, record.get_name());
  });
  if (!records) {
    return make_error(ErrorCode::kIo, "cannot save the version of the channel {} (--state-directory): {}",
                      record.get_name(), records.error().message);
  }
  for (const NameRecord& other : *records) {
    if (other.signer_key != record.signer_key || other.sequence_number >= record.sequence_number) continue;
    const std::filesystem::path path = directory / get_file_name(other);
    if (file_system.rename_without_replacing(path, get_first_record_path(directory, record.get_name())) !=
        true)
      std::ignore = file_system.remove_file(path);
  }
  return {};
}

}  // namespace rankcast
