// The output of `rankcast fetch`: a plain file, or a tree that updates whatever is at the output path.
#pragma once

#include "client/file_output.hpp"

namespace rankcast {

/// Like open_file_output(), for contents of every format. An existing directory is locked only when its
/// version is known.
Result<std::unique_ptr<FileOutput>> open_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path,
                                                uint64_t fetch_id = 0);

}  // namespace rankcast
