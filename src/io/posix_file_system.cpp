#include "io/posix_file_system.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <map>

#include "io/direct_read.hpp"
#include "io/exclusive_copy.hpp"
#include "io/file_attributes.hpp"
#include "io/file_capacity.hpp"
#include "io/file_descriptor.hpp"
#include "io/file_error.hpp"
#include "io/file_lock.hpp"
#include "io/file_size_signal.hpp"
#include "io/process_token.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;

/// Each fsync() flushes the device. One syncfs() is faster for more paths, although it also writes the
/// dirty pages of other programs.
constexpr size_t kMaxIndividualSyncCount = 256;

/// Linux truncates a longer POSIX_FADV_WILLNEED to the read-ahead size of the device, whose default this is.
constexpr uint64_t kLoadedBlockBytes = uint64_t{128} << 10;

/// FAT rounds a modification time to 2 s, in either direction.
constexpr time_t kBackdatedSeconds = 4;

/// Freeing the blocks of a file takes no lock of its directory, and can wait for the device to discard
/// them.
constexpr size_t kMaxRemovalThreadCount = 8;
constexpr size_t kMinRemovalsPerThread = 16;

/// On other file systems, such as FUSE, syncfs() can return 0 without a request to the server or the
/// device, and a rename can fail for reasons that no attribute shows.
constexpr std::array<uint32_t, 6> kKnownFileSystemTypes{EXT4_SUPER_MAGIC,  XFS_SUPER_MAGIC,
                                                        BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                                        TMPFS_MAGIC,       OVERLAYFS_SUPER_MAGIC};

/// FAT, exFAT, the two NTFS drivers of the kernel, and FUSE, whose drivers for block devices serve these
/// formats.
constexpr std::array<uint32_t, 5> kWindowsFileSystemTypes{MSDOS_SUPER_MAGIC, 0x2011BAB0, 0x5346544E,
                                                          0x7366746E, FUSE_SUPER_MAGIC};

bool is_known_file_system(int descriptor) {
  struct statfs volume = {};
  return ::fstatfs(descriptor, &volume) == 0 &&
         std::ranges::count(kKnownFileSystemTypes, static_cast<uint32_t>(volume.f_type)) > 0;
}

bool has_file_system_type(int descriptor, uint32_t type) {
  // A FUSE driver can scan its allocation table for each fstatfs().
  thread_local std::optional<dev_t> last_device;
  thread_local uint32_t last_type = 0;
  struct stat status = {};
  if (::fstat(descriptor, &status) != 0) return false;
  if (last_device != status.st_dev) {
    struct statfs volume = {};
    last_type = ::fstatfs(descriptor, &volume) == 0 ? static_cast<uint32_t>(volume.f_type) : 0;
    last_device = status.st_dev;
  }
  return last_type == type;
}

/// Repeats `read` once after an error of the device, which its callers take for damaged data. One such error
/// can come from a bus reset or a file server.
template <class Read>
std::invoke_result_t<Read> repeat_failed_read(const Read& read) {
  auto result = read();
  if (!result && result.error().file_cause == FileErrorCause::kDamagedData) return read();
  return result;
}

Result<> check_system_call(int result, std::string_view operation, const Path& path) {
  if (result < 0) return make_file_error(operation, path);
  return {};
}

Result<> check_sync_call(int result, std::string_view operation, const Path& path, SyncSupport sync_support) {
  const bool is_unsupported = result < 0 && (errno == EINVAL || errno == ENOSYS || errno == ENOTSUP);
  if (!is_unsupported) return check_system_call(result, operation, path);
  if (sync_support == SyncSupport::kOptional) return {};
  auto error = make_file_error(operation, path);
  error.value().message += "; its file system cannot make changes durable";
  return error;
}

