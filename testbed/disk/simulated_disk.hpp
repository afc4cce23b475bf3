// The state behind SimulatedFileSystem: each file and directory entry has a current and a durable version.
#pragma once

#include <array>
#include <map>
#include <set>

#include "base/random.hpp"
#include "testbed/disk/simulated_file_system.hpp"

namespace rankcast::testbed {

inline constexpr size_t kDiskBlockBytes = 4096;

struct SimulatedInode {
  using Block = std::array<uint8_t, kDiskBlockBytes>;

  /// Blocks are shared between versions and copied on write. Bytes past the size are zero.
  struct Version {
    std::map<uint64_t, std::shared_ptr<Block>> blocks;
    uint64_t size_bytes = 0;
    bool is_executable = false;
  };

  /// A read of the device sees the dirty blocks, which it writes back without making them durable.
  void read_bytes(uint64_t offset, MutableByteSpan destination, DiskLayer layer) const;
  Block& get_mutable_block(uint64_t block_index);
  void set_size(uint64_t size_bytes);

  /// Makes all changes durable, or a random half of them if `random` is not null.
  void persist_changes(Random* random);
  void discard_changes();

  /// Marks the written blocks as clean without making them durable.
  void fail_writeback();

  /// Replaces the blocks that are not dirty with those of the device.
  void evict_clean_blocks();

  /// Returns a number that no other inode has had. Only the equality of such numbers is deterministic.
  static uint64_t allocate_number();

  uint64_t number = allocate_number();
  bool is_directory = false;
  std::optional<std::string> link_target;
  bool is_locked = false;
  size_t open_count = 0;
  int64_t modification_time_ns = 0;  ///< The value of SimulatedDisk::write_count at the last write.
  Version current;                   ///< The page cache, which evicts nothing before a power loss.
  Version durable;
  std::set<uint64_t> dirty_blocks;
};

struct SimulatedDisk {
  /// In a pending operation, a null inode removes the entry.
  using Entries = std::map<std::filesystem::path, std::shared_ptr<SimulatedInode>>;

  /// Returns whether the operation takes effect. DiskOperation::kSyncData requires `inode`.
  [[nodiscard]] Result<bool> inject_fault(DiskOperation operation, const std::filesystem::path& path,
                                          SimulatedInode* inode = nullptr) const;
  [[nodiscard]] std::shared_ptr<SimulatedInode> find_inode(const std::filesystem::path& path) const;
  [[nodiscard]] Result<> check_directory(const std::filesystem::path& path) const;
  [[nodiscard]] uint64_t get_used_bytes() const;

  /// Applies `changes` to the current entries. They become durable together or not at all.
  Result<> change_entries(DiskOperation operation, const std::filesystem::path& path, Entries changes);
  void sync_directory(const std::filesystem::path& path);
  void cut_power(Random* random);

  Entries entries;
  Entries durable_entries;
  std::vector<Entries> pending_operations;
  std::vector<std::shared_ptr<SimulatedInode>> unlinked_open_inodes;
  uint64_t boot_count = 0;
  int64_t write_count = 0;
  std::optional<uint64_t> capacity_bytes;
  DiskFaultInjector fault_injector;
};

tl::unexpected<Error> make_disk_error(const std::filesystem::path& path, std::errc code);

}  // namespace rankcast::testbed
