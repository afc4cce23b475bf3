// The output of `rankcast fetch --estimate` for a plain file. It fetches at most the hash pages.
#pragma once

#include "client/disk_tasks.hpp"
#include "client/fetch_output.hpp"
#include "update/preload/preload_set.hpp"

namespace rankcast {

/// Its progress has the size of the generations that neither the file at `output_path` nor `preloads` has.
std::shared_ptr<FetchOutput> make_plain_file_estimator(FileSystem& file_system, Executor& executor,
                                                       std::filesystem::path output_path,
                                                       std::shared_ptr<PreloadSet> preloads);

}  // namespace rankcast
