#include "update/state/version_records.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/staging_area.hpp"
#include "tree/preload_plan.hpp"
#include "update/state/file_stamps.hpp"
#include "update/state/index_cache.hpp"
#include "update/state/restored_records.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kRecordsName = "products";
constexpr std::string_view kRecordsCopyName = "products-copy";
constexpr std::string_view kLeftoversName = "leftover-products";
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

bool has_statement(const VersionRecord& record) { return record.provenance.statement.has_value(); }

Result<Bytes> read_portable_fields(FileSystem& file_system, const std::filesystem::path& output_path) {
  const std::filesystem::path path = output_path / kPortableRecordsName;
  const auto status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  return *status && (*status)->is_regular_file ? read_state_file(file_system, path) : Bytes();
}

/// The output's copy differs from `fields`, those of the state directory, if a backup has been restored
/// there.
Result<OutputRecords> merge_portable_records(FileSystem& file_system,
                                             const std::filesystem::path& output_path, const Bytes& fields) {
  OutputRecords records{parse_version_records(fields)};
  // Earlier releases do not update the copy.
  if (records.installed.empty() || records.installed.front().provenance.is_from_earlier_release)
    return records;
  const Result<Bytes> portable_fields = read_portable_fields(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(portable_fields);
  if (*portable_fields == fields ||
      (portable_fields->empty() && std::ranges::none_of(records.installed, has_statement)))
    return records;
  return reconcile_records(file_system, output_path, std::move(records.installed),
                           parse_version_records(*portable_fields));
}

/// Rebuilds the records from the output's copy or else, without their names, from the cached indexes.
Result<std::vector<VersionRecord>> rebuild_records(FileSystem& file_system,
                                                   const std::filesystem::path& directory,
                                                   const std::filesystem::path& output_path) {
  auto records = read_portable_fields(file_system, output_path).map(parse_version_records);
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

/// Release 0.2.0 has run last, and has recorded its version only as the latest index.
Result<> add_format1_record(FileSystem& file_system, const std::filesystem::path& directory,
                            std::vector<VersionRecord>& records) {
  const Result<Bytes> index_bytes = read_whole_file(file_system, directory / kLatestIndexName);
  if (!index_bytes && index_bytes.error().file_cause == FileErrorCause::kDamagedData) return {};
  RANKCAST_RETURN_IF_ERROR(index_bytes);
  Result<TreeIndex> index = parse_tree_index(*index_bytes);
  if (!index) return {};
  VersionRecord record{make_earlier_provenance({kUnknownVersionName}, index->files)};
  if (std::ranges::any_of(records, [&](const VersionRecord& other) {
        return other.provenance.table_hash == record.provenance.table_hash;
      }))
    return {};
  retire_directories(record, *index);
  record.files = std::move(index->files);
  std::erase_if(records, [](const VersionRecord& other) {
    return other.provenance.names.contains(kUnknownVersionName);
  });
  records.insert(records.begin(), std::move(record));
  return {};
}

Result<OutputRecords> read_record_files(FileSystem& file_system, const std::filesystem::path& directory,
                                        const std::filesystem::path& output_path) {
  const auto path_list = file_system.get_link_status(directory / kFormat1PathListName);
  RANKCAST_RETURN_IF_ERROR(path_list);
  Result<Bytes> fields = read_state_file(file_system, directory / kRecordsName);
  if (fields && fields->empty() && !*path_list)
    fields = read_state_file(file_system, directory / kRecordsCopyName);
  auto records = fields.and_then(std::bind_front(merge_portable_records, std::ref(file_system), output_path));
  RANKCAST_RETURN_IF_ERROR(records);
  if (*path_list) {
    RANKCAST_RETURN_IF_ERROR(add_format1_record(file_system, directory, records->installed));
  } else if (records->installed.empty() && records->is_saved) {
    auto rebuilt = rebuild_records(file_system, directory, output_path);
    RANKCAST_RETURN_IF_ERROR(rebuilt);
    records->installed = std::move(*rebuilt);
  }
  const auto leftovers = read_state_file(file_system, directory / kLeftoversName);
  RANKCAST_RETURN_IF_ERROR(leftovers);
  std::ranges::move(parse_version_records(*leftovers), std::back_inserter(records->leftovers));
  return records;
}

std::multiset<ShortHash> list_table_hashes(std::span<const VersionRecord> records) {
  std::multiset<ShortHash> hashes;
  for (const VersionRecord& record : records) hashes.insert(record.provenance.table_hash);
  return hashes;
}

/// Only a copy of the output needs the file, so it is removed if it cannot be written. An outdated one would
/// count as that of a restored backup. It leaves an equal file untouched.
Result<> update_portable_records(const StateDirectory& state, bool is_needed,
                                 const std::multiset<ShortHash>& table_hashes,
                                 const BlockSource& write_fields) {
  FileSystem& file_system = state.get_file_system();
  const std::filesystem::path path = state.get_output_path() / kPortableRecordsName;
  const std::filesystem::path new_path = make_staging_path(path, "-new");
  const auto confined_file_system = file_system.confine_changes(state.get_output_path(), {});
  if (file_system.get_link_status(new_path).value_or(std::nullopt))
    std::ignore = confined_file_system->remove_file(new_path);
  const auto status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!is_needed && !*status) return {};
  const bool is_file = *status && (*status)->is_regular_file;
  if (is_needed && is_file && has_state_fields(file_system, path, write_fields)) return {};
  // A fetch that changes no file has no log, so no recovery would repeat an interrupted write.
  if (!is_needed || !write_unsynced_state_file(*confined_file_system, new_path, write_fields)
                         .and_then([](const auto& file) { return file->sync_data(); })
                         .and_then([&] { return confined_file_system->rename_file(new_path, path); })) {
    std::ignore = confined_file_system->remove_file(new_path);
    if (Result<> result = confined_file_system->remove_file(path); !result && is_file) {
      // A read-only output can keep a copy that has the same files.
      const auto fields = read_state_file(file_system, path);
      if (!fields || list_table_hashes(parse_version_records(*fields)) != table_hashes) return result;
    }
  }
  return file_system.sync_directory(state.get_output_path());
}

/// Writes `first`, with `first_files` unless that is null, and then `records`.
Result<> write_installed_records(const StateDirectory& state, const VersionRecord& first,
                                 const FileTable* first_files, std::span<const VersionRecord> records) {
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    if (first_files != nullptr) write_record_fields(blocks, first, *first_files);
    for (const VersionRecord& record : records) write_record_fields(blocks, record, record.files);
    blocks.flush_block();
  };
  // Without records, a reader would rebuild them from the indexes.
  if (first_files == nullptr && records.empty()) remove_cached_indexes(state);
  RANKCAST_RETURN_IF_ERROR(write_copied_state_file(state.get_file_system(), state.get_path() / kRecordsName,
                                                   state.get_path() / kRecordsCopyName, write_fields));
  std::multiset<ShortHash> table_hashes = list_table_hashes(records);
  if (first_files != nullptr) table_hashes.insert(first.provenance.table_hash);
  return update_portable_records(
      state, (first_files != nullptr && has_statement(first)) || std::ranges::any_of(records, has_statement),
      table_hashes, write_fields);
}

