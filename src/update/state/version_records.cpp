#include "update/state/version_records.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/staging_area.hpp"
#include "update/state/file_stamps.hpp"
#include "update/state/index_cache.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kRecordsName = "products";
constexpr std::string_view kRecordsCopyName = "products-copy";
constexpr std::string_view kMixedVersionsName = "mixed-product";

/// Updates the retired directories of `record` for its replacement by the version with `index`.
void retire_directories(VersionRecord& record, const TreeIndex& index) {
  add_directory_paths(record.retired_directories, record.files);
  add_directory_paths(record.retired_directories, index.retired_files);
  std::erase_if(record.retired_directories,
                [&](const std::string& path) { return index.files.find_entry(path).has_value(); });
}

Provenance make_earlier_provenance(std::set<std::string> names, const FileTable& files) {
  return {.table_hash = hash_file_table(files), .names = std::move(names), .is_from_earlier_release = true};
}

void write_record_fields(BlockWriter& blocks, const VersionRecord& record, const FileTable& files) {
  write_provenance(blocks, record.provenance);
  write_file_table(blocks, files);
  write_string_list(blocks, PathList());  // The retired files, which only earlier releases read.
  write_string_list(blocks, record.retired_directories);
}

Result<Bytes> read_portable_fields(FileSystem& file_system, const std::filesystem::path& output_path) {
  const std::filesystem::path path = output_path / kPortableRecordsName;
  return file_system.get_link_status(path).value_or(std::nullopt).value_or(FileStatus()).is_regular_file
             ? read_state_file(file_system, path)
             : Bytes();
}

/// The output's copy differs from `fields` if a backup has been restored there, and then describes the files.
/// The other components of `fields` stay, because the backup can have been copied over their files.
std::vector<VersionRecord> merge_portable_records(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  const Bytes& fields) {
  std::vector<VersionRecord> records = parse_version_records(fields);
  // Earlier releases do not update the copy.
  if (records.empty() ||
      std::ranges::any_of(records, &Provenance::is_from_earlier_release, &VersionRecord::provenance))
    return records;
  const Bytes portable_fields = read_portable_fields(file_system, output_path).value_or(Bytes());
  if (portable_fields == fields) return records;
  std::vector<VersionRecord> restored_records = parse_version_records(portable_fields);
  for (const VersionRecord& restored : restored_records) {
    std::erase_if(records, [&](const VersionRecord& record) {
      return !restored.provenance.is_from_earlier_release &&
             replaces_version(restored.provenance, record.provenance);
    });
  }
  std::ranges::move(records, std::back_inserter(restored_records));
  return restored_records;
}

/// Rebuilds the records from a copy or else, without their names, from the cached indexes.
Result<std::vector<VersionRecord>> rebuild_records(FileSystem& file_system,
                                                   const std::filesystem::path& directory,
                                                   const std::filesystem::path& output_path) {
  auto records = read_state_file(file_system, directory / kRecordsCopyName).map(parse_version_records);
  if (!records || !records->empty()) return records;
  records = read_portable_fields(file_system, output_path).map(parse_version_records);
  if (!records || !records->empty()) return records;
  for (const std::filesystem::path& path : list_index_paths(file_system, directory)) {
    Result<TreeIndex> index = parse_tree_index(read_whole_file(file_system, path).value_or(Bytes()));
    if (!index) continue;
    const std::string name = path.filename().string();
    VersionRecord& record = records->emplace_back(
        make_earlier_provenance({name == kLatestIndexName ? kUnknownVersionName : name}, index->files));
    retire_directories(record, *index);
    record.files = std::move(index->files);
  }
  return records;
}

