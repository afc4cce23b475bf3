// What docs/components.md promises about the files of an output with several components.
#pragma once

#include <set>

#include "tests/update/tree_fixture.hpp"

namespace rankcast {

struct ModelVersion {
  std::string label;            ///< Of its component.
  Snapshot files;               ///< In lower case, and without directories.
  std::optional<int> priority;  ///< No value without a statement.
  std::shared_ptr<const Manifest> manifest;

  [[nodiscard]] bool overrides_version(const ModelVersion& other) const {
    return priority && other.priority && std::tie(priority, label) > std::tie(other.priority, other.label);
  }
};

/// A component is *damaged* at a path if an edit or a displacement can have cost its entry.
class OutputModel {
 public:
  void install_version(const ModelVersion& version);
  void uninstall_component(const std::string& label);

  /// For a backup that is copied over the output.
  void add_backup(const OutputModel& backup);

  /// For the entries of other components that a fetch of `version` displaces.
  void mark_displaced_entries(const ModelVersion& version);
  void mark_damaged(const std::string& path);
  void mark_repaired(const std::string& label);

  [[nodiscard]] bool is_path_damaged(const std::string& path) const;
  [[nodiscard]] bool is_component_damaged(const std::string& label) const;
  [[nodiscard]] std::set<std::string> list_damaged_paths() const;

  /// Omits the damaged paths.
  [[nodiscard]] Snapshot list_expected_files() const;

  /// Returns whether an installed version or a leftover has `entry`. The mode of a damaged path is ignored.
  [[nodiscard]] bool lists_entry(const std::string& path, const EntryData& entry) const;

  /// Returns whether `bytes` are those of `version`, or of a version that overrides it.
  [[nodiscard]] bool accepts_bytes(const ModelVersion& version, const std::string& path,
                                   const std::string& bytes) const;

  std::map<std::string, ModelVersion> installed;  ///< By label.

  /// The versions over which a backup has been copied, until the next commit of their component.
  std::multimap<std::string, ModelVersion> leftovers;

 private:
  std::set<std::pair<std::string, std::string>> damage_;  ///< Paths and labels.
};

}  // namespace rankcast