Result<> write_leftovers(const StateDirectory& state, std::span<const VersionRecord> leftovers) {
  const std::filesystem::path path = state.get_path() / kLeftoversName;
  if (leftovers.empty()) return state.get_file_system().remove_file(path);
  return write_state_file(state.get_file_system(), path, [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    for (const VersionRecord& record : leftovers) write_record_fields(blocks, record, record.files);
    blocks.flush_block();
  });
}

/// The links to the moved directories of an uninstalled version stay, and a later version can need them.
Result<> add_uninstalled_leftover(const StateDirectory& state, VersionRecord record,
                                  std::vector<VersionRecord>& leftovers) {
  const LocalRoot root{state.get_output_path(), std::exchange(record.retired_directories, {})};
  PathInspector inspector(state.get_file_system(), root);
  for (const std::string& path : root.relocated_directories) {
    const Result<bool> has_parent = inspector.is_directory(get_parent_path(path));
    RANKCAST_RETURN_IF_ERROR(has_parent);
    const auto status =
        *has_parent ? state.get_file_system().get_link_status(root.path / path) : std::nullopt;
    RANKCAST_RETURN_IF_ERROR(status);
    if (*status && (*status)->is_symbolic_link) record.retired_directories.insert(path);
  }
  record.provenance.table_hash = hash_file_table(record.files);
  if (!record.retired_directories.empty()) leftovers.push_back(std::move(record));
  return {};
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
    if (record.provenance.table_hash != hash_file_table(record.files))
      record.provenance = make_earlier_provenance(std::move(record.provenance.names), record.files);
  }
  if (!reader.is_valid()) records.clear();
  return records;
}

Result<OutputRecords> read_output_records(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  auto records = read_record_files(file_system, *state_path, output_path);
  // The state directory moves into the output when its parent becomes read-only.
  const std::filesystem::path outer_path = make_staging_path(output_path, kReservedPathPrefix);
  if (!records || !records->installed.empty() || !records->leftovers.empty() || *state_path == outer_path)
    return records;
  auto outer_records = read_record_files(file_system, outer_path, output_path);
  return outer_records || outer_records.error().file_cause != FileErrorCause::kAccessDenied ? outer_records
                                                                                            : records;
}

Result<std::vector<VersionRecord>> read_version_records(FileSystem& file_system,
                                                        const std::filesystem::path& output_path) {
  return read_output_records(file_system, output_path).map([](OutputRecords records) {
    return std::move(records.installed);
  });
}