/// Follows syncfs(), which reports a write error to only one of the descriptors that are opened after it.
/// Each file also keeps its own error. Unlike fsync(), this does not flush the device again.
int check_file_writeback(int descriptor) {
  // The pages of an overlayfs file belong to the underlying one, which only fsync() reaches.
  if (struct statfs volume = {};
      ::fstatfs(descriptor, &volume) != 0 || volume.f_type == OVERLAYFS_SUPER_MAGIC)
    return ::fsync(descriptor);
  return ::sync_file_range(descriptor, 0, 0,
                           SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
}

/// The parent path of a bare file name is empty, and means the working directory.
Path get_directory_path(const Path& path) { return path.empty() ? Path(".") : path; }

/// Wraps around for a time after the year 2262, which a user can set.
int64_t to_nanoseconds(const timespec& time) {
  return static_cast<int64_t>((static_cast<uint64_t>(time.tv_sec) * 1'000'000'000) + time.tv_nsec);
}

FileStatus to_file_status(const struct stat& status) {
  const uid_t user_id = ::geteuid();
  return {.size_bytes = static_cast<uint64_t>(status.st_size),
          .change_time_ns = to_nanoseconds(status.st_ctim),
          .is_regular_file = S_ISREG(status.st_mode),
          .is_directory = S_ISDIR(status.st_mode),
          .is_symbolic_link = S_ISLNK(status.st_mode),
          .is_executable = (status.st_mode & S_IXUSR) != 0,
          .file_id = {status.st_dev, status.st_ino},
          .link_count = static_cast<uint32_t>(status.st_nlink),
          .modification_time_ns = to_nanoseconds(status.st_mtim),
          .is_owned = user_id == 0 || user_id == status.st_uid};
}

/// Converts the fields that to_file_status() reads.
struct stat to_stat(const struct statx& source) {
  struct stat status = {};
  status.st_dev = makedev(source.stx_dev_major, source.stx_dev_minor);
  status.st_ino = source.stx_ino;
  status.st_mode = source.stx_mode;
  status.st_nlink = source.stx_nlink;
  status.st_uid = source.stx_uid;
  status.st_size = static_cast<off_t>(source.stx_size);
  status.st_mtim = {source.stx_mtime.tv_sec, source.stx_mtime.tv_nsec};
  status.st_ctim = {source.stx_ctime.tv_sec, source.stx_ctime.tv_nsec};
  return status;
}

template <class SystemCall>
Result<std::optional<FileStatus>> read_status(const SystemCall& system_call, const Path& path) {
  struct stat status = {};
  if (system_call(path.c_str(), &status) == 0) return to_file_status(status);
  if (errno == ENOENT) return std::nullopt;
  return make_file_error("stat", path);
}

Result<std::vector<std::string>> read_directory_names(const Path& path) {
  std::vector<std::string> names;
  // std::filesystem::directory_iterator calls std::terminate() if an allocation fails.
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(get_directory_path(path).c_str()),
                                                      ::closedir);
  if (!directory) return make_file_error("list directory", path);
  for (errno = 0; const dirent* entry = ::readdir(directory.get()); errno = 0) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) return make_file_error("list directory", path);
  std::ranges::sort(names);
  return names;
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, Path path, SyncSupport sync_support)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), sync_support_(sync_support) {}

  Result<size_t> read_at(uint64_t offset, MutableByteSpan destination) override {
    return repeat_failed_read([&] { return read_once(offset, destination); });
  }

  Result<> write_at(uint64_t offset, ByteSpan source) override {
    while (!source.empty()) {
      const ssize_t size_bytes = call_without_file_size_signal([&] {
        return TEMP_FAILURE_RETRY(
            ::pwrite(descriptor_.get(), source.data(), source.size(), static_cast<off_t>(offset)));
      });
      if (size_bytes < 0) return make_file_error("write", path_);
      source = source.subspan(static_cast<size_t>(size_bytes));
      offset += static_cast<uint64_t>(size_bytes);
    }
    return {};
  }

  Result<> set_size(uint64_t size_bytes) override {
    const auto resize_file = [&] {
      return TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes)));
    };
    return check_system_call(call_without_file_size_signal(resize_file), "resize", path_);
  }

  Result<FileStatus> get_status() override {
    struct stat status = {};
    if (::fstat(descriptor_.get(), &status) != 0) return make_file_error("stat", path_);
    return to_file_status(status);
  }

  Result<> sync_data() override {
    return check_sync_call(TEMP_FAILURE_RETRY(::fdatasync(descriptor_.get())), "sync", path_, sync_support_);
  }

  Result<> erase_range(uint64_t offset, size_t size_bytes) override {
    const int result = ::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                   static_cast<off_t>(offset), static_cast<off_t>(size_bytes));
    return result == 0 ? Result<>() : File::erase_range(offset, size_bytes);
  }

  void start_writeback(uint64_t offset, uint64_t size_bytes) override {
    ::sync_file_range(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size_bytes),
                      SYNC_FILE_RANGE_WRITE);
  }

  /// Only ext4 was measured. Btrfs would no longer compress the file.
  void announce_size(uint64_t size_bytes) override {
    if (has_file_system_type(descriptor_.get(), EXT4_SUPER_MAGIC))
      ::fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size_bytes));
  }

  uint64_t get_allocated_bytes() override {
    struct stat status = {};
    return ::fstat(descriptor_.get(), &status) == 0 ? static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE : 0;
  }

  void load_range(uint64_t offset, uint64_t size_bytes) override {
    // The next open() of a FUSE file drops its pages.
    if (has_file_system_type(descriptor_.get(), FUSE_SUPER_MAGIC)) return;
    for (const uint64_t end = offset + size_bytes; offset < end; offset += kLoadedBlockBytes) {
      posix_fadvise(descriptor_.get(), static_cast<off_t>(offset),
                    static_cast<off_t>(std::min(kLoadedBlockBytes, end - offset)), POSIX_FADV_WILLNEED);
    }
  }

  std::optional<uint64_t> find_device_offset() override {
    alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
    auto* map = reinterpret_cast<fiemap*>(buffer.data());
    map->fm_length = FIEMAP_MAX_OFFSET;
    map->fm_extent_count = 1;
    if (::ioctl(descriptor_.get(), FS_IOC_FIEMAP, map) != 0) return std::nullopt;
    return map->fm_extents[0].fe_physical;  // 0 for a file without allocated blocks.
  }

  void backdate_modification_time() override {
    timespec time{};
    ::clock_gettime(CLOCK_REALTIME, &time);
    time.tv_sec -= kBackdatedSeconds;
    const std::array times{time, time};  // libfuse 2 ignores a call that omits the access time.
    ::futimens(descriptor_.get(), times.data());
  }

  void evict_cached_pages() override { posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  void bypass_page_cache() override {
    is_direct_ = ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT) == 0;
    if (!is_direct_) posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Result<> reserve_space(uint64_t size_bytes) override {
    return reserve_file_space(descriptor_.get(), path_, size_bytes);
  }

  Result<> copy_attributes(const Path& source, AttributeCopyMode mode) override {
    return copy_file_attributes(source, descriptor_.get(), path_, mode);
  }

  Result<> set_executable(bool is_executable) override {
    struct stat status = {};
    if (::fstat(descriptor_.get(), &status) != 0) return make_file_error("stat", path_);
    mode_t mode = status.st_mode & DEFFILEMODE;
    if (is_executable) mode |= (mode & (S_IRUSR | S_IRGRP | S_IROTH)) >> 2;
    // FAT refuses modes with EPERM.
    if (::fchmod(descriptor_.get(), mode) == 0 || errno == EPERM || errno == ENOTSUP) return {};
    return make_file_error("set the mode of", path_);
  }

  Result<bool> try_lock() override {
    const int error_number = lock_.try_lock();
    if (error_number == 0 || error_number == EWOULDBLOCK) return error_number == 0;
    return make_file_error("lock", path_, error_number);
  }

 private:
  Result<size_t> read_once(uint64_t offset, MutableByteSpan destination) {
    size_t total_bytes = 0;
    while (total_bytes < destination.size()) {
      const bool is_direct = is_direct_;
      const auto read_range = is_direct ? pread_direct : ::pread;
      const ssize_t size_bytes = TEMP_FAILURE_RETRY(read_range(descriptor_.get(), &destination[total_bytes],
                                                               destination.size() - total_bytes,
                                                               static_cast<off_t>(offset + total_bytes)));
      // A file system can accept O_DIRECT, and then require a larger alignment than pread_direct() has.
      if (size_bytes < 0 && errno == EINVAL && is_direct && ::fcntl(descriptor_.get(), F_SETFL, 0) == 0) {
        is_direct_ = false;
        posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
        continue;
      }
      if (size_bytes < 0) return make_file_error("read", path_);
      if (size_bytes == 0) break;
      total_bytes += static_cast<size_t>(size_bytes);
    }
    return total_bytes;
  }

  FileDescriptor descriptor_;
  FileLock lock_{descriptor_.get()};
  Path path_;
  SyncSupport sync_support_;
  std::atomic<bool> is_direct_ = false;
};

