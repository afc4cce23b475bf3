#include "testbed/disk/simulated_disk.hpp"

#include <algorithm>
#include <atomic>

namespace rankcast::testbed {
namespace {

bool sample_survival(Random* random) { return random == nullptr || random->sample_below(2) == 0; }

void apply_changes(const SimulatedDisk::Entries& changes, SimulatedDisk::Entries& entries) {
  for (const auto& [path, inode] : changes) {
    if (inode) {
      entries[path] = inode;
    } else {
      entries.erase(path);
    }
  }
}

}  // namespace

tl::unexpected<Error> make_disk_error(const std::filesystem::path& path, std::errc code) {
  auto error = make_error(ErrorCode::kIo, "{}: {}", path.string(), std::make_error_code(code).message());
  if (code == std::errc::no_space_on_device) error.value().file_cause = FileErrorCause::kNoSpace;
  return error;
}

void SimulatedInode::read_bytes(uint64_t offset, MutableByteSpan destination, DiskLayer layer) const {
  while (!destination.empty()) {
    const size_t block_offset = offset % kDiskBlockBytes;
    const size_t count = std::min(destination.size(), kDiskBlockBytes - block_offset);
    const uint64_t block_index = offset / kDiskBlockBytes;
    const Version& version =
        layer == DiskLayer::kPageCache || dirty_blocks.contains(block_index) ? current : durable;
    if (const auto block = version.blocks.find(block_index); block != version.blocks.end()) {
      std::copy_n(block->second->data() + block_offset, count, destination.data());
    } else {
      std::fill_n(destination.data(), count, 0);
    }
    offset += count;
    destination = destination.subspan(count);
  }
}

SimulatedInode::Block& SimulatedInode::get_mutable_block(uint64_t block_index) {
  dirty_blocks.insert(block_index);
  std::shared_ptr<Block>& block = current.blocks[block_index];
  if (block.use_count() != 1) block = block ? std::make_shared<Block>(*block) : std::make_shared<Block>();
  return *block;
}

uint64_t SimulatedInode::allocate_number() {
  static std::atomic<uint64_t> inode_count = 0;
  return ++inode_count;
}

void SimulatedInode::set_size(uint64_t size_bytes) {
  auto block = current.blocks.lower_bound((size_bytes + kDiskBlockBytes - 1) / kDiskBlockBytes);
  for (; block != current.blocks.end(); block = current.blocks.erase(block))
    dirty_blocks.insert(block->first);
  if (current.blocks.contains(size_bytes / kDiskBlockBytes)) {
    const MutableByteSpan last_block = get_mutable_block(size_bytes / kDiskBlockBytes);
    std::ranges::fill(last_block.subspan(size_bytes % kDiskBlockBytes), 0);
  }
  current.size_bytes = size_bytes;
}

void SimulatedInode::persist_changes(Random* random) {
  for (const uint64_t block_index : dirty_blocks) {
    if (!sample_survival(random)) continue;
    if (const auto block = current.blocks.find(block_index); block != current.blocks.end()) {
      durable.blocks[block_index] = block->second;
    } else {
      durable.blocks.erase(block_index);
    }
  }
  if (sample_survival(random)) {
    durable.size_bytes = current.size_bytes;
    durable.is_executable = current.is_executable;
  }
  dirty_blocks.clear();
}

void SimulatedInode::discard_changes() {
  current = durable;
  set_size(durable.size_bytes);
  persist_changes(nullptr);
  is_locked = false;
  open_count = 0;
}

void SimulatedInode::fail_writeback() {
  std::erase_if(dirty_blocks, [this](uint64_t block_index) { return current.blocks.contains(block_index); });
}

void SimulatedInode::evict_clean_blocks() {
  std::erase_if(current.blocks, [this](const auto& block) { return !dirty_blocks.contains(block.first); });
  for (const auto& [block_index, block] : durable.blocks) {
    if (!dirty_blocks.contains(block_index)) current.blocks[block_index] = block;
  }
}

Result<bool> SimulatedDisk::inject_fault(DiskOperation operation, const std::filesystem::path& path,
                                         SimulatedInode* inode) const {
  const uint64_t initial_boot_count = boot_count;
  const DiskFault fault = fault_injector ? fault_injector(operation, path) : DiskFault::kNone;
  if (fault == DiskFault::kNoSpace) return make_disk_error(path, std::errc::no_space_on_device);
  if (fault == DiskFault::kWritebackError && operation == DiskOperation::kSyncData) inode->fail_writeback();
  if (fault == DiskFault::kUnreportedWritebackError && boot_count == initial_boot_count) {
    if (operation == DiskOperation::kSyncData) inode->fail_writeback();
    return true;
  }
  if (fault == DiskFault::kIoError || fault == DiskFault::kWritebackError ||
      boot_count != initial_boot_count) {
    return make_disk_error(path, std::errc::io_error);
  }
  return fault == DiskFault::kNone;
}

std::shared_ptr<SimulatedInode> SimulatedDisk::find_inode(const std::filesystem::path& path) const {
  const auto entry = entries.find(path);
  return entry == entries.end() ? nullptr : entry->second;
}

Result<> SimulatedDisk::check_directory(const std::filesystem::path& path) const {
  const auto inode = find_inode(path);
  if (!inode) return make_disk_error(path, std::errc::no_such_file_or_directory);
  if (!inode->is_directory) return make_disk_error(path, std::errc::not_a_directory);
  return {};
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t block_count = 0;
  for (const auto& [path, inode] : entries) block_count += inode->current.blocks.size();
  for (const auto& inode : unlinked_open_inodes) {
    if (inode->open_count > 0) block_count += inode->current.blocks.size();
  }
  return block_count * kDiskBlockBytes;
}

Result<> SimulatedDisk::change_entries(DiskOperation operation, const std::filesystem::path& path,
                                       Entries changes) {
  RANKCAST_RETURN_IF_ERROR(check_directory(path.parent_path()));
  return inject_fault(operation, path).map([&](bool takes_effect) {
    if (!takes_effect) return;
    if (const auto replaced = find_inode(path)) unlinked_open_inodes.push_back(replaced);
    std::erase_if(unlinked_open_inodes, [](const auto& inode) { return inode->open_count == 0; });
    apply_changes(changes, entries);
    pending_operations.push_back(std::move(changes));
  });
}

// An operation cannot become durable before an earlier one on the same entry, although that can be in another
// directory: the source's or the destination's of a rename.
void SimulatedDisk::sync_directory(const std::filesystem::path& path) {
  Entries synced_changes;
  const auto is_synced = [&](const auto& entry) {
    // The removal of a directory follows those of its entries.
    const auto parent = synced_changes.find(entry.first.parent_path());
    return entry.first.parent_path() == path || synced_changes.contains(entry.first) ||
           (parent != synced_changes.end() && !(parent->second && parent->second->is_directory));
  };
  for (size_t index = pending_operations.size(); index-- > 0;) {
    if (std::ranges::none_of(pending_operations[index], is_synced)) continue;
    synced_changes.merge(pending_operations[index]);
    pending_operations.erase(pending_operations.begin() + index);
  }
  apply_changes(synced_changes, durable_entries);
}

void SimulatedDisk::cut_power(Random* random) {
  ++boot_count;
  for (const Entries& changes : pending_operations) {
    if (random != nullptr && sample_survival(random)) apply_changes(changes, durable_entries);
  }
  pending_operations.clear();
  unlinked_open_inodes.clear();
  entries.clear();
  // A directory sorts before its entries, so one pass drops the entries of lost directories.
  for (const auto& [path, inode] : durable_entries) {
    if (path.has_relative_path() && !check_directory(path.parent_path())) continue;
    if (random != nullptr) inode->persist_changes(random);
    inode->discard_changes();
    entries[path] = inode;
  }
  durable_entries = entries;
}

}  // namespace rankcast::testbed