Result<> save_reconciled_records(const StateDirectory& state,
                                 std::span<const Provenance> identified_versions) {
  auto records = read_output_records(state.get_file_system(), state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  for (VersionRecord& record : records->installed) {
    const auto version =
        std::ranges::find(identified_versions, record.provenance.table_hash, &Provenance::table_hash);
    if (version == identified_versions.end() || !record.provenance.is_from_earlier_release ||
        has_statement(record))
      continue;
    record.provenance.version_name = version->version_name;
    record.provenance.statement = version->statement;
    records->is_saved = false;
  }
  if (records->is_saved) return {};
  RANKCAST_RETURN_IF_ERROR(write_leftovers(state, records->leftovers));
  return write_installed_records(state, {}, nullptr, records->installed);
}

Result<> add_leftover_records(const StateDirectory& state, std::span<const VersionRecord> leftovers) {
  auto records = read_output_records(state.get_file_system(), state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  records->leftovers.insert(records->leftovers.end(), leftovers.begin(), leftovers.end());
  return write_leftovers(state, records->leftovers);
}

Result<> write_version_record(const StateDirectory& state, const Provenance& provenance,
                              const TreeIndex* index) {
  FileSystem& file_system = state.get_file_system();
  auto output_records = read_output_records(file_system, state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(output_records);
  std::vector<VersionRecord>& records = output_records->installed;
  const Result<MixedVersions> mixed_versions = read_mixed_versions(file_system, state.get_path());
  RANKCAST_RETURN_IF_ERROR(mixed_versions);
  VersionRecord own_record{provenance};
  own_record.provenance.earlier_target_tables.clear();
  if (index != nullptr) own_record.provenance.index_digest = identify_version(*index).digest;
  std::erase_if(own_record.provenance.names, [](const std::string& name) { return !name.starts_with('/'); });
  for (const VersionRecord& version : mixed_versions->interrupted_versions)
    add_directory_paths(own_record.retired_directories, version.files);
  const auto is_replaced = [&](const VersionRecord& record) {
    return replaces_version(provenance, record.provenance);
  };
  std::optional<std::string> latest_index_owner;
  if (!records.empty() && !is_replaced(records.front())) {
    latest_index_owner = *records.front().provenance.names.begin();
  } else if (index == nullptr) {
    // Without records, a reader would rebuild one from it.
    RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kLatestIndexName));
  }
  for (const VersionRecord& record : records) {
    if (is_replaced(record)) remove_archived_index(state, *record.provenance.names.begin());
  }
  std::vector<VersionRecord>& leftovers = output_records->leftovers;
  const bool had_leftovers = !leftovers.empty();
  for (std::vector<VersionRecord>* list : {&records, &leftovers}) {
    for (VersionRecord& record : *list) {
      if (!is_replaced(record)) continue;
      add_directory_paths(own_record.retired_directories, record.files);
      own_record.retired_directories.merge(record.retired_directories);
    }
    std::erase_if(*list, is_replaced);
  }
  if (index != nullptr) {
    retire_directories(own_record, *index);
  } else {
    RANKCAST_RETURN_IF_ERROR(add_uninstalled_leftover(state, own_record, leftovers));
  }
  if (had_leftovers || !leftovers.empty()) RANKCAST_RETURN_IF_ERROR(write_leftovers(state, leftovers));
  RANKCAST_RETURN_IF_ERROR(
      write_installed_records(state, own_record, index != nullptr ? &index->files : nullptr, records));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kMixedVersionsName));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kFormat1PathListName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(state.get_path()));
  if (index == nullptr) {
    if (records.empty()) remove_file_stamps(state);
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

void write_marked_version(FileSystem& file_system, const std::filesystem::path& output_path,
                          const Provenance& provenance) {
  Bytes fields;
  const BlockHandler append_block = [&](ByteSpan block) { ByteWriter(fields).write_bytes(block); };
  BlockWriter blocks(append_block);
  write_provenance(blocks, provenance);
  blocks.flush_block();
  if (const auto file =
          file_system.open_replacement_file(output_path / kUpdateMarkerName, OpenMode::kReadWrite, {}))
    std::ignore = (*file)->write_at(0, fields);
}

Result<std::optional<Provenance>> read_marked_version(FileSystem& file_system,
                                                      const std::filesystem::path& output_path) {
  return read_whole_file(file_system, output_path / kUpdateMarkerName).map([](const Bytes& fields) {
    ByteReader reader(fields);
    Provenance provenance = read_provenance(reader);
    return reader.is_valid() && !provenance.is_from_earlier_release ? std::optional(std::move(provenance))
                                                                    : std::nullopt;
  });
}

Result<> remove_version_records(const StateDirectory& state) {
  for (const std::string_view name :
       {kRecordsName, kRecordsCopyName, kLeftoversName, kMixedVersionsName, kFormat1PathListName})
    RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(state.get_path() / name));
  remove_cached_indexes(state);
  remove_file_stamps(state);
  return {};
}

}  // namespace rankcast
