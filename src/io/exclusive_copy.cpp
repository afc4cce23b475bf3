#include "io/exclusive_copy.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <vector>

#include "io/file_descriptor.hpp"

namespace rankcast {
namespace {

constexpr off_t kExclusiveCopyBlockBytes = 1 << 20;

/// Returns the number of bytes that it has appended.
off_t append_file_bytes(int source, int destination, off_t size_bytes) {
  std::vector<char> block(std::min(size_bytes, kExclusiveCopyBlockBytes));
  off_t offset = 0;
  while (offset < size_bytes) {
    const ssize_t read_bytes = TEMP_FAILURE_RETRY(::pread(source, block.data(), block.size(), offset));
    const ssize_t written_bytes =
        read_bytes > 0 ? TEMP_FAILURE_RETRY(::write(destination, block.data(), read_bytes)) : 0;
    if (written_bytes <= 0) break;
    offset += written_bytes;
  }
  return offset;
}

}  // namespace

ExclusiveCopyResult copy_exclusively(const char* source_path, const char* destination_path) {
  const FileDescriptor source(::open(source_path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status = {};
  struct statfs volume = {};
  if (::fstat(source.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      ::fstatfs(source.get(), &volume) != 0 || static_cast<uint32_t>(volume.f_type) != FUSE_SUPER_MAGIC)
    return ExclusiveCopyResult::kUnavailable;
  const FileDescriptor destination(::open(
      destination_path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, status.st_mode & ACCESSPERMS));
  if (destination.get() < 0)
    return errno == EEXIST ? ExclusiveCopyResult::kOccupied : ExclusiveCopyResult::kUnavailable;
  const off_t size_bytes = append_file_bytes(source.get(), destination.get(), status.st_size);
  const bool is_complete = size_bytes == status.st_size && ::fsync(destination.get()) == 0;
  if (::lstat(destination_path, &status) != 0) return ExclusiveCopyResult::kUnavailable;
  if (status.st_size != size_bytes) return ExclusiveCopyResult::kOccupied;
  if (is_complete) return ExclusiveCopyResult::kCopied;
  ::unlink(destination_path);
  return ExclusiveCopyResult::kUnavailable;
}

}  // namespace rankcast