/// Returns the result of `system_call` for the two paths.
template <class SystemCall>
int invoke_move_call(const PathPinner& pinner, const Path& source, const Path& destination,
                     const SystemCall& system_call) {
  return pinner.pin_path(source).invoke_call([&](const char* source_path) {
    return pinner.pin_path(destination).invoke_call(std::bind_front(system_call, source_path));
  });
}

int rename_exclusively(const char* source, const char* destination) {
  return ::renameat2(AT_FDCWD, source, AT_FDCWD, destination, RENAME_NOREPLACE);
}

Result<std::shared_ptr<File>> open_posix_file(const PathPinner& pinner, const Path& path, OpenMode mode,
                                              SyncSupport sync_support, int extra_flags, mode_t permissions) {
  const int flags = O_CLOEXEC | extra_flags | (is_read_only(mode) ? O_RDONLY : O_RDWR) |
                    (mode == OpenMode::kReadWriteOrCreate ? O_CREAT : 0);
  // O_NONBLOCK keeps open() from waiting for the other end of a FIFO. On a regular file it fails with
  // EWOULDBLOCK if another process has a lease, as file servers do. A blocking call waits for its release.
  FileDescriptor descriptor(pinner.pin_path(path).invoke_call([&](const char* pinned_path) {
    const int result = TEMP_FAILURE_RETRY(::open(pinned_path, flags | O_NONBLOCK, permissions));
    if (result >= 0 || errno != EWOULDBLOCK) return result;
    return static_cast<int>(TEMP_FAILURE_RETRY(::open(pinned_path, flags, permissions)));
  }));
  if (!descriptor.is_valid()) return make_file_error("open", path);
  // FUSE caches each spelling of a name separately, and keeps its pages after a write through another one.
  if (mode == OpenMode::kRead && has_file_system_type(descriptor.get(), FUSE_SUPER_MAGIC))
    posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  auto file = std::make_shared<PosixFile>(std::move(descriptor), path, sync_support);
  if (mode == OpenMode::kReadUncached) file->bypass_page_cache();
  return file;
}

}  // namespace

