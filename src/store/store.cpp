#include "store/store.hpp"

#include <spdlog/spdlog.h>

#include "store/store_paths.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kPublicationExtension = ".publication";
constexpr std::string_view kTombstoneExtension = ".tombstone";
constexpr std::string_view kReserveFileName = "reserve";

/// Without reserved space, a full disk could not store the tombstone that frees it.
constexpr size_t kReserveBytes = 64 * size_t{1024};

std::string get_record_file_name(const ContentReference& reference, std::string_view extension) {
  return format_hex(compute_sha256(as_byte_span(to_string(reference)))).append(extension);
}

}  // namespace

Result<Store> Store::open(FileSystem& file_system, const Path& directory, const StoreId& new_store_id) {
  Store store(file_system, directory);
  RANKCAST_RETURN_IF_ERROR(store.create_directory());
  RANKCAST_RETURN_IF_ERROR(store.acquire_lock());
  RANKCAST_RETURN_IF_ERROR(store.load_identity(new_store_id));
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(get_content_directory(directory)));
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(get_record_directory(directory)));
  // A killed process can leave a renamed record whose directory entry is not durable yet.
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(get_record_directory(directory)));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(directory));
  store.restore_reserve();
  return store;
}

Result<> Store::create_directory() const {
  std::vector<Path> changed_parents;
  for (Path path = "." / directory_; path.has_parent_path() && path.has_relative_path();
       path = path.parent_path()) {
    const auto status = file_system_->get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (status->has_value()) break;
    changed_parents.push_back(path.parent_path());
  }
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  for (const Path& parent : changed_parents) RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(parent));
  return {};
}

Result<> Store::acquire_lock() {
  const auto file = file_system_->open_file(directory_ / "lock", OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  lock_file_ = *file;
  const Result<bool> is_locked = lock_file_->try_lock();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  if (*is_locked) return {};
  return make_error(ErrorCode::kIo,
                    "store {} is locked by another process; each origin needs its own --store",
                    directory_.string());
}

Result<> Store::load_identity(const StoreId& new_store_id) {
  id_ = new_store_id;
  const Path path = get_record_path(id_);
  const auto status = file_system_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!status->has_value()) return write_record(id_);
  const Result<Record> record = read_record(path);
  RANKCAST_RETURN_IF_ERROR(record);
  id_ = std::get<StoreId>(*record);
  return {};
}

void Store::restore_reserve() const {
  const Path path = directory_ / kReserveFileName;
  const auto status = file_system_->get_status(path).value_or(std::nullopt);
  if (status && status->size_bytes == kReserveBytes) return;
  if (const Result<> result = write_synced_file(path, Bytes(kReserveBytes)); !result) {
    spdlog::warn("cannot reserve space for tombstones: {}", result.error().message);
  }
}

Result<StoreRecords> Store::load_records() const {
  const auto file_names = file_system_->list_directory(get_record_directory(directory_));
  RANKCAST_RETURN_IF_ERROR(file_names);
  StoreRecords records;
  for (const std::string& file_name : *file_names) {
    if (!file_name.ends_with(kPublicationExtension) && !file_name.ends_with(kTombstoneExtension)) continue;
    const Path path = get_record_directory(directory_) / file_name;
    Result<Record> record = read_record(path);
    if (!record) {
      const auto status = file_system_->get_status(path);
      const bool is_removed_since_listing = status && !status->has_value();
      if (!is_removed_since_listing) records.errors.push_back(record.error());
    } else if (auto* publication = std::get_if<PublicationRecord>(&*record)) {
      records.publications.push_back(std::move(*publication));
    } else {
      records.tombstones.push_back(std::get<Tombstone>(*record));
    }
  }
  return records;
}

Result<Record> Store::read_record(const Path& path) const {
  const auto file = file_system_->open_file(path, OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  Bytes bytes(kMaxRecordBytes);
  const Result<size_t> size_bytes = (*file)->read_at(0, bytes);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  Result<Record> record = parse_record(ByteSpan(bytes).first(*size_bytes));
  if (record && get_record_path(*record) == path) return record;
  return make_error(ErrorCode::kIo, "{}: {}", path.string(),
                    record ? "the record does not match its file name" : record.error().message);
}

Result<> Store::write_record(const Record& record) const {
  const Path path = get_record_path(record);
  const Path temporary_path = path.parent_path() / "record.tmp";
  RANKCAST_RETURN_IF_ERROR(write_synced_file(temporary_path, encode_record(record)));
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(temporary_path, path));
  return file_system_->sync_directory(path.parent_path());
}

Result<> Store::write_tombstone_record(const Tombstone& tombstone) const {
  if (write_record(tombstone)) return {};
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory_ / kReserveFileName));
  return write_record(tombstone);
}

Result<> Store::write_synced_file(const Path& path, ByteSpan bytes) const {
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
  const auto file = file_system_->open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, bytes));
  return (*file)->sync_data();
}

Path Store::get_record_path(const Record& record) const {
  if (const auto* publication = std::get_if<PublicationRecord>(&record)) {
    return get_record_directory(directory_) /
           get_record_file_name(get_reference(publication->manifest), kPublicationExtension);
  }
  if (const auto* tombstone = std::get_if<Tombstone>(&record)) {
    return get_record_directory(directory_) / get_record_file_name(tombstone->reference, kTombstoneExtension);
  }
  return directory_ / "identity";
}

Result<> Store::remove_publication_record(const Manifest& manifest) const {
  return file_system_->remove_file(get_record_path(PublicationRecord{.manifest = manifest}));
}

Result<> Store::remove_content(const ContentId& content_id) const {
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_payload_path(directory_, content_id)));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_hash_pages_path(directory_, content_id)));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_damage_marker_path(directory_, content_id)));
  restore_reserve();
  return {};
}

Result<ContentFiles> Store::open_content(const Manifest& manifest, OpenMode mode) const {
  return ContentFiles::open(*file_system_, directory_, manifest, mode);
}

Result<std::set<ContentId>> Store::list_contents() const {
  const auto file_names = file_system_->list_directory(get_content_directory(directory_));
  RANKCAST_RETURN_IF_ERROR(file_names);
  std::set<ContentId> content_ids;
  for (const std::string& file_name : *file_names) {
    if (const auto content_id = parse_content_id(Path(file_name).stem().string()))
      content_ids.insert(*content_id);
  }
  return content_ids;
}

uint64_t Store::get_payload_size(const ContentId& content_id) const {
  const auto status =
      file_system_->get_status(get_payload_path(directory_, content_id)).value_or(std::nullopt);
  return status ? status->size_bytes : 0;
}

}  // namespace rankcast
