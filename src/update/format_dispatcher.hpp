// A FileOutput that forwards each call to the output for the format of the current content.
#pragma once

#include "client/file_output.hpp"

namespace rankcast {

struct FormatOutputs {
  Result<std::shared_ptr<FetchOutput>> plain;  ///< An error becomes the result of a plain file.
  std::shared_ptr<FetchOutput> tree;
  std::function<void(bool is_discarded)> remove_unused_staging;  ///< Optional.

  /// If set, it runs in the background instead of the commit of `plain`.
  std::function<Result<>(const Manifest&)> defer_plain_commit;
};

std::unique_ptr<FileOutput> make_format_dispatcher(Executor& executor, FormatOutputs outputs);

}  // namespace rankcast
