#include "update/state/staged_source.hpp"

#include <charconv>

#include "client/channel_state.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kStagedSourceName = "staged-source";

/// The hash of the fields of a withdrawn source follows it, so the file never applies to a later source.
constexpr std::string_view kWithdrawalPrefix = "staged-withdrawn-";

/// It starts the last field, which earlier releases take for a channel record that matches none.
constexpr std::string_view kSequenceNumberPrefix = "sequence ";

/// The fields of the record are strings. The channel records that do not replace the version follow these.
enum SourceField : uint8_t { kVersionField, kRequestedNameField, kChannelDirectoryField, kSourceFieldCount };

/// Returns nullopt if the source is missing, and no field if it is damaged.
Result<std::optional<std::vector<std::string>>> read_source_fields(FileSystem& file_system,
                                                                   const std::filesystem::path& directory) {
  const Result<Bytes> bytes = read_state_file(file_system, directory / kStagedSourceName);
  RANKCAST_RETURN_IF_ERROR(bytes);
  ByteReader reader(*bytes);
  auto fields = read_string_list<std::vector<std::string>>(reader);
  if (reader.is_complete() && fields.size() >= kSourceFieldCount) return fields;
  return file_system.get_link_status(directory / kStagedSourceName).map([](const auto& status) {
    return status ? std::optional(std::vector<std::string>()) : std::nullopt;
  });
}

/// An unpublished channel has an empty target. A version that has taken the name of a channel is its own.
std::string format_channel_target(const NameRecord& record) {
  if (const Manifest* manifest = record.get_manifest()) return to_string(get_reference(*manifest));
  const ChannelPointer* pointer = record.get_channel_pointer();
  return pointer != nullptr ? to_string(pointer->target) : "";
}

/// Release 968c958 has written the field without the sequence number.
std::string format_record_field(const NameRecord& record, bool has_sequence_number) {
  return fmt::format("{} {}{}", format_hex(record.signer_key.bytes), format_channel_target(record),
                     has_sequence_number ? fmt::format(" {}", record.sequence_number) : "");
}

/// The default directories move with the output, unlike the recorded path.
std::vector<std::filesystem::path> list_source_directories(FileSystem& file_system,
                                                           const std::filesystem::path& output_path,
                                                           const std::filesystem::path& recorded_path) {
  if (!recorded_path.filename().string().ends_with(kChannelDirectorySuffix)) return {recorded_path};
  auto directories = StateDirectory::list_channel_directories(file_system, output_path);
  if (std::ranges::count(directories, recorded_path) == 0) directories.push_back(recorded_path);
  return directories;
}

std::filesystem::path get_withdrawal_path(const std::filesystem::path& state_path,
                                          const std::vector<std::string>& fields) {
  std::string text;
  for (const std::string& field : fields) text.append(field).push_back('\0');
  return state_path / (std::string(kWithdrawalPrefix) + format_hex(compute_sha256(as_byte_span(text))));
}

}  // namespace

Result<> record_staged_source(FileSystem& file_system, const std::filesystem::path& directory,
                              const StagedSource& source) {
  const auto records =
      load_all_channel_records(file_system, source.channel_directories, source.requested_name);
  RANKCAST_RETURN_IF_ERROR(records);
  std::vector<std::string> fields{
      to_string(source.version), source.requested_name,
      source.channel_directories.empty() ? "" : source.channel_directories.front().string()};
  // A rollback can have been saved since the fetch has confirmed the version.
  uint64_t sequence_number = 0;
  for (const NameRecord& record : *records) {
    if (format_channel_target(record) == fields[kVersionField])
      sequence_number = std::max(sequence_number, record.sequence_number);
  }
  for (const NameRecord& record : *records) {
    if (record.sequence_number < sequence_number || std::ranges::count(source.initial_records, record) > 0)
      fields.push_back(format_record_field(record, true));
  }
  fields.push_back(fmt::format("{}{}", kSequenceNumberPrefix, source.sequence_number));
  return write_state_file(file_system, directory / kStagedSourceName, [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    write_string_list(blocks, fields);
    blocks.flush_block();
  });
}

