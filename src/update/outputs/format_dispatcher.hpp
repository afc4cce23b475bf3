// A FileOutput that forwards each call to the output for the format of the current content.
#pragma once

#include "update/reader/tree_output.hpp"

namespace rankcast {

struct FormatOutputs {
  Result<std::shared_ptr<FetchOutput>> plain;  ///< An error becomes the result of a plain file.
  std::shared_ptr<FetchOutput> tree;
  std::function<void(bool is_discarded)> remove_unused_staging;  ///< Optional.

  /// If set, it runs in the background instead of the commit of `plain`.
  std::function<Result<>(const Manifest&)> defer_plain_commit;

  std::shared_ptr<PlainFileOutput> comparing_plain;  ///< `plain`, if it has this type.

  /// Begins a plain file in `tree`, which either completes it or calls the completion and is then idle.
  using PlainStep = std::function<void(TimePoint, std::shared_ptr<const Manifest>, FetchOutputListener&,
                                       const DiskTasks::Completion&)>;

  PlainStep find_later_version;  ///< If set, each plain file begins here.
  PlainStep
      begin_plain_rollback;  ///< If set, a large one continues here. See TreeOutput::begin_plain_rollback().
  uint64_t min_plain_rollback_bytes = 0;  ///< The smallest plain file for `begin_plain_rollback`.

  /// If it is set, it is called before each content begins in `plain`.
  std::function<void()> prepare_plain;

  /// Sets `tree`, and lets it update a large file at `output_path` to a plain one. It blocks.
  void set_updating_tree(const std::shared_ptr<TreeOutput>& output, FileSystem& file_system,
                         const std::filesystem::path& output_path);
};

std::unique_ptr<FileOutput> make_format_dispatcher(Executor& executor, FormatOutputs outputs);

}  // namespace rankcast
