#include "store/record_files.hpp"

#include <set>

#include "base/random.hpp"
#include "store/store_paths.hpp"

namespace rankcast {
namespace {

/// It is created as the replacement of an existing file, so only its owner can read the release key.
constexpr const char* kTemporaryKeyFileName = "key.tmp";

/// Only a write that leaves no additional file may take the last spare files, so a full disk can be freed.
size_t count_usable_spare_files(const Record& record, SpareUse spare_use, bool is_new) {
  if (spare_use == SpareUse::kForbidden || std::holds_alternative<UploadRecord>(record) ||
      std::holds_alternative<HistoryRecord>(record) || std::holds_alternative<SwitchRecord>(record))
    return 0;
  if (spare_use == SpareUse::kUnlimited || !is_new || std::holds_alternative<MembershipRecord>(record))
    return kSpareFileCount;
  if (std::holds_alternative<NodeRevocation>(record)) return kSpareFileCount * 5 / 8;
  const auto* vote = std::get_if<Vote>(&record);
  if (vote != nullptr && vote->proposal.get_manifest() != nullptr) return kSpareFileCount / 4;
  const auto* committed = std::get_if<CommittedRecord>(&record);
  if (committed != nullptr && committed->record.get_manifest() != nullptr) return kSpareFileCount * 3 / 8;
  return kSpareFileCount / 2;
}

/// Zeros would get no blocks in a sparse copy or on a file system that compresses.
Bytes make_spare_bytes(size_t file_index) {
  Bytes bytes(kSpareFileBytes);
  std::ranges::generate(bytes, Random(file_index));
  return bytes;
}

bool is_record_file_name(std::string_view file_name) {
  return std::ranges::any_of(std::array{".publication", ".tombstone", ".channel", ".vote", ".key",
                                        ".membership", ".revocation", ".history", ".switch", ".restored"},
                             [&](const char* extension) { return file_name.ends_with(extension); });
}

/// Release 968c958 does not list the other files, and would take a marker that counts them for lost records.
bool is_counted_in_marker(const std::string& file_name) { return !file_name.ends_with(".restored"); }

}  // namespace

Result<StoreId> RecordFiles::initialize_files(const StoreId& new_store_id, const Path& witness_directory) {
  const Path identity_path = get_identity_path();
  const Result<Record> identity = is_missing(identity_path) ? new_store_id : read_record(identity_path);
  RANKCAST_RETURN_IF_ERROR(identity);
  // The clone of a disk has original markers, and must not keep the fingerprint of its source.
  if (is_missing(identity_path)) RANKCAST_RETURN_IF_ERROR(restore_detector_.remove_markers());
  // Format 1 keeps its spare space in this file. It makes room for the migration.
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(store_directory_ / "reserve"));
  // The current version in the identity stops an earlier release, which would ignore the newer records.
  if (const Bytes bytes = encode_record(*identity); read_file(identity_path) != bytes)
    RANKCAST_RETURN_IF_ERROR(
        run_with_spare_files([&] { return replace_file(identity_path, bytes); }, kSpareFileCount));
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(get_spare_path(0).parent_path()));
  for (const Path& directory : list_copy_directories()) {
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory));
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory / kTemporaryKeyFileName));
    // A killed process can leave a renamed record whose directory entry is not durable yet.
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory));
  }
  const auto file_names = list_record_files();
  RANKCAST_RETURN_IF_ERROR(file_names);
  const Digest new_fingerprint = compute_sha256(new_store_id.bytes);
  record_digest_ = 0;
  for (const std::string& file_name : *file_names)
    record_digest_ += restore_detector_.compute_record_digest(file_name);
  const Result<int64_t> record_count_change = restore_detector_.load_fingerprint(
      new_fingerprint, std::ranges::count_if(*file_names, is_counted_in_marker), record_digest_);
  RANKCAST_RETURN_IF_ERROR(record_count_change);
  if (!witness_directory.empty()) {
    witness_proof_ = restore_detector_.load_witness(
        witness_directory / ("rankcast-" + to_string(std::get<StoreId>(*identity))), new_fingerprint);
  }
  const bool is_restored = !restore_detector_.is_untouched() ||
                           restore_detector_.has_restored_file(get_content_directory(store_directory_));
  has_unverified_content_ =
      !is_missing(get_unverified_marker_path(store_directory_)) || (is_restored && !file_names->empty());
  needs_unverified_marker_ = has_unverified_content_ && is_restored;
  if (is_restored || *record_count_change != 0 || !restore_detector_.has_current_digest()) {
    // Without room for the markers the origin can still serve, and its next start detects the same.
    std::ignore = run_with_spare_files([&] { return replace_marker(*record_count_change); }, kSpareFileCount);
  }
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(store_directory_));
  overwrite_zeroed_spare_files();
  restore_spare_files();
  return std::get<StoreId>(*identity);
}