std::shared_ptr<FileSystem> PosixFileSystem::confine_changes(
    const Path& root, const std::set<std::string, std::less<>>& followed_links) {
  auto file_system = std::make_shared<PosixFileSystem>(sync_support_);
  file_system->pinner_ = PathPinner(root, followed_links);
  return file_system;
}

Result<std::shared_ptr<File>> PosixFileSystem::open_file(const Path& path, OpenMode mode) {
  return repeat_failed_read(
      [&] { return open_posix_file(pinner_, path, mode, sync_support_, 0, DEFFILEMODE); });
}

Result<std::shared_ptr<File>> PosixFileSystem::open_replacement_file(const Path& path, OpenMode mode,
                                                                     const Path& destination) {
  struct stat status = {};
  const mode_t permissions = ::stat(destination.c_str(), &status) == 0
                                 ? (status.st_mode & S_IXUSR) | S_IRUSR | S_IWUSR
                                 : DEFFILEMODE;
  return repeat_failed_read(
      [&] { return open_posix_file(pinner_, path, mode, sync_support_, O_NOFOLLOW, permissions); });
}

Result<std::string> PosixFileSystem::read_text_file(const Path& path) {
  return rankcast::read_text_file(path);
}

Result<std::optional<FileStatus>> PosixFileSystem::get_status(const Path& path) {
  return repeat_failed_read([&] { return read_status(::stat, get_directory_path(path)); });
}

