// Adds up the disk space that new entries need on each volume. Every function that has a FileSystem blocks.
#pragma once

#include <map>

#include "base/file_system.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

struct VolumeSpace {
  std::filesystem::path directory;  ///< It exists on the volume. It is empty if the volume is unknown.
  uint64_t device = 0;
  uint64_t required_bytes = 0;
};

/// A file that the commit of a component writes into or out of the OverriddenFileStore.
struct CopiedFile {
  std::string directory;  ///< On its volume, and relative to the root.
  uint64_t size_bytes = 0;
  std::optional<std::string> moved_from;  ///< It needs no space if this directory is on the same volume.
};

uint64_t sum_required_bytes(std::span<const VolumeSpace> volumes);

/// Fails unless each volume has its required bytes.
Result<> check_volume_space(FileSystem& file_system, std::span<const VolumeSpace> volumes);

/// A missing directory counts for the volume of its innermost existing ancestor.
class SpaceCounter {
 public:
  explicit SpaceCounter(FileSystem& file_system) : file_system_(&file_system) {}

  void add_entry(const std::filesystem::path& directory, const TreeEntry& entry);
  void add_copied_files(const std::filesystem::path& root, std::span<const CopiedFile> files);

  /// Adds the log and the records that an update of the directory with `index` writes. It follows
  /// add_entry().
  void add_commit_state(const std::filesystem::path& directory, const TreeIndex& index);

  /// Credits a file that exists already, or that can be removed.
  void subtract_file(const std::filesystem::path& directory, uint64_t size_bytes);

  [[nodiscard]] std::vector<VolumeSpace> get_volumes() const;

 private:
  struct Volume {
    VolumeSpace space;
    uint64_t unit_bytes = 1;
    [[nodiscard]] uint64_t round_size(uint64_t size_bytes) const {
      return (size_bytes + unit_bytes - 1) / unit_bytes * unit_bytes;
    }
  };

  Volume& get_volume(const std::filesystem::path& directory);

  FileSystem* file_system_;
  uint64_t download_record_bytes_ = 0;  ///< See record_partial_download().
  std::map<uint64_t, Volume> volumes_;
  std::map<std::filesystem::path, Volume*> directory_volumes_;
};

}  // namespace rankcast
