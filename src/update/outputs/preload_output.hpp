// The output of `rankcast fetch --preload`: it stores what a later fetch will need, and needs no release key.
#pragma once

#include "update/outputs/output.hpp"

namespace rankcast {

/// It never changes `output_path`, and uses the executor's queues 0 to kFileOutputQueueCount - 1.
std::unique_ptr<FileOutput> make_preload_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path,
                                                const OutputOptions& options = {});

}  // namespace rankcast
