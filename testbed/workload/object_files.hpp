// An object as the file or the directory that a publisher reads and a client writes.
#pragma once

#include "base/file_system.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// A file with the object's bytes from `offset`.
struct ObjectFile {
  std::string path;  ///< Relative to the root of the tree.
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

/// Returns the files of an object with `format = "tree"`. Their paths and their offsets ascend.
std::vector<ObjectFile> list_tree_files(const ContentObject& object);

/// Creates the object's file or directory at `path`. `handle_progress` is called once per generation.
Result<> write_object(
    FileSystem& file_system, const std::filesystem::path& path, const ContentObject& object,
    const std::function<void()>& handle_progress = [] {});

/// Writes the content that origins store for the directory at `path`, and returns its size.
Result<uint64_t> pack_directory(FileSystem& file_system, const std::filesystem::path& path, File& output,
                                size_t thread_count);

/// kMissing includes a directory that is marked as incomplete, or has only the state of a fetch.
enum class OutputComparison : uint8_t { kMissing, kIdentical, kPartial, kCorrupt };

/// Compares the output of a fetch with the object.
Result<OutputComparison> compare_output(FileSystem& file_system, const std::filesystem::path& path,
                                        const ContentObject& object);

}  // namespace rankcast::testbed
