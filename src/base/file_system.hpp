// Blocking file operations, implemented by the operating system and by the simulator's disk.
// A running Node calls them only inside Executor tasks. They are thread-safe. Errors name the path.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace rankcast {

struct FileStatus {
  uint64_t size_bytes = 0;
  int64_t change_time_ns = 0;  ///< Unlike the modification time, a writer cannot restore it.
  bool is_regular_file = false;
  bool is_directory = false;
  bool is_symbolic_link = false;
  bool is_executable = false;  ///< By the owner.
  std::pair<uint64_t, uint64_t>
      file_id;  ///< Device and inode. Unique among the files that exist or are open.
  uint32_t link_count = 1;
  int64_t modification_time_ns = 0;  ///< Unlike the change time, it survives a rename.
  bool is_owned = true;              ///< This process may change the mode.
  bool operator==(const FileStatus&) const = default;
};

struct DirectoryTraits {
  /// Opaque. It is equal for two directories whose new entries get the same mount, group, ACL, security
  /// label, encryption policy and project ID.
  std::string inherited_attributes;

  /// Whether a rename between two writable directories with equal attributes is known to work. A FUSE or
  /// network file system can refuse it.
  bool has_predictable_renames = true;
  bool operator==(const DirectoryTraits&) const = default;
};

struct VolumeTraits {
  uint64_t allocation_unit_bytes = 4096;  ///< A file or directory occupies a multiple of it.
  bool may_lack_modes = false;            ///< Its format, such as FAT or NTFS, has no executable bit.
};

enum class AttributeCopyMode : uint8_t {
  kExact,
  kWritable,  ///< The file keeps its owner, who can read and write it, and gets no set-ID bits.
};

class File {
 public:
  virtual ~File() = default;

  /// Returns the number of bytes read, which is less than requested only at the end of the file.
  virtual Result<size_t> read_at(uint64_t offset, MutableByteSpan destination) = 0;
  virtual Result<> write_at(uint64_t offset, ByteSpan source) = 0;
  virtual Result<> set_size(uint64_t size_bytes) = 0;
  virtual Result<FileStatus> get_status() = 0;

  /// Makes the part of the range that is inside the file read as zeros. The default implementation writes
  /// them.
  virtual Result<> erase_range(uint64_t offset, size_t size_bytes);

  /// Makes the contents and size durable, but not the directory entry.
  virtual Result<> sync_data() = 0;

  /// Starts writing a range to disk so that a later sync_data() is short. It guarantees nothing.
  virtual void start_writeback(uint64_t offset, uint64_t size_bytes) = 0;

  /// Hints that the file is about to get `size_bytes`, so that find_device_offset() works before its
  /// writeback.
  virtual void announce_size(uint64_t /*size_bytes*/) {}

  /// Returns the disk space of the file, which exceeds its size after announce_size(), or 0 if it is unknown.
  virtual uint64_t get_allocated_bytes() { return 0; }

  /// Reads a range into the page cache, or starts that, so that the order of the calls is that of the disk's
  /// requests. It guarantees nothing.
  virtual void load_range(uint64_t /*offset*/, uint64_t /*size_bytes*/) {}

  /// Returns where the file starts on its device, or nullopt if the file system does not tell.
  virtual std::optional<uint64_t> find_device_offset() { return std::nullopt; }

  /// Moves the modification time back by more than the resolution of any file system, so that the next write
  /// changes it even in the same clock tick. It has no effect if the time cannot be set.
  virtual void backdate_modification_time() {}

  /// Drops the pages that are not dirty from the page cache, so that the next read returns what the device
  /// holds. After a failed writeback, the cache has other bytes.
  virtual void evict_cached_pages() {}

  /// Hints that this handle's reads and writes should skip the page cache. Their offsets, sizes and buffer
  /// addresses must then be multiples of 4,096.
  virtual void bypass_page_cache() {}

  /// Fails if a size limit, the free space or a quota keeps the file from growing to `size_bytes`. Allocates
  /// the space where the file system can, without changing the size. set_size() releases what is past the
  /// end.
  virtual Result<> reserve_space(uint64_t /*size_bytes*/) { return {}; }

  /// Copies the owner, mode, ACL and extended attributes of `source`, if it exists. Where one of them cannot
  /// be copied, other users get no more access than they have to `source`.
  virtual Result<> copy_attributes(const std::filesystem::path& /*source*/, AttributeCopyMode /*mode*/) {
    return {};
  }

  /// Grants execution to whoever can read the file, or denies it to all. It has no effect on a file system
  /// without modes or on another user's file, so the caller must check get_status().
  virtual Result<> set_executable(bool is_executable) = 0;

  /// Takes an exclusive advisory lock until the file is closed. Returns false if it is held elsewhere.
  virtual Result<bool> try_lock() = 0;
};

enum class OpenMode : uint8_t {
  kRead,
  /// Reads, of any offset and size, first write back the dirty pages of their range and then return what the
  /// device holds. The page cache can differ from that after bit rot or a failed sync_data().
  kReadUncached,
  kReadWrite,
  kReadWriteOrCreate,
};

constexpr bool is_read_only(OpenMode mode) {
  return mode == OpenMode::kRead || mode == OpenMode::kReadUncached;
}

inline constexpr size_t kMaxTextFileBytes = size_t{1} << 20;

class FileSystem {
 public:
  using PathGetter = std::function<std::filesystem::path(size_t index)>;
  using Operation = std::function<Result<>()>;

  virtual ~FileSystem() = default;

