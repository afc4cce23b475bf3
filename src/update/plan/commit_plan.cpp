#include "update/plan/commit_plan.hpp"

#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

// The bits of the first flags of a plan. Releases before 0.5.0 have only the first.
constexpr uint64_t kFirstInstallationFlag = 1;
constexpr uint64_t kRecordedIndexFlag = 2;
constexpr uint64_t kUninstallFlag = 4;
constexpr uint64_t kShardedFlag = 8;  ///< From release 0.6.0.

void write_plan_flag(ByteWriter& writer, bool value) { writer.write_varint(value ? 1 : 0); }
bool read_plan_flag(ByteReader& reader) { return reader.read_varint(1) == 1; }

void write_file_times(ByteWriter& writer, const std::optional<FileTimes>& times) {
  write_plan_flag(writer, times.has_value());
  if (!times) return;
  writer.write_integer(static_cast<uint64_t>(times->modification_time_ns));
  writer.write_integer(static_cast<uint64_t>(times->change_time_ns));
}

std::optional<FileTimes> read_file_times(ByteReader& reader) {
  if (!read_plan_flag(reader)) return std::nullopt;
  return FileTimes{static_cast<int64_t>(reader.read_integer<uint64_t>()),
                   static_cast<int64_t>(reader.read_integer<uint64_t>())};
}

// The times of a staged file are omitted, so that a later process verifies its bytes.
void write_entry_plan(ByteWriter writer, const EntryPlan& entry) {
  writer.write_integer(static_cast<uint8_t>(entry.action));
  write_plan_flag(writer, entry.has_fixed_mode);
  writer.write_varint(entry.location_index);
  write_file_times(writer, entry.action == EntryAction::kInstall ? std::nullopt : entry.verified_times);
}

EntryPlan read_entry_plan(ByteReader& reader, LocationIndex max_location_index) {
  return {reader.read_enum(EntryAction::kInstall), read_plan_flag(reader),
          reader.read_varint<LocationIndex>(max_location_index), read_file_times(reader)};
}

void write_removal(ByteWriter writer, const Removal& removal) {
  writer.write_string(removal.path);
  writer.write_integer(static_cast<uint8_t>(removal.reason));
  write_plan_flag(writer, removal.is_foreign);
  writer.write_varint(removal.location_index);
  writer.write_integer(static_cast<uint8_t>(removal.content.type));
  writer.write_varint(removal.content.size_bytes);
  writer.write_bytes(removal.content.hash);
  write_file_times(writer, removal.verified_times);
}

Removal read_removal(ByteReader& reader, LocationIndex max_location_index) {
  Removal removal{
      reader.read_string(),
      reader.read_enum(RemovalReason::kDisplaced),
      read_plan_flag(reader),
      reader.read_varint<LocationIndex>(max_location_index),
      {reader.read_enum(EntryType::kSpecial), reader.read_varint(), reader.read_array<kShortHashBytes>()},
      read_file_times(reader)};
  if (!is_valid_entry_path(removal.path)) reader.set_invalid();
  return removal;
}

}  // namespace

bool CommitPlan::has_changes() const {
  return is_first_installation || has_mixed_versions || !removals.empty() ||
         std::ranges::any_of(entries,
                             [](const EntryPlan& entry) { return entry.action != EntryAction::kKeep; });
}

void write_commit_plan(const CommitPlan& plan, const TreeIndex& index, const BlockHandler& handle_block) {
  BlockWriter blocks(handle_block);
  ByteWriter writer = blocks.get_writer();
  writer.write_string(plan.name);
  writer.write_varint((plan.is_first_installation ? kFirstInstallationFlag : 0) |
                      (plan.recorded_index ? kRecordedIndexFlag : 0) |
                      (plan.is_uninstall ? kUninstallFlag : 0) |
                      (plan.is_sharded == true ? kShardedFlag : 0));
  write_plan_flag(writer, plan.has_mixed_versions);
  write_provenance(blocks, plan.provenance);
  write_string_list(blocks, plan.root.relocated_directories);
  write_string_list(blocks, plan.staging_directories);
  blocks.get_writer().write_varint(plan.entries.size());
  for (const EntryPlan& entry : plan.entries) write_entry_plan(blocks.get_writer(), entry);
  blocks.get_writer().write_varint(plan.removals.size());
  for (const Removal& removal : plan.removals) write_removal(blocks.get_writer(), removal);
  if (plan.recorded_index) blocks.get_writer().write_sized_bytes(encode_tree_index(*plan.recorded_index));
  blocks.flush_block();
  write_tree_index(index, handle_block);
}

std::optional<StoredCommit> parse_commit_plan(ByteSpan fields) {
  ByteReader reader(fields);
  CommitPlan plan{.name = reader.read_string()};
  const uint64_t flags =
      reader.read_varint(kFirstInstallationFlag | kRecordedIndexFlag | kUninstallFlag | kShardedFlag);
  plan.is_sharded = (flags & kShardedFlag) != 0;
  plan.is_first_installation = (flags & kFirstInstallationFlag) != 0;
  plan.is_uninstall = (flags & kUninstallFlag) != 0;
  plan.has_mixed_versions = read_plan_flag(reader);
  plan.provenance = read_provenance(reader);
  plan.root.relocated_directories = read_string_list<PathList>(reader);
  plan.staging_directories = read_string_list<std::vector<std::string>>(reader);
  for (const std::string& directory : plan.staging_directories) {
    if (!directory.empty() && !is_valid_entry_path(directory)) reader.set_invalid();
  }
  const auto max_location_index = static_cast<LocationIndex>(plan.staging_directories.size());
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count)
    plan.entries.push_back(read_entry_plan(reader, max_location_index));
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count)
    plan.removals.push_back(read_removal(reader, max_location_index));
  if ((flags & kRecordedIndexFlag) != 0) {
    Result<TreeIndex> recorded_index = parse_tree_index(reader.read_sized_bytes());
    if (!recorded_index) return std::nullopt;
    plan.recorded_index = std::move(*recorded_index);
  }
  Result<TreeIndex> index = parse_tree_index(reader.read_remainder());
  if (!index || index->files.get_entries().size() != plan.entries.size()) return std::nullopt;
  return StoredCommit{std::move(plan), std::move(*index)};
}

}  // namespace rankcast
