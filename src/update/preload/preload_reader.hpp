// Answers the requests of an output from the preloaded generations, and passes the others to the network.
#pragma once

#include "client/file_output.hpp"
#include "update/preload/preload_set.hpp"

namespace rankcast {

/// What the fetch does with its content.
enum class PreloadRole : uint8_t { kInstall, kPreload, kEstimate };

/// The result removes a preload if its version turns out to be withdrawn, or once it has installed that
/// version or a successor from it. An estimate removes nothing, and nor does any fetch while a preload
/// downloads. It opens `preloads`.
std::unique_ptr<FileOutput> add_preload_reader(std::unique_ptr<FileOutput> output,
                                               std::shared_ptr<PreloadSet> preloads, PreloadRole role,
                                               Executor& executor, FileSystem& file_system,
                                               const std::filesystem::path& output_path);

}  // namespace rankcast