Result<std::optional<FileStatus>> PosixFileSystem::get_link_status(const Path& path) {
  return repeat_failed_read([&] { return read_status(::lstat, path); });
}

Result<std::optional<FileStatus>> PosixFileSystem::get_uncached_link_status(const Path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
              &status) == 0)
    return to_file_status(to_stat(status));
  if (errno == ENOENT || errno == ESTALE) return std::nullopt;
  // FUSE fails a cached entry whose type has changed, and drops it.
  return get_link_status(path);
}

std::optional<int64_t> PosixFileSystem::get_birth_time_ns(const Path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return std::nullopt;
  return to_nanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

Result<std::string> PosixFileSystem::read_link(const Path& path) {
  return repeat_failed_read([&]() -> Result<std::string> {
    std::error_code error;
    std::string target = std::filesystem::read_symlink(path, error);
    if (error) return make_file_error("read the link", path, error.value());
    return target;
  });
}

Result<> PosixFileSystem::create_link(const Path& path, const std::string& target) {
  return check_system_call(pinner_.pin_path(path).invoke_call(std::bind_front(::symlink, target.c_str())),
                           "create the link", path);
}

bool PosixFileSystem::create_hard_link(const Path& source, const Path& destination) {
  return invoke_move_call(pinner_, source, destination, ::link) == 0;
}

bool PosixFileSystem::is_mount_point(const Path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &status) != 0) return false;
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return true;
  // A subvolume has its own device number, and need not be mounted.
  struct stat parent = {};
  return S_ISDIR(status.stx_mode) && ::stat((path / "..").c_str(), &parent) == 0 &&
         parent.st_dev != makedev(status.stx_dev_major, status.stx_dev_minor);
}

bool PosixFileSystem::is_directory_writable(const Path& directory) {
  return ::faccessat(AT_FDCWD, get_directory_path(directory).c_str(), W_OK, AT_EACCESS) == 0;
}

DirectoryTraits PosixFileSystem::get_directory_traits(const Path& directory) {
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return {read_inherited_attributes(descriptor.get()), is_known_file_system(descriptor.get())};
}

VolumeTraits PosixFileSystem::get_volume_traits(const Path& directory) {
  struct stat status = {};
  struct statfs volume = {};
  // Without a block device, as on NFS and ZFS, the block size is the preferred size of a transfer.
  if (::stat(directory.c_str(), &status) != 0 || major(status.st_dev) == 0 ||
      ::statfs(directory.c_str(), &volume) != 0)
    return {};
  const uint64_t block_bytes = std::max<uint64_t>(volume.f_frsize, VolumeTraits().allocation_unit_bytes);
  // With `bigalloc`, ext4 allocates clusters of blocks, and only the space of a small entry shows their size.
  const uint64_t allocated_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
  const bool has_clusters = static_cast<uint32_t>(volume.f_type) == EXT4_SUPER_MAGIC &&
                            allocated_bytes > 2 * std::max<uint64_t>(status.st_size, block_bytes);
  return {has_clusters ? allocated_bytes : block_bytes,
          std::ranges::count(kWindowsFileSystemTypes, static_cast<uint32_t>(volume.f_type)) > 0};
}

void PosixFileSystem::restrict_directory_access(const Path& directory, const Path& reference) {
  restrict_directory_permissions(directory, reference);
}

