#include "testbed/harness/disk_faults.hpp"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <set>

#include "base/random.hpp"
#include "io/posix_file_system.hpp"
#include "testbed/harness/run_context.hpp"

namespace rankcast::testbed {
namespace {

std::optional<std::vector<fiemap_extent>> list_unsynced_extents(int descriptor) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> storage{};
  auto* request = reinterpret_cast<fiemap*>(storage.data());
  request->fm_length = FIEMAP_MAX_OFFSET;
  request->fm_extent_count = 1;
  std::vector<fiemap_extent> extents;
  while (::ioctl(descriptor, FS_IOC_FIEMAP, request) == 0) {
    if (request->fm_mapped_extents == 0) return extents;
    const fiemap_extent& extent = request->fm_extents[0];
    if ((extent.fe_flags & (FIEMAP_EXTENT_DELALLOC | FIEMAP_EXTENT_UNWRITTEN)) != 0)
      extents.push_back(extent);
    request->fm_start = extent.fe_logical + extent.fe_length;
  }
  return std::nullopt;
}

/// Writes the zeros, because punching a hole would first write the old data to the disk.
uint64_t zero_range(File& file, uint64_t offset, uint64_t size_bytes) {
  const uint64_t end_offset =
      std::clamp(require_success(file.get_status()).size_bytes, offset, offset + size_bytes);
  const Bytes zeros(size_t{1} << 16);
  for (uint64_t position = offset; position < end_offset; position += zeros.size()) {
    require_success(
        file.write_at(position, ByteSpan(zeros).first(std::min(zeros.size(), end_offset - position))));
  }
  return end_offset - offset;
}

std::shared_ptr<File> open_for_writing(const std::filesystem::path& path) {
  return require_success(PosixFileSystem().open_file(path, OpenMode::kReadWrite));
}

}  // namespace

std::optional<uint64_t> discard_unsynced_writes(const std::filesystem::path& directory) {
  uint64_t discarded_bytes = 0;
  if (!std::filesystem::exists(directory)) return discarded_bytes;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    const FileDescriptor descriptor =
        adopt_descriptor(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC), entry.path().c_str());
    const auto extents = list_unsynced_extents(descriptor.get());
    if (!extents) return std::nullopt;
    for (const fiemap_extent& extent : *extents)
      discarded_bytes += zero_range(*open_for_writing(entry.path()), extent.fe_logical, extent.fe_length);
  }
  return discarded_bytes;
}

void corrupt_files(const std::vector<std::filesystem::path>& paths, uint64_t byte_count, uint64_t seed) {
  std::vector<uint64_t> start_offsets{0};
  for (const std::filesystem::path& path : paths) {
    start_offsets.push_back(start_offsets.back() +
                            (std::filesystem::exists(path) ? std::filesystem::file_size(path) : 0));
  }
  const uint64_t total_bytes = start_offsets.back();
  Random random(seed);
  std::set<uint64_t> offsets;
  while (offsets.size() < std::min(byte_count, total_bytes)) offsets.insert(random.sample_below(total_bytes));
  for (const uint64_t offset : offsets) {
    const auto index =
        static_cast<size_t>(std::ranges::upper_bound(start_offsets, offset) - start_offsets.begin() - 1);
    const std::shared_ptr<File> file = open_for_writing(paths[index]);
    std::array<uint8_t, 1> byte{};
    require_success(file->read_at(offset - start_offsets[index], byte));
    byte[0] ^= static_cast<uint8_t>(1 + random.sample_below(UINT8_MAX));
    require_success(file->write_at(offset - start_offsets[index], byte));
  }
}

}  // namespace rankcast::testbed