Result<> RecordFiles::replace_marker(int64_t record_count_change) const {
  // The new marker makes the store look intact, so only the other file can then show that it is a copy.
  if (needs_unverified_marker_) {
    RANKCAST_RETURN_IF_ERROR(
        file_system_->open_file(get_unverified_marker_path(store_directory_), OpenMode::kReadWriteOrCreate));
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(store_directory_));
    needs_unverified_marker_ = false;
  }
  return restore_detector_.replace_marker(record_count_change, record_digest_);
}

Result<> RecordFiles::change_record(const std::string& file_name,
                                    const FileSystem::Operation& operation) const {
  record_digest_ -= restore_detector_.compute_record_digest(file_name);
  Result<> result = operation();
  record_digest_ += restore_detector_.compute_record_digest(file_name);
  return result;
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
  std::vector<FileSystem::Operation> writes;
  for (const Path& directory : list_copy_directories())
    writes.emplace_back([&, directory] { return replace_file(directory / file_name, bytes); });
  const auto write_copies = [&] {
    return change_record(file_name, [&] { return file_system_->run_concurrently(writes); });
  };
  const auto count_record = [&] { return replace_marker(is_new && is_counted_in_marker(file_name) ? 1 : 0); };
  const Result<> result =
      run_with_spare_files(write_copies, count_usable_spare_files(record, spare_use, is_new)).and_then([&] {
        return run_with_spare_files(count_record, kSpareFileCount);
      });
  restore_used_spare_files();
  return result;
}

Result<> RecordFiles::remove_record(const std::string& file_name) const {
  const auto count_removal = [&] { return replace_marker(is_counted_in_marker(file_name) ? -1 : 0); };
  const auto remove_copies = [&] {
    return (has_record(file_name) ? run_with_spare_files(count_removal, kSpareFileCount) : Result<>{})
        .and_then(
            [&] { return file_system_->remove_file(get_mirror_directory(store_directory_) / file_name); })
        .and_then(
            [&] { return file_system_->remove_file(get_record_directory(store_directory_) / file_name); });
  };
  const Result<> result = change_record(file_name, remove_copies);
  restore_used_spare_files();
  return result;
}

Result<> RecordFiles::run_with_spare_files(const FileSystem::Operation& operation,
                                           size_t usable_count) const {
  Result<> result = operation();
  // An emptied file can grow again on a disk that is too full to create one, so inodes are freed last.
  for (size_t index = 0; !result && index < usable_count; ++index) {
    const Path path = get_spare_path(index);
    const auto empty_file = [](const std::shared_ptr<File>& file) { return file->set_size(0); };
    if (get_file_size(path) > 0 && file_system_->open_file(path, OpenMode::kReadWrite).and_then(empty_file))
      result = operation();
  }
  for (size_t index = 0; !result && index < usable_count; ++index) {
    const Path path = get_spare_path(index);
    if (!is_missing(path) && file_system_->remove_file(path)) result = operation();
  }
  return result;
}

void RecordFiles::restore_used_spare_files() const {
  if (get_file_size(get_spare_path(0)) < kSpareFileBytes) restore_spare_files();
}

void RecordFiles::restore_spare_files() const {
  // File 0 is used first and restored last. Single blocks leave nothing that another writer could take.
  for (size_t index = kSpareFileCount; index-- > 0;) {
    const Path path = get_spare_path(index);
    uint64_t offset = get_file_size(path) / kMaxRecordBytes * kMaxRecordBytes;
    if (offset >= kSpareFileBytes) continue;
    const auto file = file_system_->open_file(path, OpenMode::kReadWriteOrCreate);
    for (const Bytes bytes = make_spare_bytes(index); offset < kSpareFileBytes; offset += kMaxRecordBytes) {
      if (!file || !(*file)->write_at(offset, ByteSpan(bytes).subspan(offset, kMaxRecordBytes))) return;
    }
  }
}

void RecordFiles::overwrite_zeroed_spare_files() const {
  for (size_t index = 0; index < kSpareFileCount; ++index) {
    const auto file = file_system_->open_file(get_spare_path(index), OpenMode::kReadWrite);
    if (!file) continue;
    const Bytes expected = make_spare_bytes(index);
    Bytes bytes(kSpareFileBytes);
    bytes.resize((*file)->read_at(0, bytes).value_or(0));
    if (const ByteSpan prefix = ByteSpan(expected).first(bytes.size()); !std::ranges::equal(bytes, prefix))
      std::ignore = (*file)->write_at(0, prefix);  // The next start tries again.
  }
}

uint64_t RecordFiles::get_file_size(const Path& path) const {
  const auto status = file_system_->get_status(path).value_or(std::nullopt);
  return status ? status->size_bytes : 0;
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

Result<> RecordFiles::replace_file(const Path& path, ByteSpan bytes) const {
  const Path temporary_path =
      path.parent_path() / (path.extension() == ".key" ? kTemporaryKeyFileName : "record.tmp");
  const Result<> result = create_file(temporary_path, bytes)
                              .and_then([](const std::shared_ptr<File>& file) { return file->sync_data(); })
                              .and_then([&] { return file_system_->rename_file(temporary_path, path); });
  if (!result) std::ignore = file_system_->remove_file(temporary_path);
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
