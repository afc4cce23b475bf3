#include "update/preload_store.hpp"

#include "base/whole_files.hpp"
#include "content/layout.hpp"

namespace rankcast {
namespace {

constexpr const char* kVersionExtension = ".version";

/// It holds the name of the version.
constexpr const char* kNameFileName = "name";
constexpr const char* kRequestedNameFileName = "requested-name";

uint64_t get_slot_offset(GenerationIndex index) {
  return uint64_t{index} * (kDigestBytes + kGenerationBytes);
}

/// Returns zeros for a missing generation.
Digest read_slot_checksum(File& file, GenerationIndex index) {
  Digest checksum{};
  return file.read_at(get_slot_offset(index), checksum) ? checksum : Digest{};
}

Digest compute_slot_checksum(const GenerationKey& key, ByteSpan bytes) {
  Bytes prefix(key.content_id.bytes.begin(), key.content_id.bytes.end());
  ByteWriter(prefix).write_integer(uint64_t{key.index});
  Sha256 hash;
  hash.add_bytes(prefix);
  hash.add_bytes(bytes);
  return hash.finish_digest();
}

/// The formats of Windows may lack sparse files. `directory` need not exist yet.
bool has_sparse_files(FileSystem& file_system, std::filesystem::path directory) {
  while (directory.has_relative_path() && !file_system.get_status(directory).value_or(FileStatus()))
    directory = directory.parent_path();
  return !file_system.get_volume_traits(directory).may_lack_modes;
}

}  // namespace

std::vector<std::filesystem::path> PreloadStore::list_files() const {
  std::vector<std::filesystem::path> paths;
  for (const std::string& file_name :
       file_system_->list_directory(directory_).value_or(std::vector<std::string>()))
    paths.push_back(directory_ / file_name);
  return paths;
}

std::filesystem::path PreloadStore::get_path(const ContentId& content_id) const {
  return directory_ /
         (to_string(content_id) + (content_id == version_.content_id ? kVersionExtension : ".referenced"));
}

std::shared_ptr<File> PreloadStore::find_file(const ContentId& content_id) const {
  const std::scoped_lock lock(mutex_);
  const auto file = files_.find(content_id);
  return file == files_.end() ? nullptr : file->second;
}

void PreloadStore::open_existing_contents() {
  const std::scoped_lock lock(mutex_);
  version_ = {};
  files_.clear();
  earlier_ids_.clear();
  for (const std::filesystem::path& path : list_files()) {
    const Result<ContentId> content_id = parse_content_id(path.stem().string());
    const auto file = file_system_->open_file(path, OpenMode::kRead);
    if (!content_id || !file) continue;
    files_[*content_id] = *file;
    earlier_ids_.insert(*content_id);
    if (path.extension() == kVersionExtension) version_.content_id = *content_id;
  }
  if (files_.empty()) return;
  const auto reference = parse_content_reference(
      as_string_view(read_whole_file(*file_system_, directory_ / kNameFileName).value_or(Bytes())));
  if (reference && reference->content_id == version_.content_id) version_ = *reference;
}

std::string PreloadStore::read_requested_name() const {
  return std::string(
      as_string_view(read_whole_file(*file_system_, directory_ / kRequestedNameFileName).value_or(Bytes())));
}

Result<> PreloadStore::open_for_writing(const ContentId& content_id) {
  return file_system_->open_replacement_file(get_path(content_id), OpenMode::kReadWriteOrCreate, {})
      .map([&](const std::shared_ptr<File>& file) { files_[content_id] = file; });
}

Result<> PreloadStore::begin_version(const Manifest& version, const std::string& requested_name) {
  const std::scoped_lock lock(mutex_);
  version_ = get_reference(version);
  files_.clear();
  earlier_ids_.clear();
  saved_ids_.clear();
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  for (const std::filesystem::path& path : list_files()) {
    const Result<ContentId> content_id = parse_content_id(path.stem().string());
    if (!content_id) continue;
    if (path != get_path(*content_id))
      RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(path, get_path(*content_id)));
    RANKCAST_RETURN_IF_ERROR(open_for_writing(*content_id));
    earlier_ids_.insert(*content_id);
  }
  RANKCAST_RETURN_IF_ERROR(open_for_writing(version.content_id));
  RANKCAST_RETURN_IF_ERROR(
      replace_whole_file(*file_system_, directory_ / kRequestedNameFileName, as_byte_span(requested_name)));
  return replace_whole_file(*file_system_, directory_ / kNameFileName, as_byte_span(to_string(version_)));
}

Result<> PreloadStore::remove_unused_contents(const std::set<ContentId>& content_ids) {
  const std::scoped_lock lock(mutex_);
  for (const ContentId& content_id : earlier_ids_) {
    if (content_ids.contains(content_id) || saved_ids_.contains(content_id) ||
        content_id == version_.content_id)
      continue;
    files_.erase(content_id);
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_path(content_id)));
  }
  return {};
}

bool PreloadStore::has_earlier_content(const ContentId& content_id) const {
  const std::scoped_lock lock(mutex_);
  return earlier_ids_.contains(content_id);
}

ContentReference PreloadStore::get_version() const {
  const std::scoped_lock lock(mutex_);
  return version_;
}

