// A FetchOutput that compares a directory or file with a version. It fetches only the index, and writes
// nothing.
#pragma once

#include "update/local_tree.hpp"
#include "update/tree_output.hpp"

namespace rankcast {

struct DamagedEntry {
  std::string path;
  std::string_view reason;  ///< "missing", "wrong type", "wrong content" or "wrong mode".
};

class TreeVerifier final : public TreeOutput {
 public:
  TreeVerifier(FileSystem& file_system, Executor& executor, std::filesystem::path root)
      : TreeOutput(executor), file_system_(&file_system), root_(std::move(root)) {}

  /// Counts the intact pieces.
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    return FetchProgress{.size_bytes = size_bytes_, .verified_bytes = intact_bytes_};
  }

  // The fetch must have succeeded.
  [[nodiscard]] std::vector<DamagedEntry> list_damaged_entries() const;
  [[nodiscard]] bool is_update_in_progress() const;
  [[nodiscard]] const TreeIndex& get_index() const { return local_->get_index(); }

 private:
  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override;

  FileSystem* file_system_;
  std::filesystem::path root_;
  std::optional<LocalTree> local_;
  std::optional<uint64_t> size_bytes_;
  std::atomic<uint64_t> intact_bytes_ = 0;
};

}  // namespace rankcast
