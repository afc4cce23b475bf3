#include "client/channel_state.hpp"

#include <charconv>

#include "base/whole_files.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxChannelRecordBytes = 4096;

std::string get_file_prefix(const std::string& name) {
  return format_hex(compute_sha256(as_byte_span(name)));
}

std::string get_signer_prefix(const NameRecord& record) {
  return fmt::format("{}-{}-", get_file_prefix(record.get_name()), format_hex(record.signer_key.bytes));
}

/// Each record has its own file, so a process with an older record cannot replace a newer one.
std::string get_file_name(const NameRecord& record) {
  return fmt::format("{}{}", get_signer_prefix(record), record.sequence_number);
}

uint64_t parse_sequence_number(std::string_view file_name) {
  const std::string_view digits = file_name.substr(file_name.rfind('-') + 1);
  uint64_t sequence_number = 0;
  std::from_chars(digits.begin(), digits.end(), sequence_number);
  return sequence_number;
}

/// Start the name of the first record of a channel that release 0.5.0 or later has replaced, and of the first
/// that an earlier release has. They show which channel has installed a version before an upgrade.
constexpr const char* kUpgradeRecordPrefix = "upgrade-";
constexpr const char* kFirstRecordPrefix = "first-";

std::filesystem::path get_earlier_record_path(const std::filesystem::path& directory, const char* prefix,
                                              const std::string& name) {
  return directory / (prefix + get_file_prefix(name));
}

Result<> write_record_file(FileSystem& file_system, const std::filesystem::path& directory,
                           const NameRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_name_record(writer, record);
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  const std::filesystem::path path = directory / get_file_name(record);
  // The file of another user is not writable.
  const Result<Bytes> stored_bytes = read_whole_file(file_system, path);
  const bool is_written = stored_bytes == bytes;
  if (!stored_bytes && stored_bytes.error().file_cause == FileErrorCause::kDamagedData)
    RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  const auto file = file_system.open_file(path, is_written ? OpenMode::kRead : OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  if (!is_written) RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, bytes));
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(directory.parent_path());
}

struct RecordFiles {
  std::vector<NameRecord> records;
  std::vector<std::filesystem::path> damaged_paths;  ///< Their names still have the sequence numbers.
};

Result<> read_record_files(FileSystem& file_system, const std::filesystem::path& directory,
                           const std::string& name, RecordFiles& files) {
  const auto file_names = file_system.list_directory(directory);
  if (!file_names && (file_names.error().file_cause == FileErrorCause::kTransient ||
                      file_names.error().file_cause == FileErrorCause::kDamagedData))
    return tl::unexpected(file_names.error());
  // Any other cause also fails save_channel_record(), and concerns no other fetch.
  for (const std::string& file_name : file_names.value_or(std::vector<std::string>())) {
    if (name.empty() ? file_name.find('-') != 2 * kDigestBytes
                     : !file_name.starts_with(get_file_prefix(name)))
      continue;
    const std::filesystem::path path = directory / file_name;
    Bytes bytes(kMaxChannelRecordBytes);
    const Result<size_t> size_bytes =
        file_system.open_file(path, OpenMode::kRead).and_then([&](const auto& file) {
          return file->read_at(0, bytes);
        });
    if (!size_bytes && size_bytes.error().file_cause != FileErrorCause::kDamagedData) {
      const bool is_replaced = file_system.get_link_status(path) == std::nullopt;
      return is_replaced ? read_record_files(file_system, directory, name, files)
                         : tl::unexpected(size_bytes.error());
    }
    if (size_bytes == size_t{0}) continue;  // Another process has only created it so far.
    ByteReader reader(ByteSpan(bytes).first(size_bytes.value_or(0)));
    NameRecord record = read_name_record(reader);
    if (!reader.is_valid() || !has_valid_signatures(record, RecordStage::kCommitted)) {
      files.damaged_paths.push_back(path);
    } else if (std::ranges::count(files.records, record) == 0) {
      files.records.push_back(std::move(record));
    }
  }
  return {};
}

