// Identifies a file, link or directory by its content, because some file systems reassign inode numbers.
#pragma once

#include "base/file_times.hpp"
#include "tree/file_table.hpp"

namespace rankcast {

constexpr EntryType get_content_type(EntryType type) { return is_file_type(type) ? EntryType::kFile : type; }

inline constexpr uint64_t kAllocationUnitBytes = 4096;

constexpr uint64_t round_to_allocation_units(uint64_t size_bytes) {
  return (size_bytes + kAllocationUnitBytes - 1) / kAllocationUnitBytes * kAllocationUnitBytes;
}

inline uint64_t get_allocated_bytes(const TreeEntry& entry) {
  return round_to_allocation_units(is_file_type(entry.type) ? entry.range.size_bytes : 1);
}

struct EntryContent {
  EntryType type = EntryType::kFile;  ///< kFile also stands for an executable.
  uint64_t size_bytes = 0;
  ShortHash hash{};  ///< Of the piece hashes of a file, or of the target of a link.
  auto operator<=>(const EntryContent&) const = default;
};

EntryContent get_listed_content(const FileTable& table, const TreeEntry& entry);

/// Reads the entry at `path`, which has `status`. It blocks.
Result<EntryContent> read_entry_content(FileSystem& file_system, const std::filesystem::path& path,
                                        const FileStatus& status);

/// Returns whether the entry at `path`, which has `status`, has the `expected` content. It reads a file only
/// if its times differ from `verified_times`, and then updates those. It blocks.
Result<bool> check_entry_content(FileSystem& file_system, const std::filesystem::path& path,
                                 const FileStatus& status, const EntryContent& expected,
                                 std::optional<FileTimes>& verified_times, TimeComparison comparison);

}  // namespace rankcast
