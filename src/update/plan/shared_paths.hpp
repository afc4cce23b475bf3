// Ranks the entries that several versions list for one path of an output. See docs/components.md.
#pragma once

#include <unordered_map>

#include "update/scan/entry_content.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

/// An entry of one version.
struct ListedEntry {
  const Provenance* provenance = nullptr;
  const FileTable* files = nullptr;
  const TreeEntry* entry = nullptr;

  [[nodiscard]] EntryContent get_content() const { return get_listed_content(*files, *entry); }

  /// Only the files and links of versions with a statement have a rank.
  [[nodiscard]] bool has_rank() const {
    return provenance->statement && entry->type != EntryType::kDirectory;
  }
  [[nodiscard]] bool overrides_entry(const ListedEntry& other) const {
    return has_rank() && other.has_rank() && provenance->overrides_version(*other.provenance);
  }
};

using RankedEntries = std::vector<ListedEntry>;

/// Returns the first of `entries` that has `content`, or null.
const ListedEntry* find_content(const RankedEntries& entries, const EntryContent& content);

/// Returns those of `entries` that override `listed`, or none if the highest equals it.
RankedEntries select_overriding_entries(RankedEntries entries, const ListedEntry& listed);

/// Two spellings are one path if both name the same existing entry. The output must not change while the
/// object exists, and the arguments must outlive it. Every method blocks.
class SharedPaths {
 public:
  SharedPaths(FileSystem& file_system, const LocalRoot& root,
              std::initializer_list<std::span<const VersionRecord>> record_lists)
      : inspector_(file_system, root), unindexed_records_(record_lists) {}

  /// Returns the records' entries for `path`: those with a rank, from the highest, and then the others.
  Result<RankedEntries> rank_entries(const std::string& path);

  /// See select_overriding_entries().
  Result<RankedEntries> list_overriding_entries(const ListedEntry& listed);

  /// Returns whether `listed` is a file whose content differs from that of the highest overriding entry.
  Result<bool> is_file_overridden(const ListedEntry& listed);

 private:
  /// The entries with one result of reduce_spelling().
  struct SimilarEntries {
    RankedEntries entries;
    std::map<std::string, RankedEntries> entries_by_stored_path;  ///< Empty until two spellings are compared.
  };

  void index_records();

  PathInspector inspector_;
  std::vector<std::span<const VersionRecord>> unindexed_records_;
  std::unordered_map<std::string, SimilarEntries> similar_entries_;
};

}  // namespace rankcast
