#include "store/record_files.hpp"

#include <mutex>
#include <set>

#include "store/store_paths.hpp"

namespace rankcast {
namespace {

/// Each spare file occupies the inode and the block of one copy of a record.
constexpr size_t kSpareFileCount = 64;

/// It is created as the replacement of an existing file, so only its owner can read the release key.
constexpr const char* kTemporaryKeyFileName = "key.tmp";

/// A record gets the larger share the more an unpublish depends on it, so that a full disk can be freed.
size_t count_usable_spare_files(const Record& record) {
  if (std::holds_alternative<UploadRecord>(record) || std::holds_alternative<HistoryRecord>(record) ||
      std::holds_alternative<SwitchRecord>(record))
    return 0;
  const auto* vote = std::get_if<Vote>(&record);
  if (vote != nullptr && vote->proposal.get_manifest() != nullptr) return kSpareFileCount / 4;
  const auto* committed = std::get_if<CommittedRecord>(&record);
  if (committed != nullptr && committed->record.get_manifest() != nullptr) return kSpareFileCount * 3 / 4;
  return kSpareFileCount;
}

bool is_record_file_name(std::string_view file_name) {
  return std::ranges::any_of(std::array{".publication", ".tombstone", ".channel", ".vote", ".key",
                                        ".membership", ".revocation", ".history", ".switch"},
                             [&](const char* extension) { return file_name.ends_with(extension); });
}

}  // namespace

Result<StoreId> RecordFiles::initialize_files(const StoreId& new_store_id) {
  const Path identity_path = get_identity_path();
  const Result<Record> identity = is_missing(identity_path) ? new_store_id : read_record(identity_path);
  RANKCAST_RETURN_IF_ERROR(identity);
  // Format 1 keeps its spare space in this file. It makes room for the migration.
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(store_directory_ / "reserve"));
  // The current version in the identity stops an earlier release, which would ignore the newer records.
  if (const Bytes bytes = encode_record(*identity); read_file(identity_path) != bytes)
    RANKCAST_RETURN_IF_ERROR(replace_file(identity_path, bytes, kSpareFileCount));
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(get_spare_path(0).parent_path()));
  for (const Path& directory : list_copy_directories()) {
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory));
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory / kTemporaryKeyFileName));
    // A killed process can leave a renamed record whose directory entry is not durable yet.
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory));
  }
  const auto file_names = list_record_files();
  RANKCAST_RETURN_IF_ERROR(file_names);
  RANKCAST_RETURN_IF_ERROR(
      restore_detector_.load_fingerprint(compute_sha256(new_store_id.bytes), file_names->size()));
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(store_directory_));
  restore_spare_files();
  return std::get<StoreId>(*identity);
}

Result<std::set<std::string>> RecordFiles::list_record_files() const {
  std::set<std::string> file_names;
  for (const Path& directory : list_copy_directories()) {
    const auto listed_names = file_system_->list_directory(directory);
    RANKCAST_RETURN_IF_ERROR(listed_names);
    std::ranges::copy_if(*listed_names, std::inserter(file_names, file_names.end()), is_record_file_name);
  }
  return file_names;
}

bool RecordFiles::has_record(const std::string& file_name) const {
  return !std::ranges::all_of(list_copy_directories(),
                              [&](const Path& directory) { return is_missing(directory / file_name); });
}

Result<StoreRecords> RecordFiles::load_records() const {
  const auto [primary_directory, mirror_directory] = list_copy_directories();
  const auto file_names = list_record_files();
  RANKCAST_RETURN_IF_ERROR(file_names);
  StoreRecords loaded;
  for (const std::string& file_name : *file_names) {
    const Result<Record> primary = read_record(primary_directory / file_name);
    const Result<Record> mirror = read_record(mirror_directory / file_name);
    if (primary || mirror) {
      // Valid copies differ only after a write that was never confirmed, so either one is correct.
      loaded.records.push_back({primary ? *primary : *mirror, primary && mirror && *primary == *mirror});
    } else if (!is_missing(primary_directory / file_name)) {
      loaded.lost_files.emplace_back(file_name, primary.error());
    } else if (!is_missing(mirror_directory / file_name)) {
      loaded.lost_files.emplace_back(file_name, mirror.error());
    }
  }
  return loaded;
}

