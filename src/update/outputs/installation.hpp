// Where an update stages its files, and how it makes them visible. Every method blocks.
#pragma once

#include "client/staging_area.hpp"
#include "update/plan/adoption.hpp"
#include "update/scan/local_tree.hpp"
#include "update/state/provenance.hpp"
#include "update/state/staged_source.hpp"

namespace rankcast {

using EntryList = std::vector<const TreeEntry*>;

class Installation {
 public:
  virtual ~Installation() = default;

  /// Precedes open_root() for a directory. The arguments are the results of EarlierRecordSearch.
  virtual void set_provenance(const Provenance& /*provenance*/,
                              const std::vector<Provenance>& /*identified_versions*/) {}

  /// Takes ownership of the output, for the version `name` with `index`. Returns the root for the LocalTree.
  virtual Result<LocalRoot> open_root(const std::string& name, const TreeIndex& index) = 0;

  /// Follows open_root(). See read_file_stamps().
  virtual FileStamps read_stamps() { return {}; }

  /// Returns whether the scanned output can have an earlier version of the component that no record lists.
  [[nodiscard]] virtual bool may_have_unrecorded_version(const LocalTree& /*local*/) const { return false; }

  /// Durably records such versions, so that the update replaces them.
  virtual Result<> adopt_versions(std::span<const AdoptedVersion> /*versions*/) { return {}; }

  /// Checks that the update can succeed, which includes its disk space. Each entry of `local` that then lacks
  /// `has_same_content` must be staged. Returns the ranges of those that an earlier fetch may have staged.
  virtual Result<std::vector<LocalRange>> prepare_update(LocalTree& local) = 0;

  /// Creates the file if it is missing. It is thread-safe.
  virtual Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& entry) = 0;

  /// See DeltaSpool. The installation removes a file that an interrupted update has left there.
  [[nodiscard]] virtual std::filesystem::path get_spool_path() const = 0;

  /// Makes the bytes that `entries` have so far durable, while others are written. Returns whether it has
  /// also done the work of seal_staged_files() for `complete_entries`, a subset whose last write has
  /// happened.
  virtual Result<bool> sync_partial_files(const EntryList& entries, const EntryList& complete_entries) = 0;

  /// Follows the last write, for all staged files that are not sealed yet. Afterwards they are durable, and a
  /// read shows any write that has not reached the disk. The caller then reads them back, and the commit
  /// detects any later write.
  virtual Result<> seal_staged_files(const EntryList& entries) = 0;

  /// Durably replaces what differs in `local`.
  virtual Result<> commit_update(const LocalTree& local) = 0;

  /// Instead of commit_update(): makes the update ready for commit_staged_output().
  virtual Result<> defer_update(const TreeIndex& index, const SourceRecorder& record_source) = 0;

  /// See StagingLocations::displace_entry().
  [[nodiscard]] virtual std::vector<std::string> get_displaced_paths() const { return {}; }

  virtual void remove_staged_data() = 0;
  virtual void remove_empty_staging() = 0;
};

/// For a version that is a single file.
std::unique_ptr<Installation> make_file_installation(FileSystem& file_system,
                                                     std::shared_ptr<StagingArea> staging,
                                                     std::filesystem::path output_path);

/// For `defers_commit`, see OutputOptions.
std::unique_ptr<Installation> make_directory_installation(FileSystem& file_system,
                                                          std::filesystem::path output_path,
                                                          bool defers_commit);

}  // namespace rankcast
