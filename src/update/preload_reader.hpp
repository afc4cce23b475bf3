// Answers the requests of an output from the preloaded generations, and passes the others to the network.
#pragma once

#include "client/file_output.hpp"
#include "update/preload_store.hpp"

namespace rankcast {

/// What the fetch does with its content.
enum class PreloadRole : uint8_t { kInstall, kPreload, kEstimate };

/// The result removes the files of `store` if their version turns out to be withdrawn, or once it has
/// installed that version or a successor from them. An estimate removes nothing, and the files of a
/// downloading preload stay. It opens `store`.
std::unique_ptr<FileOutput> add_preload_reader(std::unique_ptr<FileOutput> output,
                                               std::shared_ptr<PreloadStore> store, PreloadRole role,
                                               Executor& executor, FileSystem& file_system,
                                               const std::filesystem::path& output_path);

}  // namespace rankcast