std::optional<int64_t> PosixFileSystem::get_clock_time_ns() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME, &time);
  return to_nanoseconds(time);
}

std::string PosixFileSystem::get_process_token() { return read_process_token(::getpid()); }

bool PosixFileSystem::is_process_running(std::string_view token) { return is_process_token_valid(token); }

std::optional<uint64_t> PosixFileSystem::get_free_space(const Path& directory) {
  struct statfs volume = {};
  return ::statfs(directory.c_str(), &volume) == 0 ? get_usable_bytes(volume) : std::nullopt;
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const Path& path) {
  return repeat_failed_read([&] { return read_directory_names(path); });
}

Result<> PosixFileSystem::create_directories(const Path& path) {
  // Unlike stat(), mkdir() ignores the kernel's stale entry for another spelling of a removed path.
  const PinnedPath pinned = pinner_.pin_path(path);
  if (pinned.error_number == ENOENT && get_link_status(path.parent_path()) == std::nullopt)
    return create_directories(path.parent_path()).and_then([&] { return create_directories(path); });
  if (pinned.error_number != 0) return make_file_error("create directory", path, pinned.error_number);
  if (::mkdir(pinned.path.c_str(), ACCESSPERMS) == 0) return {};
  std::error_code error;
  std::filesystem::create_directories(get_directory_path(pinned.path), error);
  if (error) return make_file_error("create directory", path, error.value());
  return {};
}

Result<> PosixFileSystem::rename_file(const Path& source, const Path& destination) {
  const std::string operation = fmt::format("rename {} to", source.native());
  return check_system_call(invoke_move_call(pinner_, source, destination, ::rename), operation, destination);
}

Result<bool> PosixFileSystem::rename_without_replacing(const Path& source, const Path& destination) {
  if (invoke_move_call(pinner_, source, destination, rename_exclusively) == 0) return true;
  // NFS and many FUSE file systems refuse the flag, and EEXIST can come from a stale cache. Any other error
  // recurs.
  return FileSystem::rename_without_replacing(source, destination);
}

Result<bool> PosixFileSystem::move_private_entry(const Path& source, const Path& destination) {
  if (invoke_move_call(pinner_, source, destination, rename_exclusively) == 0) return true;
  // link() never replaces an entry. It fails on FAT and exFAT, which have no hard links.
  if (invoke_move_call(pinner_, source, destination, ::link) == 0)
    return remove_file(source).map([] { return true; });
  ExclusiveCopyResult copy = ExclusiveCopyResult::kUnavailable;
  invoke_move_call(pinner_, source, destination, [&](const char* source_path, const char* destination_path) {
    copy = copy_exclusively(source_path, destination_path);
    return 0;
  });
  if (copy == ExclusiveCopyResult::kOccupied) return false;
  if (copy == ExclusiveCopyResult::kUnavailable)
    return FileSystem::rename_without_replacing(source, destination);
  RANKCAST_RETURN_IF_ERROR(sync_directory(destination.parent_path()));
  return remove_file(source).map([] { return true; });
}

Result<> PosixFileSystem::remove_empty_directory(const Path& path) {
  constexpr std::array kIgnoredErrors{ENOENT, ENOTDIR, ENOTEMPTY, EEXIST, EBUSY};
  if (pinner_.pin_path(path).invoke_call(::rmdir) == 0 || std::ranges::count(kIgnoredErrors, errno) > 0)
    return {};
  return make_file_error("remove", path);
}

Result<> PosixFileSystem::remove_file(const Path& path) {
  if (pinner_.pin_path(path).invoke_call(::remove) != 0 && errno != ENOENT)
    return make_file_error("remove", path);
  return {};
}

Result<> PosixFileSystem::run_concurrently(std::span<const Operation> operations) {
  if (operations.size() < 2) return FileSystem::run_concurrently(operations);
  std::future<Result<>> other_operations =
      std::async([&] { return run_concurrently(operations.subspan(1)); });
  const Result<> first_result = operations.front()();
  const Result<> other_result = other_operations.get();
  return first_result ? other_result : first_result;
}

