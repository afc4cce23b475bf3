#include "update/scan/volume_space.hpp"

#include <algorithm>

namespace rankcast {
namespace {

/// What the commit log has for each entry, in addition to the index.
constexpr uint64_t kLoggedEntryBytes = 20;

/// Smaller state files are not counted, like the blocks that directories and the file system itself need.
constexpr uint64_t kMinCountedStateBytes = uint64_t{64} << 10;

}  // namespace

uint64_t sum_required_bytes(std::span<const VolumeSpace> volumes) {
  uint64_t size_bytes = 0;
  for (const VolumeSpace& volume : volumes) size_bytes += volume.required_bytes;
  return size_bytes;
}

Result<> check_volume_space(FileSystem& file_system, std::span<const VolumeSpace> volumes) {
  for (const auto& [directory, device, required_bytes] : volumes) {
    const uint64_t free_bytes = file_system.get_free_space(directory).value_or(required_bytes);
    if (free_bytes >= required_bytes) continue;
    return make_error(ErrorCode::kIo,
                      "cannot reserve {} bytes in {}: No space left on device ({} more bytes must be free)",
                      required_bytes, directory.string(), required_bytes - free_bytes);
  }
  return {};
}

SpaceCounter::Volume& SpaceCounter::get_volume(const std::filesystem::path& directory) {
  Volume*& volume = directory_volumes_[directory];
  if (volume != nullptr) return *volume;
  const FileStatus status = file_system_->get_status(directory).value_or(std::nullopt).value_or(FileStatus());
  if (!status.is_directory && directory.has_relative_path())
    return *(volume = &get_volume(directory.parent_path()));
  const auto [entry, is_new] = volumes_.try_emplace(status.file_id.first);
  if (is_new)
    entry->second = {{directory, entry->first},
                     file_system_->get_volume_traits(directory).allocation_unit_bytes};
  return *(volume = &entry->second);
}

void SpaceCounter::add_entry(const std::filesystem::path& directory, const TreeEntry& entry) {
  if (entry.range.size_bytes > 0)
    download_record_bytes_ += entry.get_path().size() + sizeof(uint16_t) + kShortHashBytes;
  Volume& volume = get_volume(directory);
  volume.space.required_bytes += volume.round_size(is_file_type(entry.type) ? entry.range.size_bytes : 1);
}

void SpaceCounter::add_copied_files(const std::filesystem::path& root, std::span<const CopiedFile> files) {
  for (const CopiedFile& file : files) {
    Volume& volume = get_volume(root / file.directory);
    if (!file.moved_from || &get_volume(root / *file.moved_from) != &volume)
      volume.space.required_bytes += volume.round_size(file.size_bytes);
  }
}

// The log and its copy still exist when the record is written.
void SpaceCounter::add_commit_state(const std::filesystem::path& directory, const TreeIndex& index) {
  uint64_t index_bytes = 0;
  write_tree_index(index, [&](ByteSpan block) { index_bytes += block.size(); });
  const uint64_t log_bytes = index_bytes + (kLoggedEntryBytes * index.files.get_entries().size());
  if ((2 * log_bytes) + index_bytes + download_record_bytes_ < kMinCountedStateBytes) return;
  Volume& volume = get_volume(directory);
  volume.space.required_bytes += (2 * volume.round_size(log_bytes)) + volume.round_size(index_bytes) +
                                 volume.round_size(download_record_bytes_);
}

void SpaceCounter::subtract_file(const std::filesystem::path& directory, uint64_t size_bytes) {
  Volume& volume = get_volume(directory);
  volume.space.required_bytes -= std::min(volume.space.required_bytes, volume.round_size(size_bytes));
}

std::vector<VolumeSpace> SpaceCounter::get_volumes() const {
  std::vector<VolumeSpace> volumes;
  volumes.reserve(volumes_.size());
  for (const auto& [device, volume] : volumes_) volumes.push_back(volume.space);
  return volumes;
}

}  // namespace rankcast
