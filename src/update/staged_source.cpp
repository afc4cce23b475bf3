#include "update/staged_source.hpp"

#include "client/channel_state.hpp"
#include "update/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kStagedSourceName = "staged-source";

/// The fields of the record are strings. The targets that the channel had at the time follow these.
enum SourceField : uint8_t { kVersionField, kRequestedNameField, kChannelDirectoryField, kSourceFieldCount };

std::vector<std::string> read_source_fields(FileSystem& file_system,
                                            const std::filesystem::path& state_path) {
  const Bytes bytes = read_state_file(file_system, state_path / kStagedSourceName).value_or(Bytes());
  ByteReader reader(bytes);
  auto fields = read_string_list<std::vector<std::string>>(reader);
  if (!reader.is_complete() || fields.size() < kSourceFieldCount) fields.clear();
  return fields;
}

/// There is one for each key that has signed a saved record. An unpublished channel has an empty target.
Result<std::vector<std::string>> list_channel_targets(FileSystem& file_system,
                                                      const std::filesystem::path& channel_directory,
                                                      const std::string& name) {
  return load_channel_records(file_system, channel_directory, name).map([](const auto& records) {
    std::vector<std::string> targets;
    for (const NameRecord& record : records) {
      const ChannelPointer* pointer = record.get_channel_pointer();
      targets.push_back(fmt::format("{} {}", format_hex(record.signer_key.bytes),
                                    pointer != nullptr ? to_string(pointer->target) : ""));
    }
    return targets;
  });
}

}  // namespace

Result<> record_staged_source(FileSystem& file_system, const std::filesystem::path& output_path,
                              const StagedSource& source) {
  auto fields = list_channel_targets(file_system, source.channel_directory, source.requested_name);
  RANKCAST_RETURN_IF_ERROR(fields);
  fields->insert(fields->begin(),
                 {to_string(source.version), source.requested_name, source.channel_directory.string()});
  return write_state_file(file_system,
                          StateDirectory::find_path(file_system, output_path) / kStagedSourceName,
                          [&](const BlockHandler& handle_block) {
                            BlockWriter blocks(handle_block);
                            write_string_list(blocks, *fields);
                            blocks.flush_block();
                          });
}

std::optional<ContentReference> read_staged_version(FileSystem& file_system,
                                                    const std::filesystem::path& output_path) {
  const auto fields = read_source_fields(file_system, StateDirectory::find_path(file_system, output_path));
  const Result<ContentReference> version =
      parse_content_reference(fields.empty() ? "" : fields[kVersionField]);
  return version ? std::optional(*version) : std::nullopt;
}

Result<> check_staged_source(const StateDirectory& state) {
  const std::vector<std::string> fields = read_source_fields(state.get_file_system(), state.get_path());
  if (fields.empty()) return {};
  const auto targets = list_channel_targets(state.get_file_system(), fields[kChannelDirectoryField],
                                            fields[kRequestedNameField]);
  RANKCAST_RETURN_IF_ERROR(targets);
  for (const std::string& target : *targets) {
    if (target.ends_with(fields[kVersionField]) || std::ranges::count(fields, target) > 0) continue;
    return make_error(
        ErrorCode::kNotFound,
        "the channel {} no longer points to the version that is staged for {}\n  fetch it again",
        fields[kRequestedNameField], state.get_output_path().string());
  }
  return {};
}

Result<> remove_staged_source(const StateDirectory& state) {
  return state.get_file_system().remove_file(state.get_path() / kStagedSourceName);
}

}  // namespace rankcast