Result<> RecordFiles::write_record(const Record& record, SpareUse spare_use) const {
  const Bytes bytes = encode_record(record);
  const std::string file_name = get_record_file_name(record);
  const bool is_new = !has_record(file_name);
  const size_t spare_count = spare_use == SpareUse::kAllowed ? count_usable_spare_files(record) : 0;
  std::vector<FileSystem::Operation> writes;
  for (const Path& directory : list_copy_directories())
    writes.emplace_back([&, directory] { return replace_file(directory / file_name, bytes, spare_count); });
  RANKCAST_RETURN_IF_ERROR(file_system_->run_concurrently(writes));
  return restore_detector_.replace_marker(is_new ? 1 : 0);
}

Result<> RecordFiles::remove_record(const std::string& file_name) const {
  const auto [primary_directory, mirror_directory] = list_copy_directories();
  if (has_record(file_name)) RANKCAST_RETURN_IF_ERROR(restore_detector_.replace_marker(-1));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(mirror_directory / file_name));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(primary_directory / file_name));
  if (is_missing(get_spare_path(0))) restore_spare_files();
  return {};
}

void RecordFiles::restore_spare_files() const {
  const Bytes bytes(kMaxRecordBytes);
  // File 0 is deleted first and restored last.
  for (size_t index = kSpareFileCount; index-- > 0;) {
    const Path path = get_spare_path(index);
    const auto status = file_system_->get_status(path).value_or(std::nullopt);
    if ((status && status->size_bytes == bytes.size()) || create_file(path, bytes)) continue;
    std::ignore = file_system_->remove_file(path);
    return;
  }
}

std::array<RecordFiles::Path, 2> RecordFiles::list_copy_directories() const {
  return {get_record_directory(store_directory_), get_mirror_directory(store_directory_)};
}

RecordFiles::Path RecordFiles::get_identity_path() const {
  return store_directory_ / get_record_file_name(StoreId{});
}

RecordFiles::Path RecordFiles::get_spare_path(size_t index) const {
  return store_directory_ / "spare" / std::to_string(index);
}

bool RecordFiles::is_missing(const Path& path) const {
  const auto status = file_system_->get_status(path);
  return status && !status->has_value();
}

Result<Bytes> RecordFiles::read_file(const Path& path) const {
  const auto file = file_system_->open_file(path, OpenMode::kReadUncached);
  RANKCAST_RETURN_IF_ERROR(file);
  Bytes bytes(kMaxRecordBytes);
  const Result<size_t> size_bytes = (*file)->read_at(0, bytes);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  bytes.resize(*size_bytes);
  return bytes;
}

Result<Record> RecordFiles::read_record(const Path& path) const {
  const Result<Bytes> bytes = read_file(path);
  RANKCAST_RETURN_IF_ERROR(bytes);
  Result<Record> record = parse_record(*bytes);
  if (record && get_record_file_name(*record) == path.filename()) return record;
  return make_error(ErrorCode::kIo, "{}: {}", path.string(),
                    record ? "the record does not match its file name" : record.error().message);
}

Result<> RecordFiles::replace_file(const Path& path, ByteSpan bytes, size_t usable_spare_count) const {
  const Path temporary_path =
      path.parent_path() / (path.extension() == ".key" ? kTemporaryKeyFileName : "record.tmp");
  const auto write_and_rename = [&] {
    return create_file(temporary_path, bytes)
        .and_then([](const std::shared_ptr<File>& file) { return file->sync_data(); })
        .and_then([&] { return file_system_->rename_file(temporary_path, path); });
  };
  Result<> result = write_and_rename();
  if (!result) {
    static std::mutex spare_mutex;  // The two copies of a record are written concurrently.
    const std::scoped_lock lock(spare_mutex);
    for (size_t index = 0; !result && index < usable_spare_count; ++index) {
      const Path spare_path = get_spare_path(index);
      if (!is_missing(spare_path) && file_system_->remove_file(spare_path)) result = write_and_rename();
    }
    std::ignore = file_system_->remove_file(temporary_path);
    restore_spare_files();
  }
  return result.and_then([&] { return file_system_->sync_directory(path.parent_path()); });
}

Result<std::shared_ptr<File>> RecordFiles::create_file(const Path& path, ByteSpan bytes) const {
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
  auto file =
      path.filename() == kTemporaryKeyFileName
          ? file_system_->open_replacement_file(path, OpenMode::kReadWriteOrCreate, get_identity_path())
          : file_system_->open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, bytes));
  return file;
}

}  // namespace rankcast