Result<StagedPublication> read_staged_publication(FileSystem& file_system, const StagedDirectory& directory) {
  const auto source = read_source_fields(file_system, directory.path);
  RANKCAST_RETURN_IF_ERROR(source);
  if (!*source) return StagedPublication{directory};
  const std::vector<std::string>& fields = **source;
  const Result<ContentReference> version =
      parse_content_reference(fields.empty() ? "" : fields[kVersionField]);
  if (!version) return StagedPublication{.directory = directory, .is_damaged = true};
  StagedPublication publication{.directory = directory,
                                .version = *version,
                                .requested_name = fields[kRequestedNameField],
                                .channel_directory = fields[kChannelDirectoryField],
                                .withdrawal_path = get_withdrawal_path(directory.path, fields)};
  if (fields.size() > kSourceFieldCount && fields.back().starts_with(kSequenceNumberPrefix)) {
    const std::string_view digits = std::string_view(fields.back()).substr(kSequenceNumberPrefix.size());
    std::from_chars(digits.begin(), digits.end(), publication.sequence_number);
  }
  const auto withdrawal = file_system.get_link_status(publication.withdrawal_path);
  RANKCAST_RETURN_IF_ERROR(withdrawal);
  publication.is_withdrawn = withdrawal->has_value();
  return publication;
}

Result<std::vector<StagedPublication>> list_staged_publications(FileSystem& file_system,
                                                                const std::filesystem::path& output_path) {
  const auto directories = StateDirectory::find_checked_path(file_system, output_path)
                               .and_then(std::bind_front(list_staged_directories, std::ref(file_system)));
  // This user cannot commit such a version either.
  if (!directories && directories.error().file_cause == FileErrorCause::kAccessDenied) return {};
  RANKCAST_RETURN_IF_ERROR(directories);
  std::vector<StagedPublication> publications;
  for (const StagedDirectory& directory : *directories) {
    Result<StagedPublication> publication = read_staged_publication(file_system, directory);
    RANKCAST_RETURN_IF_ERROR(publication);
    publications.push_back(std::move(*publication));
  }
  return publications;
}

Result<> check_record_order(const ContentReference& version, uint64_t sequence_number,
                            const ContentReference& known, uint64_t known_number) {
  if (version.name != known.name || version == known || sequence_number >= known_number) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the server has record {} of {}, but record {} is staged or preloaded; use a current "
                    "router, or `rankcast discard`",
                    sequence_number, version.name, known_number);
}

Result<> mark_withdrawn(FileSystem& file_system, const StagedPublication& publication) {
  if (publication.is_withdrawn || publication.withdrawal_path.empty()) return {};
  RANKCAST_RETURN_IF_ERROR(
      file_system.open_replacement_file(publication.withdrawal_path, OpenMode::kReadWriteOrCreate, {}));
  return file_system.sync_directory(publication.directory.path);
}

Result<> check_staged_source(FileSystem& file_system, const std::filesystem::path& output_path,
                             const std::filesystem::path& directory) {
  const auto source = read_source_fields(file_system, directory);
  RANKCAST_RETURN_IF_ERROR(source);
  // Release 0.3.0 has written the file only after it had staged the version.
  if (!*source) return {};
  const std::vector<std::string>& fields = **source;
  if (fields.empty())
    return make_error(ErrorCode::kIo, "{} is damaged or unreadable",
                      (directory / kStagedSourceName).string());
  const auto records = load_intact_channel_records(
      file_system, list_source_directories(file_system, output_path, fields[kChannelDirectoryField]),
      fields[kRequestedNameField]);
  RANKCAST_RETURN_IF_ERROR(records);
  for (const NameRecord& record : *records) {
    if (format_channel_target(record) == fields[kVersionField] ||
        std::ranges::count(fields, format_record_field(record, true)) > 0 ||
        std::ranges::count(fields, format_record_field(record, false)) > 0)
      continue;
    return make_error(
        ErrorCode::kNotFound,
        "the channel {} no longer points to the version that is staged for {}\n  fetch it again",
        fields[kRequestedNameField], output_path.string());
  }
  return {};
}

}  // namespace rankcast
