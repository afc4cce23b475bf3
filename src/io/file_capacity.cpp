#include "io/file_capacity.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "io/file_error.hpp"

namespace rankcast {

std::optional<uint64_t> get_usable_bytes(const struct statfs& volume) {
  // A file system of unknown capacity reports 0 blocks.
  if (volume.f_blocks == 0) return std::nullopt;
  if (::geteuid() != 0) return volume.f_bavail * volume.f_frsize;
  // ext4 keeps 2% of its blocks from root too, at most 4,096. `f_blocks` omits the metadata, hence 2.5%.
  const uint64_t reserved_count =
      volume.f_type == EXT4_SUPER_MAGIC ? std::min<uint64_t>(volume.f_blocks / 40, 4096) : 0;
  const uint64_t free_count = volume.f_bfree - std::min<uint64_t>(volume.f_bfree, reserved_count);
  return std::max<uint64_t>(free_count, volume.f_bavail) * volume.f_frsize;
}

Result<> reserve_file_space(int descriptor, const std::filesystem::path& path, uint64_t size_bytes) {
  const auto make_capacity_error = [&](int error_number, const std::string& detail = {}) {
    auto error = make_file_error(fmt::format("reserve {} bytes for", size_bytes), path, error_number);
    if (!detail.empty()) error.value().message += fmt::format(" ({})", detail);
    return error;
  };
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && size_bytes > limit.rlim_cur) {
    return make_capacity_error(EFBIG, fmt::format("the process has a limit of {} bytes", limit.rlim_cur));
  }
  // Unlike ftruncate(), this tests the limit without making FAT write zeros.
  if (::lseek(descriptor, static_cast<off_t>(size_bytes), SEEK_SET) < 0 && errno == EINVAL) {
    return make_capacity_error(EFBIG, "above the maximum file size of the file system");
  }

  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_file_error("stat", path);
  const uint64_t allocated_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
  if (struct statfs volume{}; ::fstatfs(descriptor, &volume) == 0 && get_usable_bytes(volume)) {
    const uint64_t usable_bytes = *get_usable_bytes(volume) + allocated_bytes;
    if (size_bytes > usable_bytes) {
      return make_capacity_error(ENOSPC,
                                 fmt::format("{} more bytes must be free", size_bytes - usable_bytes));
    }
    // tmpfs would allocate every page before the first request.
    if (volume.f_type == TMPFS_MAGIC) return {};
  }

  // XFS demands free space even for the part of a range that is already allocated.
  const off_t offset = std::max(status.st_size, static_cast<off_t>(allocated_bytes));
  const off_t missing_bytes = static_cast<off_t>(size_bytes) - offset;
  if (missing_bytes <= 0) return {};
  const int result = TEMP_FAILURE_RETRY(::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, missing_bytes));
  const int error_number = errno;
  if (result == 0 || (error_number != ENOSPC && error_number != EDQUOT && error_number != EFBIG)) return {};
  // A failed call keeps what it has allocated, which can be all free space.
  std::ignore = ::ftruncate(descriptor, status.st_size);
  return make_capacity_error(error_number);
}

}  // namespace rankcast