Result<RecordFiles> read_all_record_files(FileSystem& file_system,
                                          std::span<const std::filesystem::path> directories,
                                          const std::string& name) {
  RecordFiles files;
  for (const std::filesystem::path& directory : directories) {
    const Result<> result = read_record_files(file_system, directory, name, files);
    // Only the first directory is certainly this user's.
    if (!result && &directory != directories.data() &&
        result.error().file_cause == FileErrorCause::kAccessDenied)
      continue;
    RANKCAST_RETURN_IF_ERROR(result);
  }
  return files;
}

}  // namespace

Result<std::vector<NameRecord>> load_channel_records(FileSystem& file_system,
                                                     const std::filesystem::path& directory,
                                                     const std::string& name) {
  return load_all_channel_records(file_system, {&directory, 1}, name);
}

Result<std::vector<NameRecord>> load_all_channel_records(FileSystem& file_system,
                                                         std::span<const std::filesystem::path> directories,
                                                         const std::string& name) {
  return read_all_record_files(file_system, directories, name).map([](RecordFiles files) {
    return std::move(files.records);
  });
}

Result<std::vector<NameRecord>> load_intact_channel_records(
    FileSystem& file_system, std::span<const std::filesystem::path> directories, const std::string& name) {
  auto files = read_all_record_files(file_system, directories, name);
  RANKCAST_RETURN_IF_ERROR(files);
  for (const std::filesystem::path& path : files->damaged_paths) {
    const uint64_t sequence_number = parse_sequence_number(path.filename().string());
    if (std::ranges::none_of(files->records, [&](const NameRecord& record) {
          return record.sequence_number >= sequence_number;
        }))
      return make_error(ErrorCode::kIo, "{} is damaged or unreadable", path.string());
  }
  return std::move(files->records);
}

std::vector<ContentReference> load_earlier_channel_targets(FileSystem& file_system,
                                                           const std::filesystem::path& directory,
                                                           const std::string& name) {
  std::vector<ContentReference> targets;
  for (const char* prefix : {kUpgradeRecordPrefix, kFirstRecordPrefix}) {
    const Bytes bytes =
        read_whole_file(file_system, get_earlier_record_path(directory, prefix, name)).value_or(Bytes());
    ByteReader reader(bytes);
    const NameRecord record = read_name_record(reader);
    if (const ChannelPointer* pointer = reader.is_valid() ? record.get_channel_pointer() : nullptr)
      targets.push_back(pointer->target);
  }
  return targets;
}

Result<> save_channel_record(FileSystem& file_system, const std::filesystem::path& directory,
                             const NameRecord& record) {
  RecordFiles files;
  Result<> result = read_record_files(file_system, directory, record.get_name(), files);
  std::erase_if(files.damaged_paths, [&](const std::filesystem::path& path) {
    return !path.filename().string().starts_with(get_signer_prefix(record)) ||
           path.filename() == get_file_name(record);
  });
  for (const std::filesystem::path& path : files.damaged_paths) {
    if (const uint64_t number = parse_sequence_number(path.filename().string());
        number > record.sequence_number) {
      return make_error(ErrorCode::kUnavailable,
                        "the server has version {} of the channel {}, but this client has seen version {}",
                        record.sequence_number, record.get_name(), number);
    }
  }
  if (result) result = write_record_file(file_system, directory, record);
  if (!result) {
    auto error =
        make_error(ErrorCode::kIo, "cannot save the version of the channel {} (--state-directory): {}",
                   record.get_name(), result.error().message);
    error.value().file_cause = result.error().file_cause;
    return error;
  }
  for (const std::filesystem::path& path : files.damaged_paths) std::ignore = file_system.remove_file(path);
  for (const NameRecord& other : files.records) {
    if (other.signer_key != record.signer_key || other.sequence_number >= record.sequence_number) continue;
    const std::filesystem::path path = directory / get_file_name(other);
    if (file_system.rename_without_replacing(
            path, get_earlier_record_path(directory, kUpgradeRecordPrefix, record.get_name())) != true)
      std::ignore = file_system.remove_file(path);
  }
  return {};
}

}  // namespace rankcast