Result<std::vector<VersionRecord>> read_record_files(FileSystem& file_system,
                                                     const std::filesystem::path& directory,
                                                     const std::filesystem::path& output_path) {
  auto records = read_state_file(file_system, directory / kRecordsName).map([&](const Bytes& fields) {
    return merge_portable_records(file_system, output_path, fields);
  });
  RANKCAST_RETURN_IF_ERROR(records);
  const auto path_list = file_system.get_link_status(directory / kFormat1PathListName);
  RANKCAST_RETURN_IF_ERROR(path_list);
  if (!*path_list && records->empty()) return rebuild_records(file_system, directory, output_path);
  if (!*path_list) return records;
  const Result<Bytes> index_bytes = read_whole_file(file_system, directory / kLatestIndexName);
  if (!index_bytes && index_bytes.error().file_cause == FileErrorCause::kDamagedData) return records;
  RANKCAST_RETURN_IF_ERROR(index_bytes);
  Result<TreeIndex> index = parse_tree_index(*index_bytes);
  if (!index) return records;
  // Release 0.2.0 has run last, and has recorded its version only as that index.
  VersionRecord record{make_earlier_provenance({kUnknownVersionName}, index->files)};
  if (std::ranges::any_of(*records, [&](const VersionRecord& other) {
        return other.provenance.table_hash == record.provenance.table_hash;
      }))
    return records;
  retire_directories(record, *index);
  record.files = std::move(index->files);
  std::erase_if(*records, [](const VersionRecord& other) {
    return other.provenance.names.contains(kUnknownVersionName);
  });
  records->insert(records->begin(), std::move(record));
  return records;
}

/// Only a copy of the output needs the file, so a failed write fails no update. An outdated file must not
/// return after a power loss, because it would stand for a restored backup. It leaves an equal file
/// untouched.
Result<> update_portable_records(const StateDirectory& state, bool has_statement,
                                 const BlockSource& write_fields) {
  FileSystem& file_system = state.get_file_system();
  const std::filesystem::path path = state.get_output_path() / kPortableRecordsName;
  const std::filesystem::path new_path = make_staging_path(path, "-new");
  const auto confined_file_system = file_system.confine_changes(state.get_output_path(), {});
  if (file_system.get_link_status(new_path).value_or(std::nullopt))
    std::ignore = confined_file_system->remove_file(new_path);
  const auto status = file_system.get_link_status(path).value_or(std::nullopt);
  if (!has_statement && !status) return {};
  if (has_statement && status && status->is_regular_file && has_state_fields(file_system, path, write_fields))
    return {};
  // A fetch that changes no file has no log, so no recovery would repeat an interrupted write.
  if (!has_statement || !write_unsynced_state_file(*confined_file_system, new_path, write_fields)
                             .and_then([](const auto& file) { return file->sync_data(); })
                             .and_then([&] { return confined_file_system->rename_file(new_path, path); })) {
    std::ignore = confined_file_system->remove_file(new_path);
    std::ignore = confined_file_system->remove_file(path);
  }
  return file_system.sync_directory(state.get_output_path());
}

}  // namespace

void add_directory_paths(PathList& paths, const FileTable& files) {
  for (const TreeEntry& entry : files.get_entries()) {
    if (entry.type == EntryType::kDirectory) paths.insert(entry.get_path());
  }
}

std::vector<VersionRecord> parse_version_records(ByteSpan fields) {
  std::vector<VersionRecord> records;
  ByteReader reader(fields);
  while (reader.get_remaining_size() > 0) {
    VersionRecord& record = records.emplace_back(read_provenance(reader));
    record.files = read_file_table(reader);
    std::ignore = read_string_list<PathList>(reader);
    record.retired_directories = read_string_list<PathList>(reader);
    // Release 0.3.0 keeps the fields of a provenance when it installs other files.
    if (record.provenance.is_from_earlier_release ||
        record.provenance.table_hash != hash_file_table(record.files))
      record.provenance = make_earlier_provenance(std::move(record.provenance.names), record.files);
  }
  if (!reader.is_valid()) records.clear();
  return records;
}

Result<std::vector<VersionRecord>> read_version_records(FileSystem& file_system,
                                                        const std::filesystem::path& output_path) {
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  auto records = read_record_files(file_system, *state_path, output_path);
  if (!records || !records->empty()) return records;
  // The state directory moves into the output when its parent becomes read-only.
  return read_record_files(file_system, make_staging_path(output_path, kReservedPathPrefix), output_path)
      .value_or(*records);
}