  /// Returns a file system that opens, creates, renames and removes entries in the subdirectories of `root`
  /// without following a link to their directories, except `followed_links`, which are relative to `root`.
  /// This one must outlive it. The default implementation returns this one.
  virtual std::shared_ptr<FileSystem> confine_changes(
      const std::filesystem::path& /*root*/, const std::set<std::string, std::less<>>& /*followed_links*/) {
    return {std::shared_ptr<FileSystem>(), this};
  }

  virtual Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, OpenMode mode) = 0;

  /// Like open_file(), for a file that is to be renamed to `destination`. It does not follow a symbolic link
  /// at `path`. If `destination` exists, only its owner can open a newly created file.
  virtual Result<std::shared_ptr<File>> open_replacement_file(const std::filesystem::path& path,
                                                              OpenMode mode,
                                                              const std::filesystem::path& /*destination*/) {
    return open_file(path, mode);
  }

  /// Reads a key or a configuration. Fails above kMaxTextFileBytes.
  virtual Result<std::string> read_text_file(const std::filesystem::path& path);

  /// Returns nullopt if `path` does not exist.
  virtual Result<std::optional<FileStatus>> get_status(const std::filesystem::path& path) = 0;

  /// Like get_status(), but does not follow a symbolic link at `path`.
  virtual Result<std::optional<FileStatus>> get_link_status(const std::filesystem::path& path) = 0;

  /// Like get_link_status(), but ignores the kernel's cache of a FUSE or network file system. If that ignores
  /// case, the cache keeps the other spellings of a removed entry.
  virtual Result<std::optional<FileStatus>> get_uncached_link_status(const std::filesystem::path& path) {
    return get_link_status(path);
  }
  /// Returns when the inode was created, if the file system records that. No program can set it.
  virtual std::optional<int64_t> get_birth_time_ns(const std::filesystem::path& /*path*/) {
    return std::nullopt;
  }

  virtual Result<std::string> read_link(const std::filesystem::path& path) = 0;
  virtual Result<> create_link(const std::filesystem::path& path, const std::string& target) = 0;

  /// Returns false after any failure, as on a file system without hard links, so the caller must be able to
  /// copy.
  virtual bool create_hard_link(const std::filesystem::path& /*source*/,
                                const std::filesystem::path& /*destination*/) {
    return false;
  }

  /// Returns whether `path` is the root of a mount or a subvolume. No rename crosses such a boundary.
  virtual bool is_mount_point(const std::filesystem::path& /*path*/) { return false; }

  /// Returns whether this process can create and remove entries in the existing `directory`.
  virtual bool is_directory_writable(const std::filesystem::path& /*directory*/) { return true; }

  virtual DirectoryTraits get_directory_traits(const std::filesystem::path& /*directory*/) { return {}; }

  virtual VolumeTraits get_volume_traits(const std::filesystem::path& /*directory*/) { return {}; }

  /// Removes the permissions of `directory` that other users lack for the file or directory `reference`. It
  /// has no effect if either is missing, or if this process cannot change the mode.
  virtual void restrict_directory_access(const std::filesystem::path& /*directory*/,
                                         const std::filesystem::path& /*reference*/) {}

  /// Returns the modification time of a write at this moment, or nullopt if each write gets a distinct one.
  virtual std::optional<int64_t> get_clock_time_ns() { return std::nullopt; }

  /// Identifies this process on its host, and is valid in a file name. It is empty if that is unsupported.
  virtual std::string get_process_token() { return {}; }

  /// Returns false if the process with `token` has ended, or is not visible to this one.
  virtual bool is_process_running(std::string_view /*token*/) { return false; }

  /// Returns the bytes that this process can still allocate in `directory`, or nullopt if that is unknown.
  virtual std::optional<uint64_t> get_free_space(const std::filesystem::path& directory) = 0;

  /// Returns the entry names in sorted order.
  virtual Result<std::vector<std::string>> list_directory(const std::filesystem::path& path) = 0;
  virtual Result<> create_directories(const std::filesystem::path& path) = 0;

  /// Replaces `destination` atomically.
  virtual Result<> rename_file(const std::filesystem::path& source,
                               const std::filesystem::path& destination) = 0;

  /// Returns false if `destination` exists. The default implementation checks that before the rename, and so
  /// is not atomic.
  virtual Result<bool> rename_without_replacing(const std::filesystem::path& source,
                                                const std::filesystem::path& destination);

  /// Like rename_without_replacing(), for a `source` that no other program replaces. Where only a hard link
  /// makes the check atomic, an interruption can leave both names.
  virtual Result<bool> move_private_entry(const std::filesystem::path& source,
                                          const std::filesystem::path& destination) {
    return rename_without_replacing(source, destination);
  }

  /// Removes `path` if it is an empty directory and not a mount point, and otherwise has no effect.
  virtual Result<> remove_empty_directory(const std::filesystem::path& path);

  /// Removes a file or an empty directory. A missing `path` is not an error.
  virtual Result<> remove_file(const std::filesystem::path& path) = 0;

  /// Runs all of `operations`, in any order or concurrently, and returns the error of the first that failed.
  virtual Result<> run_concurrently(std::span<const Operation> operations);

  /// Returns the result of remove_file() for each of `paths`. The removals can run concurrently.
  virtual std::vector<Result<>> remove_files(std::span<const std::filesystem::path> paths);

  /// Makes the creations, renames and removals in the directory durable.
  virtual Result<> sync_directory(const std::filesystem::path& path) = 0;

  /// Syncs regular files, with their modes, and directories. The default implementation syncs each in turn.
  virtual Result<> sync_paths(size_t path_count, const PathGetter& get_path);

  /// Like sync_paths(), for files that other programs can have open.
  virtual Result<> sync_shared_paths(size_t path_count, const PathGetter& get_path) {
    return sync_paths(path_count, get_path);
  }
};

}  // namespace rankcast
