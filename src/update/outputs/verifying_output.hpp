// An output that compares a directory or file with a version. It fetches at most the index, and changes
// nothing.
#pragma once

#include "client/file_output.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

struct DamagedEntry {
  std::string path;         ///< Relative to the directory, or the name of a single file.
  std::string_view reason;  ///< "missing", "wrong type", "wrong content" or "wrong mode".
};

struct VerificationReport {
  std::vector<DamagedEntry> damaged_entries;
  bool is_update_in_progress = false;
  TreeSummary summary;  ///< Empty for a plain file.

  /// Returns an indented line for each difference, after a line break. It is empty if the output matches.
  [[nodiscard]] std::string describe_differences() const;
};

/// A difference is not an error of the fetch. `report` is valid once the fetch has succeeded.
std::unique_ptr<FileOutput> make_verifying_output(FileSystem& file_system, Executor& executor,
                                                  const std::filesystem::path& path,
                                                  VerificationReport& report);

}  // namespace rankcast
