// Where an update stages its files, and how it makes them visible. Every method blocks.
#pragma once

#include "client/staging_area.hpp"
#include "update/local_tree.hpp"

namespace rankcast {

class Installation {
 public:
  virtual ~Installation() = default;

  /// Takes ownership of the output. Returns the root for the LocalTree.
  virtual Result<std::filesystem::path> open_root() = 0;

  /// Checks that the update can succeed, which includes its disk space. Returns the ranges of the changed
  /// files that an earlier fetch may have staged.
  virtual Result<std::vector<LocalRange>> prepare_update(const LocalTree& local) = 0;

  /// Creates the file if it is missing. It is thread-safe.
  virtual Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& entry) = 0;

  /// Durably replaces what differs in `local`. Each changed file must be staged.
  virtual Result<> commit_update(const LocalTree& local) = 0;

  virtual void remove_staged_data() = 0;
  virtual void remove_empty_staging() = 0;
};

/// For a version that is a single file.
std::unique_ptr<Installation> make_file_installation(std::shared_ptr<StagingArea> staging,
                                                     std::filesystem::path output_path);

std::unique_ptr<Installation> make_directory_installation(FileSystem& file_system,
                                                          std::filesystem::path output_path);

}  // namespace rankcast
