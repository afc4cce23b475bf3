// A file system in memory that loses unsynced changes at a power loss, and can fail any operation.
#pragma once

#include <functional>

#include "base/file_system.hpp"

namespace rankcast::testbed {

enum class DiskOperation : uint8_t {
  kRead,
  kWrite,
  kSetSize,
  kSyncData,
  kCreate,
  kRename,  ///< The path is the destination.
  kRemove,
  kSyncDirectory,
};

enum class DiskFault : uint8_t {
  kNone,
  kIoError,
  /// Like kIoError, but a sync also marks the file's dirty blocks as clean, as Linux does. They stay readable
  /// in the page cache, and no later sync writes them.
  kWritebackError,

  /// Like kWritebackError, but the sync succeeds, as it does if another process has received the error.
  kUnreportedWritebackError,
  kNoSpace,
  kSkip,  ///< The operation reports success and has no effect.
};

enum class DiskLayer : uint8_t { kPageCache, kDevice };

/// Runs before each operation. It may call the file system, for example cut_power().
using DiskFaultInjector = std::function<DiskFault(DiskOperation, const std::filesystem::path&)>;

/// A snapshot of the device also preserves inode numbers.
enum class CopyKind : uint8_t { kFiles, kSnapshot };

struct SimulatedDisk;

/// Only the root directory exists at first, and relative paths start there. Files are sparse.
/// Symbolic links are never followed. One thread at a time may use it.
class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem();

  Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, OpenMode mode) override;
  Result<std::optional<FileStatus>> get_status(const std::filesystem::path& path) override;
  Result<std::optional<FileStatus>> get_link_status(const std::filesystem::path& path) override;
  Result<std::string> read_link(const std::filesystem::path& path) override;
  Result<> create_link(const std::filesystem::path& path, const std::string& target) override;
  std::optional<uint64_t> get_free_space(const std::filesystem::path& directory) override;
  Result<std::vector<std::string>> list_directory(const std::filesystem::path& path) override;
  Result<> create_directories(const std::filesystem::path& path) override;
  Result<> rename_file(const std::filesystem::path& source,
                       const std::filesystem::path& destination) override;
  Result<> remove_file(const std::filesystem::path& path) override;
  Result<> sync_directory(const std::filesystem::path& path) override;

  /// Every other call reverses the order of `operations`.
  Result<> run_concurrently(std::span<const Operation> operations) override;

  /// Without `seed`, discards every unsynced change. With it, each unsynced 4 KiB block, file size and
  /// directory operation survives with probability 1/2. Open files fail afterwards, and lose their locks.
  void cut_power(std::optional<uint64_t> seed = std::nullopt);

  /// Makes writes fail with "No space left on device" once files occupy `capacity_bytes`.
  void set_capacity(std::optional<uint64_t> capacity_bytes);
  void set_fault_injector(DiskFaultInjector injector);

  /// Replaces all files with durable copies of the current files of `source`. The copies share memory.
  void copy_from(const SimulatedFileSystem& source, CopyKind kind = CopyKind::kFiles);

  /// Creates or replaces a durable file, and its parent directories.
  Result<> write_file(const std::filesystem::path& path, ByteSpan contents);
  Result<Bytes> read_file(const std::filesystem::path& path, OpenMode mode = OpenMode::kRead);

  /// Flips a bit of the synced byte at `offset` in one layer only.
  void flip_bit(const std::filesystem::path& path, uint64_t offset, DiskLayer layer);

  /// Counts the allocated blocks, those of removed files that are still open included.
  [[nodiscard]] uint64_t get_used_bytes() const;

 private:
  std::shared_ptr<SimulatedDisk> disk_;
  bool is_order_reversed_ = false;
};

}  // namespace rankcast::testbed
