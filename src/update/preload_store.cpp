#include "update/preload_store.hpp"

#include "content/layout.hpp"

namespace rankcast {
namespace {

constexpr const char* kVersionExtension = ".version";

uint64_t get_slot_offset(GenerationIndex index) {
  return uint64_t{index} * (kDigestBytes + kGenerationBytes);
}

Digest compute_slot_checksum(const GenerationKey& key, ByteSpan bytes) {
  Bytes prefix(key.content_id.bytes.begin(), key.content_id.bytes.end());
  ByteWriter(prefix).write_integer(uint64_t{key.index});
  Sha256 hash;
  hash.add_bytes(prefix);
  hash.add_bytes(bytes);
  return hash.finish_digest();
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
         (to_string(content_id) + (is_preload_of(content_id) ? kVersionExtension : ".referenced"));
}

bool PreloadStore::open_existing_contents() {
  for (const std::filesystem::path& path : list_files()) {
    const Result<ContentId> content_id = parse_content_id(path.stem().string());
    const auto file = file_system_->open_file(path, OpenMode::kRead);
    if (!content_id || !file) continue;
    files_[*content_id] = *file;
    if (path.extension() == kVersionExtension) version_id_ = *content_id;
  }
  return !files_.empty();
}

Result<> PreloadStore::select_contents(const std::vector<ContentId>& content_ids) {
  files_.clear();
  version_id_ = content_ids.front();
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  for (const std::filesystem::path& path : list_files()) {
    if (std::ranges::count(content_ids, path, std::bind_front(&PreloadStore::get_path, this)) == 0)
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
  }
  for (const ContentId& content_id : content_ids) {
    const auto file =
        file_system_->open_replacement_file(get_path(content_id), OpenMode::kReadWriteOrCreate, {});
    RANKCAST_RETURN_IF_ERROR(file);
    files_[content_id] = *file;
  }
  return {};
}

Result<> PreloadStore::check_free_space(uint64_t size_bytes) const {
  const uint64_t free_bytes = file_system_->get_free_space(directory_).value_or(size_bytes);
  if (size_bytes <= free_bytes) return {};
  return make_error(ErrorCode::kIo, "the preload needs {} bytes in {}, but only {} are free", size_bytes,
                    directory_.string(), free_bytes);
}

std::shared_ptr<const Generation> PreloadStore::read_generation(const Manifest& content,
                                                                GenerationIndex index) const {
  File& file = *files_.at(content.content_id);
  Digest checksum{};
  if (!file.read_at(get_slot_offset(index), checksum) || checksum == Digest{}) return nullptr;
  auto generation = Generation::allocate(ContentLayout(content.size_bytes).get_generation_size(index));
  if (file.read_at(get_slot_offset(index) + kDigestBytes, generation->get_mutable_bytes()).value_or(0) !=
          generation->get_size() ||
      checksum != compute_slot_checksum({content.content_id, index}, generation->get_bytes())) {
    return nullptr;
  }
  return generation;
}

Result<> PreloadStore::write_generation(const GenerationKey& key, ByteSpan bytes) const {
  File& file = *files_.at(key.content_id);
  const uint64_t offset = get_slot_offset(key.index);
  RANKCAST_RETURN_IF_ERROR(file.write_at(offset, compute_slot_checksum(key, bytes)));
  RANKCAST_RETURN_IF_ERROR(file.write_at(offset + kDigestBytes, bytes));
  file.start_writeback(offset, kDigestBytes + bytes.size());
  return {};
}

Result<> PreloadStore::sync_files() const {
  const std::filesystem::path parent = directory_.parent_path();
  std::vector<std::string> paths{directory_, parent, parent.parent_path()};
  for (const auto& [content_id, file] : files_) paths.push_back(get_path(content_id));
  return file_system_->sync_paths(paths.size(), [&](size_t index) { return paths[index]; });
}

void PreloadStore::remove_files() {
  files_.clear();
  for (const std::filesystem::path& path : list_files()) std::ignore = file_system_->remove_file(path);
  if (file_system_->remove_file(directory_))
    std::ignore = file_system_->remove_file(directory_.parent_path());
}

}  // namespace rankcast
