#include "update/reader/installed_version.hpp"

#include "update/state/version_records.hpp"

namespace rankcast {
namespace {

/// Bounds the time that a cancellation waits for a task.
constexpr size_t kIdentityBlockBytes = size_t{4} << 20;

struct IdentitySearch {
  IdentityHandler handler;
  std::optional<VersionIdentity> identity;
  std::shared_ptr<File> file;  ///< Set while a single file is hashed.
  Sha256 hash;
  uint64_t offset = 0;
  Bytes block;
};

std::optional<VersionIdentity> find_recorded_identity(FileSystem& file_system,
                                                      const std::filesystem::path& output_path,
                                                      const std::optional<ComponentStatement>& statement) {
  if (!statement) return std::nullopt;
  const auto records = read_version_records(file_system, output_path);
  if (!records) return std::nullopt;
  for (const VersionRecord& record : *records) {
    const Provenance& version = record.provenance;
    if (version.index_digest && version.statement && version.statement->has_same_component(*statement))
      return VersionIdentity{*version.index_digest, shorten_digest(*version.index_digest)};
  }
  return std::nullopt;
}

/// An update replaces a file that is damaged or that it may not read, whichever version that has.
template <class Value>
Result<> check_file_access(const Result<Value>& result) {
  if (result || result.error().file_cause == FileErrorCause::kDamagedData ||
      result.error().file_cause == FileErrorCause::kAccessDenied)
    return {};
  return tl::unexpected(result.error());
}

void continue_identity_search(DiskTasks& tasks, const std::shared_ptr<IdentitySearch>& search) {
  if (!search->file) {
    search->handler(search->identity);
    return;
  }
  const auto hash_block = [search] {
    search->block.resize(kIdentityBlockBytes);
    const Result<size_t> result = search->file->read_at(search->offset, search->block);
    const size_t size_bytes = result.value_or(0);
    search->hash.add_bytes(ByteSpan(search->block).first(size_bytes));
    search->offset += size_bytes;
    if (size_bytes < kIdentityBlockBytes) {
      search->identity = identify_file_version(search->hash.finish_digest());
      search->file = nullptr;
    }
    return check_file_access(result);
  };
  tasks.run_task(DiskQueue::kHash, hash_block,
                 [&tasks, search](TimePoint /*now*/) { continue_identity_search(tasks, search); });
}

}  // namespace

void identify_installed_version(DiskTasks& tasks, const RemoteTree& target, FileSystem& file_system,
                                const std::filesystem::path& output_path, IdentityHandler handler) {
  const auto search = std::make_shared<IdentitySearch>();
  search->handler = std::move(handler);
  const auto inspect_output = [&target, &file_system, output_path, search] {
    const auto result = file_system.get_status(output_path);
    const FileStatus status = result.value_or(std::nullopt).value_or(FileStatus());
    if (status.is_regular_file) {
      const auto file = file_system.open_file(output_path, OpenMode::kRead);
      search->file = file.value_or(nullptr);
      return check_file_access(file);
    }
    if (!status.is_directory) return check_file_access(result);
    // A copied output has no cached index, and a restored one has that of a later version.
    search->identity = find_recorded_identity(file_system, output_path, target.get_footer().statement);
    if (search->identity) return Result<>();
    const Bytes index = read_cached_index(file_system, output_path,
                                          std::bind_front(&RemoteTree::rate_installed_index, &target));
    if (!index.empty()) search->identity = identify_directory_version(index);
    return Result<>();
  };
  tasks.run_task(DiskQueue::kScanAndCommit, inspect_output,
                 [&tasks, search](TimePoint /*now*/) { continue_identity_search(tasks, search); });
}

}  // namespace rankcast
