// What the programs need from Linux besides the Platform: CPU time, the descriptor limit and the program
// path.
#pragma once

#include <filesystem>

#include "runtime/platform.hpp"

namespace rankcast {

/// Returns the user and system CPU time of the calling thread.
Duration get_thread_cpu_time();
Duration get_process_cpu_time();

/// Raises the descriptor limit to its maximum, and returns how many of `count` descriptors it allows. Call it
/// before any thread starts: growing a shared descriptor table blocks the caller for an RCU grace period.
size_t reserve_descriptors(size_t count);

/// Returns the absolute path of the running program. It needs no /proc.
std::filesystem::path get_program_path();

}  // namespace rankcast