Result<> PreloadStore::check_free_space(uint64_t missing_bytes,
                                        std::span<const VolumeSpace> installation) const {
  const uint64_t device =
      file_system_->get_status(directory_).value_or(std::nullopt).value_or(FileStatus()).file_id.first;
  uint64_t installation_bytes = 0;
  for (const VolumeSpace& volume : installation) {
    if (volume.directory.empty() || volume.device == device) {
      installation_bytes += volume.required_bytes;
    } else {
      RANKCAST_RETURN_IF_ERROR(check_volume_space(*file_system_, {&volume, 1}));
    }
  }
  const std::optional<uint64_t> free_bytes = file_system_->get_free_space(directory_);
  if (!free_bytes || missing_bytes + installation_bytes <= *free_bytes) return {};
  return make_error(
      ErrorCode::kIo,
      "the preload needs {} bytes in {} and its installation at least {} more, but only {} are free",
      missing_bytes, directory_.string(), installation_bytes, *free_bytes);
}

bool PreloadStore::is_blocking_space(uint64_t required_bytes) const {
  const uint64_t free_bytes = file_system_->get_free_space(directory_).value_or(required_bytes);
  return required_bytes > free_bytes && required_bytes <= free_bytes + count_stored_bytes();
}

uint64_t PreloadStore::count_stored_bytes() const {
  const bool is_sparse = has_sparse_files(*file_system_, directory_);
  uint64_t stored_bytes = 0;
  const std::scoped_lock lock(mutex_);
  for (const auto& [content_id, file] : files_) {
    const uint64_t size_bytes = file->get_status().value_or(FileStatus()).size_bytes;
    for (GenerationIndex index = 0; get_slot_offset(index) < size_bytes; ++index) {
      if (!is_sparse || read_slot_checksum(*file, index) != Digest{})
        stored_bytes += std::min(get_slot_offset(index + 1), size_bytes) - get_slot_offset(index);
    }
  }
  return stored_bytes;
}

uint64_t PreloadStore::count_hole_bytes(const std::set<GenerationKey>& keys) const {
  if (has_sparse_files(*file_system_, directory_)) return 0;
  std::map<ContentId, uint64_t> file_sizes;
  uint64_t hole_bytes = 0;
  for (const GenerationKey& key : keys) {
    const auto [entry, is_new] = file_sizes.try_emplace(key.content_id);
    uint64_t& size_bytes = entry->second;
    if (const std::shared_ptr<File> file = is_new ? find_file(key.content_id) : nullptr)
      size_bytes = file->get_status().value_or(FileStatus()).size_bytes;
    hole_bytes += get_slot_offset(key.index) - std::min(size_bytes, get_slot_offset(key.index));
    size_bytes = std::max(size_bytes, get_slot_offset(key.index + 1));
  }
  return hole_bytes;
}

bool PreloadStore::has_generation(const GenerationKey& key) const {
  const std::shared_ptr<File> file = find_file(key.content_id);
  return file && read_slot_checksum(*file, key.index) != Digest{};
}

std::shared_ptr<const Generation> PreloadStore::read_generation(const GenerationKey& key,
                                                                size_t size_bytes) const {
  const std::shared_ptr<File> file = find_file(key.content_id);
  const Digest checksum = file ? read_slot_checksum(*file, key.index) : Digest{};
  if (checksum == Digest{}) return nullptr;
  auto generation = Generation::allocate(size_bytes);
  if (file->read_at(get_slot_offset(key.index) + kDigestBytes, generation->get_mutable_bytes()).value_or(0) !=
          size_bytes ||
      checksum != compute_slot_checksum(key, generation->get_bytes())) {
    return nullptr;
  }
  return generation;
}

Result<> PreloadStore::save_generation(const GenerationKey& key, ByteSpan bytes) {
  if (const std::scoped_lock lock(mutex_); saved_ids_.insert(key.content_id).second)
    RANKCAST_RETURN_IF_ERROR(open_for_writing(key.content_id));
  if (read_generation(key, bytes.size())) return {};
  const std::shared_ptr<File> file = find_file(key.content_id);
  if (!file) return make_error(ErrorCode::kIo, "cannot create a file in {}", directory_.string());
  const uint64_t offset = get_slot_offset(key.index);
  RANKCAST_RETURN_IF_ERROR(file->write_at(offset, compute_slot_checksum(key, bytes)));
  RANKCAST_RETURN_IF_ERROR(file->write_at(offset + kDigestBytes, bytes));
  file->start_writeback(offset, kDigestBytes + bytes.size());
  return {};
}

Result<> PreloadStore::sync_files() const {
  const std::filesystem::path parent = directory_.parent_path();
  std::vector<std::filesystem::path> paths{directory_, parent, parent.parent_path()};
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [content_id, file] : files_) paths.push_back(get_path(content_id));
  }
  return file_system_->sync_paths(paths.size(), [&](size_t index) { return paths[index]; });
}

void PreloadStore::remove_files() {
  const std::scoped_lock lock(mutex_);
  files_.clear();
  earlier_ids_.clear();
  for (const std::filesystem::path& path : list_files()) std::ignore = file_system_->remove_file(path);
  if (!file_system_->remove_file(directory_)) return;
  std::ignore = file_system_->sync_directory(directory_.parent_path());
  std::ignore = file_system_->remove_file(directory_.parent_path());
}

}  // namespace rankcast
