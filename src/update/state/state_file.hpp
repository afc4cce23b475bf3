// The container of the files in a state directory: a version, the fields, and a SHA-256 of both.
#pragma once

#include "base/file_system.hpp"
#include "tree/block_writer.hpp"

namespace rankcast {

using BlockSource = std::function<void(const BlockHandler&)>;

/// Replaces the file, neither atomically nor durably, and adds no container. Every function blocks.
Result<std::shared_ptr<File>> write_block_file(FileSystem& file_system, const std::filesystem::path& path,
                                               const BlockSource& write_blocks);

/// Like write_block_file(), with the container. A reader takes an incomplete file for a damaged one.
Result<std::shared_ptr<File>> write_unsynced_state_file(FileSystem& file_system,
                                                        const std::filesystem::path& path,
                                                        const BlockSource& write_fields);

/// Replaces the file atomically and durably.
Result<> write_state_file(FileSystem& file_system, const std::filesystem::path& path,
                          const BlockSource& write_fields);

/// Like write_state_file(). If it can, it also writes `copy_path`, for a reader that finds `path` damaged.
Result<> write_copied_state_file(FileSystem& file_system, const std::filesystem::path& path,
                                 const std::filesystem::path& copy_path, const BlockSource& write_fields);

/// Returns the fields. They are empty if the file is missing, damaged, or has an unreadable block.
Result<Bytes> read_state_file(FileSystem& file_system, const std::filesystem::path& path);

/// Returns whether the file is intact, and has the fields of `write_fields`.
bool has_state_fields(FileSystem& file_system, const std::filesystem::path& path,
                      const BlockSource& write_fields);

template <class Strings>
void write_string_list(BlockWriter& blocks, const Strings& strings) {
  blocks.get_writer().write_varint(strings.size());
  for (const std::string& text : strings) blocks.get_writer().write_string(text);
}

template <class Strings>
Strings read_string_list(ByteReader& reader) {
  Strings strings;
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count)
    strings.insert(strings.end(), reader.read_string());
  return strings;
}

}  // namespace rankcast
