// Answers the requests of an output from the preloaded generations, and passes the others to the network.
#pragma once

#include "client/file_output.hpp"
#include "update/preload_store.hpp"

namespace rankcast {

/// The result removes the files of `store` once it has installed the version that they belong to.
std::unique_ptr<FileOutput> add_preload_reader(std::unique_ptr<FileOutput> output, PreloadStore store,
                                               Executor& executor);

}  // namespace rankcast