std::vector<Result<>> PosixFileSystem::remove_files(std::span<const Path> paths) {
  std::vector<Result<>> results(paths.size());
  std::atomic<size_t> next_index = 0;
  const auto remove_remaining_files = [&] {
    for (size_t index = next_index++; index < paths.size(); index = next_index++)
      results[index] = remove_file(paths[index]);
  };
  std::vector<std::future<void>> workers;
  // The default launch policy defers the call if the process cannot create a thread.
  while (workers.size() + 1 < std::min(kMaxRemovalThreadCount, paths.size() / kMinRemovalsPerThread))
    workers.push_back(std::async(remove_remaining_files));
  remove_remaining_files();
  for (std::future<void>& worker : workers) worker.get();
  // Each thread has needed descriptors for the parent directories.
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!results[index] && results[index].error().file_cause == FileErrorCause::kTransient)
      results[index] = remove_file(paths[index]);
  }
  return results;
}

Result<> PosixFileSystem::sync_directory(const Path& path) {
  const Path directory = get_directory_path(path);
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() && errno == EACCES && sync_support_ == SyncSupport::kOptional) return {};
  if (!descriptor.is_valid()) return make_file_error("open directory", directory);
  return check_sync_call(TEMP_FAILURE_RETRY(::fsync(descriptor.get())), "sync directory", directory,
                         sync_support_);
}

Result<> PosixFileSystem::sync_paths(size_t path_count, const PathGetter& get_path) {
  std::map<dev_t, bool> is_volume_synced;
  for (size_t index = 0; index < path_count; ++index) {
    const Path path = get_directory_path(get_path(index));
    struct stat status = {};
    if (::stat(path.c_str(), &status) != 0) return make_file_error("stat", path);
    bool& is_synced = is_volume_synced[status.st_dev];
    if (is_synced && S_ISDIR(status.st_mode)) continue;
    const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!descriptor.is_valid()) {
      if (!S_ISDIR(status.st_mode)) return make_file_error("open", path);
      RANKCAST_RETURN_IF_ERROR(sync_directory(path));
      continue;
    }
    if (!is_synced && path_count > kMaxIndividualSyncCount && is_known_file_system(descriptor.get())) {
      is_synced = true;
      RANKCAST_RETURN_IF_ERROR(check_sync_call(::syncfs(descriptor.get()), "sync", path, sync_support_));
    }
    RANKCAST_RETURN_IF_ERROR(check_sync_call((is_synced ? check_file_writeback : ::fsync)(descriptor.get()),
                                             "sync", path, sync_support_));
  }
  return {};
}

Result<std::string> read_text_file(const Path& path, size_t max_size_bytes) {
  const FileDescriptor descriptor(TEMP_FAILURE_RETRY(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  if (!descriptor.is_valid()) return make_file_error("open", path);
  std::string text;
  std::array<char, 4096> buffer{};
  while (text.size() <= max_size_bytes) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(::read(descriptor.get(), buffer.data(), buffer.size()));
    if (size_bytes < 0) return make_file_error("read", path);
    if (size_bytes == 0) return text;
    text.append(buffer.data(), static_cast<size_t>(size_bytes));
  }
  return make_error(ErrorCode::kIo, "{} exceeds the limit of {} bytes", path.native(), max_size_bytes);
}

Result<> create_text_file(const Path& path, std::string_view text, std::filesystem::perms permissions) {
  FileDescriptor descriptor(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, static_cast<mode_t>(permissions)));
  if (!descriptor.is_valid()) return make_file_error("create", path);
  PosixFile file(std::move(descriptor), path, SyncSupport::kOptional);
  Result<> result =
      file.write_at(0, as_byte_span(text)).and_then([&] { return file.sync_data(); }).and_then([&] {
        return PosixFileSystem(SyncSupport::kOptional).sync_directory(path.parent_path());
      });
  if (!result) ::unlink(path.c_str());
  return result;
}

}  // namespace rankcast
