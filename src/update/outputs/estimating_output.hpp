// An output that computes what a fetch would download and write. It fetches only tables, and changes nothing.
#pragma once

#include "client/file_output.hpp"

namespace rankcast {

/// The result is in FetchProgress::download_bytes and FetchProgress::disk_bytes. It includes what an
/// interrupted fetch has already staged, and excludes what is preloaded.
std::unique_ptr<FileOutput> make_estimating_output(FileSystem& file_system, Executor& executor,
                                                   const std::filesystem::path& output_path,
                                                   std::string requested_name = {});

}  // namespace rankcast
