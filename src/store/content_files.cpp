#include "store/content_files.hpp"

#include "store/store_paths.hpp"

namespace rankcast {
namespace {

/// Generations per File::erase_range() call: 8 MiB, which a file system without holes needs as a buffer.
constexpr GenerationIndex kMaxErasedGenerationCount = 32;

}  // namespace

ContentFiles::ContentFiles(FileSystem& file_system, std::filesystem::path store_directory,
                           const Manifest& manifest)
    : file_system_(&file_system),
      store_directory_(std::move(store_directory)),
      content_id_(manifest.content_id),
      tree_root_(manifest.tree_root),
      layout_(manifest.size_bytes) {}

Result<ContentFiles> ContentFiles::open(FileSystem& file_system, const std::filesystem::path& store_directory,
                                        const Manifest& manifest, OpenMode mode) {
  auto payload_file = file_system.open_file(get_payload_path(store_directory, manifest.content_id), mode);
  RANKCAST_RETURN_IF_ERROR(payload_file);
  auto pages_file = file_system.open_file(get_hash_pages_path(store_directory, manifest.content_id), mode);
  RANKCAST_RETURN_IF_ERROR(pages_file);
  ContentFiles files(file_system, store_directory, manifest);
  files.payload_file_ = std::move(*payload_file);
  files.pages_file_ = std::move(*pages_file);
  files.is_writable_ = !is_read_only(mode);
  return files;
}

Result<> ContentFiles::read_generation(GenerationIndex index, MutableByteSpan destination) {
  const Result<ByteSpan> bytes = read_unverified(index, destination);
  RANKCAST_RETURN_IF_ERROR(bytes);
  const Result<Digest> expected_hash = get_expected_hash(index);
  RANKCAST_RETURN_IF_ERROR(expected_hash);
  if (compute_sha256(*bytes) == *expected_hash) return {};
  return make_error(ErrorCode::kIo, "{}: generation {} does not match its hash", get_path(index), index);
}

Result<> ContentFiles::verify_generations(std::span<const GenerationIndex> indexes) {
  Bytes buffer(kGenerationBytes);
  for (const GenerationIndex index : indexes) RANKCAST_RETURN_IF_ERROR(read_generation(index, buffer));
  return {};
}

Result<> ContentFiles::erase_other_generations(const GenerationSet& kept_generations) const {
  const GenerationIndex data_count = layout_.get_data_generation_count();
  for (GenerationIndex begin = 0; begin < data_count;) {
    GenerationIndex end = begin;
    while (end < data_count && end - begin < kMaxErasedGenerationCount && !kept_generations.contains(end))
      ++end;
    if (end > begin) {
      RANKCAST_RETURN_IF_ERROR(
          payload_file_->erase_range(locate_generation(begin).second, (end - begin) * kGenerationBytes));
    }
    begin = std::max(end, begin + 1);
  }
  return payload_file_->sync_data();
}

Result<> ContentFiles::mirror_hash_pages() {
  const auto file = file_system_->open_file(get_mirrored_pages_path(store_directory_, content_id_),
                                            OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  for (GenerationIndex index = layout_.get_data_generation_count(); index < layout_.get_generation_count();
       ++index) {
    if (Bytes page(layout_.get_generation_size(index)); read_generation(index, page))
      RANKCAST_RETURN_IF_ERROR((*file)->write_at(locate_generation(index).second, page));
  }
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  return file_system_->sync_directory(get_content_directory(store_directory_));
}

Result<> ContentFiles::read_mirrored_page(GenerationIndex page_index, MutableByteSpan destination) const {
  const auto file =
      file_system_->open_file(get_mirrored_pages_path(store_directory_, content_id_), OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->read_at(locate_generation(page_index).second, destination));
  return {};
}

Result<Digest> ContentFiles::get_expected_hash(GenerationIndex index) {
  const std::optional<HashLocation> location = layout_.get_hash_location(index);
  if (!location) return tree_root_;
  if (cached_page_index_ != location->page_index) {
    Bytes page(layout_.get_generation_size(location->page_index));
    RANKCAST_RETURN_IF_ERROR(read_generation(location->page_index, page));
    cached_page_ = std::move(page);
    cached_page_index_ = location->page_index;
  }
  return ByteReader(ByteSpan(cached_page_).subspan(location->slot_index * kDigestBytes))
      .read_array<kDigestBytes>();
}

Result<bool> ContentFiles::verify_or_restore_generation(GenerationIndex index, MutableByteSpan buffer) {
  const Result<Digest> expected_hash = get_expected_hash(index);
  if (!expected_hash) return false;
  if (read_generation(index, buffer)) return true;
  const MutableByteSpan bytes = buffer.first(layout_.get_generation_size(index));
  const auto [file, offset] = locate_generation(index);
  if (file->read_at(offset, bytes) != bytes.size() || compute_sha256(bytes) != *expected_hash) return false;
  return write_generation(index, bytes).map([] { return true; });
}

Result<ByteSpan> ContentFiles::read_unverified(GenerationIndex index, MutableByteSpan destination) const {
  const MutableByteSpan bytes = destination.first(layout_.get_generation_size(index));
  return read_bytes(index, bytes).map([&] { return ByteSpan(bytes); });
}

Result<> ContentFiles::read_bytes(GenerationIndex index, MutableByteSpan destination) const {
  const auto [file, offset] = locate_generation(index);
  // Permanent uncached handles would double the descriptors of each transfer.
  const auto uncached_file =
      is_writable_ ? file_system_->open_file(get_path(index), OpenMode::kReadUncached) : nullptr;
  RANKCAST_RETURN_IF_ERROR(uncached_file);
  const Result<size_t> size_bytes =
      (is_writable_ ? uncached_file->get() : file)->read_at(offset, destination);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes == destination.size()) return {};
  return make_error(ErrorCode::kIo, "{}: generation {} is truncated", get_path(index),
                    index + (*size_bytes / kGenerationBytes));
}

Result<> ContentFiles::read_range(GenerationIndex begin, GenerationIndex end, Bytes& destination) const {
  destination.resize(((end - 1 - begin) * kGenerationBytes) + layout_.get_generation_size(end - 1));
  return read_bytes(begin, destination);
}

Result<> ContentFiles::write_generation(GenerationIndex index, ByteSpan bytes) const {
  const auto [file, offset] = locate_generation(index);
  return file->write_at(offset, bytes);
}

void ContentFiles::start_writeback(GenerationIndex begin, GenerationIndex end) const {
  payload_file_->start_writeback(uint64_t{begin} * kGenerationBytes,
                                 uint64_t{end - begin} * kGenerationBytes);
}

Result<> ContentFiles::sync_files() const {
  const auto sync_directory = [this] {
    return file_system_->sync_directory(get_content_directory(store_directory_));
  };
  return file_system_->run_concurrently(
      std::to_array<FileSystem::Operation>({std::bind_front(&File::sync_data, payload_file_),
                                            std::bind_front(&File::sync_data, pages_file_), sync_directory}));
}

Result<GenerationIndex> ContentFiles::count_allocated_generations() const {
  return payload_file_->get_status().map([&](const FileStatus& status) {
    return static_cast<GenerationIndex>(std::min<uint64_t>(
        (status.size_bytes + kGenerationBytes - 1) / kGenerationBytes, layout_.get_data_generation_count()));
  });
}

std::pair<File*, uint64_t> ContentFiles::locate_generation(GenerationIndex index) const {
  if (!layout_.is_hash_page(index)) return {payload_file_.get(), uint64_t{index} * kGenerationBytes};
  return {pages_file_.get(), uint64_t{index - layout_.get_data_generation_count()} * kSegmentBytes};
}

std::string ContentFiles::get_path(GenerationIndex index) const {
  return layout_.is_hash_page(index) ? get_hash_pages_path(store_directory_, content_id_)
                                     : get_payload_path(store_directory_, content_id_);
}

}  // namespace rankcast