Result<> write_version_record(const StateDirectory& state, const Provenance& provenance,
                              const TreeIndex* index) {
  FileSystem& file_system = state.get_file_system();
  auto records = read_version_records(file_system, state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  const Result<MixedVersions> mixed_versions = read_mixed_versions(file_system, state.get_path());
  RANKCAST_RETURN_IF_ERROR(mixed_versions);
  VersionRecord own_record{provenance};
  own_record.provenance.earlier_target_tables.clear();
  std::erase_if(own_record.provenance.names, [](const std::string& name) { return !name.starts_with('/'); });
  for (const VersionRecord& version : mixed_versions->interrupted_versions)
    add_directory_paths(own_record.retired_directories, version.files);
  const auto is_replaced = [&](const VersionRecord& record) {
    return replaces_version(provenance, record.provenance);
  };
  std::optional<std::string> latest_index_owner;
  if (!records->empty() && !is_replaced(records->front())) {
    latest_index_owner = *records->front().provenance.names.begin();
  } else if (index == nullptr) {
    // Without records, a reader would rebuild one from it.
    RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kLatestIndexName));
  }
  for (VersionRecord& record : *records) {
    if (!is_replaced(record)) continue;
    remove_archived_index(state, *record.provenance.names.begin());
    add_directory_paths(own_record.retired_directories, record.files);
    own_record.retired_directories.merge(record.retired_directories);
  }
  std::erase_if(*records, is_replaced);
  if (index != nullptr) retire_directories(own_record, *index);
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    if (index != nullptr) write_record_fields(blocks, own_record, index->files);
    for (const VersionRecord& record : *records) write_record_fields(blocks, record, record.files);
    blocks.flush_block();
  };
  RANKCAST_RETURN_IF_ERROR(write_copied_state_file(file_system, state.get_path() / kRecordsName,
                                                   state.get_path() / kRecordsCopyName, write_fields));
  const auto has_statement = [](const VersionRecord& record) {
    return record.provenance.statement.has_value();
  };
  RANKCAST_RETURN_IF_ERROR(update_portable_records(
      state, (index != nullptr && has_statement(own_record)) || std::ranges::any_of(*records, has_statement),
      write_fields));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kMixedVersionsName));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kFormat1PathListName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(state.get_path()));
  if (index == nullptr) {
    if (!records->empty()) return {};
    remove_cached_indexes(state);
    remove_file_stamps(state);
    return {};
  }
  if (latest_index_owner) archive_latest_index(state, *latest_index_owner);
  write_latest_index(state, *index);
  return {};
}

Result<MixedVersions> read_mixed_versions(FileSystem& file_system, const std::filesystem::path& state_path) {
  return read_state_file(file_system, state_path / kMixedVersionsName).map([](const Bytes& fields) {
    ByteReader reader(fields);
    Provenance provenance = read_provenance(reader);
    if (!reader.is_valid()) return MixedVersions();
    return MixedVersions{std::move(provenance), parse_version_records(reader.read_remainder())};
  });
}

Result<> write_mixed_version(const StateDirectory& state, const Provenance& provenance,
                             const TreeIndex* index) {
  // The interrupted commit can have been the repair of another one.
  const auto earlier = read_mixed_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(earlier);
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    write_provenance(blocks, provenance);
    for (const VersionRecord& version : earlier->interrupted_versions)
      write_record_fields(blocks, version, version.files);
    if (index != nullptr) {
      VersionRecord record{provenance};
      record.provenance.table_hash = hash_file_table(index->files);
      write_record_fields(blocks, record, index->files);
    }
    blocks.flush_block();
  };
  return write_state_file(state.get_file_system(), state.get_path() / kMixedVersionsName, write_fields);
}

Result<> remove_version_records(const StateDirectory& state) {
  for (const std::string_view name :
       {kRecordsName, kRecordsCopyName, kMixedVersionsName, kFormat1PathListName})
    RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(state.get_path() / name));
  remove_cached_indexes(state);
  remove_file_stamps(state);
  return {};
}

}  // namespace rankcast
