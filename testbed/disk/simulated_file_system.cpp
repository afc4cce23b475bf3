#include "testbed/disk/simulated_file_system.hpp"

#include "testbed/disk/simulated_disk.hpp"

namespace rankcast::testbed {
namespace {

using Path = std::filesystem::path;

Path normalize_path(const Path& path) {
  const Path normal = ("/" / path).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

/// Only a power loss that keeps one of two renames gives an inode a second name.
uint32_t count_links(const SimulatedDisk& disk, const SimulatedInode& inode) {
  if (disk.boot_count == 0) return 1;
  return std::ranges::count_if(disk.entries, [&](const auto& entry) { return entry.second.get() == &inode; });
}

FileStatus get_inode_status(const SimulatedDisk& disk, const SimulatedInode& inode) {
  return {.size_bytes = inode.current.size_bytes,
          .is_regular_file = !inode.is_directory && !inode.link_target,
          .is_directory = inode.is_directory,
          .is_symbolic_link = inode.link_target.has_value(),
          .is_executable = inode.current.is_executable,
          .file_id = {0, inode.number},
          .link_count = count_links(disk, inode),
          .modification_time_ns = inode.modification_time_ns};
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(std::shared_ptr<SimulatedDisk> disk, Path path, OpenMode mode)
      : disk_(std::move(disk)),
        path_(std::move(path)),
        inode_(disk_->find_inode(path_)),
        mode_(mode),
        boot_count_(disk_->boot_count) {
    ++inode_->open_count;
  }

  ~SimulatedFile() override {
    if (boot_count_ != disk_->boot_count) return;
    --inode_->open_count;
    if (holds_lock_) inode_->is_locked = false;
  }

  Result<size_t> read_at(uint64_t offset, MutableByteSpan destination) override {
    RANKCAST_RETURN_IF_ERROR(start_operation(DiskOperation::kRead));
    const uint64_t size_bytes = inode_->current.size_bytes;
    const size_t count = std::min<uint64_t>(destination.size(), size_bytes - std::min(offset, size_bytes));
    inode_->read_bytes(offset, destination.first(count),
                       mode_ == OpenMode::kReadUncached ? DiskLayer::kDevice : DiskLayer::kPageCache);
    return count;
  }

  Result<> write_at(uint64_t offset, ByteSpan source) override {
    return start_operation(DiskOperation::kWrite).and_then([&](bool takes_effect) {
      return takes_effect ? write_blocks(offset, source) : Result<>{};
    });
  }

  Result<> set_size(uint64_t size_bytes) override {
    return start_operation(DiskOperation::kSetSize).map([&](bool takes_effect) {
      if (takes_effect) inode_->set_size(size_bytes);
    });
  }

  Result<FileStatus> get_status() override { return get_inode_status(*disk_, *inode_); }

  Result<> set_executable(bool is_executable) override {
    if (boot_count_ != disk_->boot_count) return make_disk_error(path_, std::errc::io_error);
    inode_->current.is_executable = is_executable;
    return {};
  }

  Result<> sync_data() override {
    return start_operation(DiskOperation::kSyncData).map([&](bool takes_effect) {
      if (takes_effect) inode_->persist_changes(nullptr);
    });
  }

  void start_writeback(uint64_t /*offset*/, uint64_t /*size_bytes*/) override {}
  void evict_cached_pages() override { inode_->evict_clean_blocks(); }

  Result<bool> try_lock() override {
    if (!inode_->is_locked) holds_lock_ = inode_->is_locked = true;
    return holds_lock_;
  }

 private:
  Result<bool> start_operation(DiskOperation operation) {
    if (boot_count_ != disk_->boot_count) return make_disk_error(path_, std::errc::io_error);
    if (operation == DiskOperation::kWrite || operation == DiskOperation::kSetSize) {
      if (is_read_only(mode_)) return make_disk_error(path_, std::errc::bad_file_descriptor);
      inode_->modification_time_ns = ++disk_->write_count;
    }
    return disk_->inject_fault(operation, path_, inode_.get());
  }

  Result<> write_blocks(uint64_t offset, ByteSpan source) {
    while (!source.empty()) {
      const uint64_t block_index = offset / kDiskBlockBytes;
      if (disk_->capacity_bytes && !inode_->current.blocks.contains(block_index) &&
          disk_->get_used_bytes() + kDiskBlockBytes > disk_->capacity_bytes) {
        return make_disk_error(path_, std::errc::no_space_on_device);
      }
      const size_t block_offset = offset % kDiskBlockBytes;
      const size_t count = std::min(source.size(), kDiskBlockBytes - block_offset);
      std::copy_n(source.data(), count, inode_->get_mutable_block(block_index).data() + block_offset);
      offset += count;
      source = source.subspan(count);
      inode_->current.size_bytes = std::max(inode_->current.size_bytes, offset);
    }
    return {};
  }

  std::shared_ptr<SimulatedDisk> disk_;
  Path path_;
  std::shared_ptr<SimulatedInode> inode_;
  OpenMode mode_;
  uint64_t boot_count_;
  bool holds_lock_ = false;
};

std::shared_ptr<SimulatedInode> make_directory_inode() {
  auto inode = std::make_shared<SimulatedInode>();
  inode->is_directory = true;
  return inode;
}

}  // namespace

SimulatedFileSystem::SimulatedFileSystem() : disk_(std::make_shared<SimulatedDisk>()) {
  disk_->entries["/"] = make_directory_inode();
  disk_->durable_entries = disk_->entries;
}

Result<std::shared_ptr<File>> SimulatedFileSystem::open_file(const Path& path, OpenMode mode) {
  const Path normal = normalize_path(path);
  if (mode == OpenMode::kReadWriteOrCreate && !disk_->find_inode(normal)) {
    RANKCAST_RETURN_IF_ERROR(disk_->change_entries(DiskOperation::kCreate, normal,
                                                   {{normal, std::make_shared<SimulatedInode>()}}));
  }
  const auto inode = disk_->find_inode(normal);
  if (!inode) return make_disk_error(path, std::errc::no_such_file_or_directory);
  if (inode->is_directory) return make_disk_error(path, std::errc::is_a_directory);
  if (inode->link_target) return make_disk_error(path, std::errc::too_many_symbolic_link_levels);
  return std::make_shared<SimulatedFile>(disk_, normal, mode);
}

Result<std::optional<FileStatus>> SimulatedFileSystem::get_status(const Path& path) {
  const auto inode = disk_->find_inode(normalize_path(path));
  if (!inode) return std::nullopt;
  return get_inode_status(*disk_, *inode);
}

Result<std::optional<FileStatus>> SimulatedFileSystem::get_link_status(const Path& path) {
  return get_status(path);
}

Result<std::string> SimulatedFileSystem::read_link(const Path& path) {
  const auto inode = disk_->find_inode(normalize_path(path));
  if (!inode || !inode->link_target) return make_disk_error(path, std::errc::invalid_argument);
  return *inode->link_target;
}

Result<> SimulatedFileSystem::create_link(const Path& path, const std::string& target) {
  const Path normal = normalize_path(path);
  if (disk_->find_inode(normal)) return make_disk_error(path, std::errc::file_exists);
  const auto inode = std::make_shared<SimulatedInode>();
  inode->link_target = target;
  return disk_->change_entries(DiskOperation::kCreate, normal, {{normal, inode}});
}

std::optional<uint64_t> SimulatedFileSystem::get_free_space(const Path& /*directory*/) {
  if (!disk_->capacity_bytes) return std::nullopt;
  return *disk_->capacity_bytes - std::min(*disk_->capacity_bytes, get_used_bytes());
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const Path& path) {
  const Path directory = normalize_path(path);
  RANKCAST_RETURN_IF_ERROR(disk_->check_directory(directory));
  std::vector<std::string> names;
  // Paths compare by components, so the descendants of a directory follow it directly.
  for (auto entry = disk_->entries.upper_bound(directory);
       entry != disk_->entries.end() && entry->first.native().starts_with(directory.native()); ++entry) {
    if (entry->first.parent_path() == directory) names.push_back(entry->first.filename());
  }
  return names;
}

Result<> SimulatedFileSystem::create_directories(const Path& path) {
  Path directory;
  for (const Path& component : normalize_path(path)) {
    directory /= component;
    if (disk_->find_inode(directory)) continue;
    RANKCAST_RETURN_IF_ERROR(
        disk_->change_entries(DiskOperation::kCreate, directory, {{directory, make_directory_inode()}}));
  }
  return disk_->check_directory(directory);
}

Result<> SimulatedFileSystem::rename_file(const Path& source, const Path& destination) {
  const auto inode = disk_->find_inode(normalize_path(source));
  if (!inode) return make_disk_error(source, std::errc::no_such_file_or_directory);
  const auto replaced = disk_->find_inode(normalize_path(destination));
  if (replaced == inode) return {};
  if (replaced && inode->is_directory) return make_disk_error(destination, std::errc::file_exists);
  if (replaced && replaced->is_directory) return make_disk_error(destination, std::errc::is_a_directory);
  // Entries are keyed by their whole paths, so those under a directory move with it.
  SimulatedDisk::Entries changes;
  for (auto entry = disk_->entries.find(normalize_path(source)); entry != disk_->entries.end(); ++entry) {
    const Path relative_path = entry->first.lexically_relative(normalize_path(source));
    if (*relative_path.begin() == "..") break;
    changes[entry->first] = nullptr;
    changes[normalize_path(destination / relative_path)] = entry->second;
  }
  return disk_->change_entries(DiskOperation::kRename, normalize_path(destination), std::move(changes));
}

Result<> SimulatedFileSystem::remove_file(const Path& path) {
  const Path normal = normalize_path(path);
  if (!disk_->find_inode(normal)) return {};
  if (const auto names = list_directory(normal); names && !names->empty()) {
    return make_disk_error(path, std::errc::directory_not_empty);
  }
  return disk_->change_entries(DiskOperation::kRemove, normal, {{normal, nullptr}});
}

Result<> SimulatedFileSystem::sync_directory(const Path& path) {
  const Path directory = normalize_path(path);
  RANKCAST_RETURN_IF_ERROR(disk_->check_directory(directory));
  return disk_->inject_fault(DiskOperation::kSyncDirectory, directory).map([&](bool takes_effect) {
    if (takes_effect) disk_->sync_directory(directory);
  });
}

Result<> SimulatedFileSystem::run_concurrently(std::span<const Operation> operations) {
  is_order_reversed_ = !is_order_reversed_;
  const std::vector reversed_operations(operations.rbegin(), operations.rend());
  return FileSystem::run_concurrently(is_order_reversed_ ? reversed_operations : operations);
}

void SimulatedFileSystem::cut_power(std::optional<uint64_t> seed) {
  Random random(seed.value_or(0));
  disk_->cut_power(seed ? &random : nullptr);
}

void SimulatedFileSystem::set_capacity(std::optional<uint64_t> capacity_bytes) {
  disk_->capacity_bytes = capacity_bytes;
}

void SimulatedFileSystem::set_fault_injector(DiskFaultInjector injector) {
  disk_->fault_injector = std::move(injector);
}

void SimulatedFileSystem::copy_from(const SimulatedFileSystem& source, CopyKind kind) {
  SimulatedDisk::Entries copies;
  for (const auto& [path, inode] : source.disk_->entries) {
    const auto& copy = copies[path] = std::make_shared<SimulatedInode>(*inode);
    if (kind == CopyKind::kFiles) copy->number = SimulatedInode::allocate_number();
    copy->durable = copy->current;
  }
  disk_->durable_entries = std::move(copies);
  disk_->write_count = std::max(disk_->write_count, source.disk_->write_count);
  disk_->cut_power(nullptr);
}

Result<> SimulatedFileSystem::write_file(const Path& path, ByteSpan contents) {
  Path ancestor = normalize_path(path);
  RANKCAST_RETURN_IF_ERROR(create_directories(ancestor.parent_path()));
  const auto file = open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->write_at(0, contents));
  RANKCAST_RETURN_IF_ERROR((*file)->set_size(contents.size()));
  RANKCAST_RETURN_IF_ERROR((*file)->sync_data());
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    RANKCAST_RETURN_IF_ERROR(sync_directory(ancestor));
  }
  return {};
}

Result<Bytes> SimulatedFileSystem::read_file(const Path& path, OpenMode mode) {
  const auto file = open_file(path, mode);
  RANKCAST_RETURN_IF_ERROR(file);
  Bytes contents((*file)->get_status()->size_bytes);
  RANKCAST_RETURN_IF_ERROR((*file)->read_at(0, contents));
  return contents;
}

void SimulatedFileSystem::flip_bit(const Path& path, uint64_t offset, DiskLayer layer) {
  SimulatedInode& inode = *disk_->entries.at(normalize_path(path));
  auto& block =
      (layer == DiskLayer::kDevice ? inode.durable : inode.current).blocks.at(offset / kDiskBlockBytes);
  block = std::make_shared<SimulatedInode::Block>(*block);
  (*block)[offset % kDiskBlockBytes] ^= 1;
}

uint64_t SimulatedFileSystem::get_used_bytes() const { return disk_->get_used_bytes(); }

}  // namespace rankcast::testbed
