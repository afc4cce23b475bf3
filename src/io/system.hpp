// The clocks, the random source, the descriptor limit and the program path from the operating system.
#pragma once

#include <filesystem>

#include "base/digest.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }

/// Returns microseconds since the Unix epoch.
inline uint64_t get_unix_timestamp() {
  return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
}

/// Returns 32 bytes from the kernel's secure generator.
Digest generate_random_seed();

NodeId generate_node_id();

/// Returns the user and system CPU time of the calling thread.
Duration get_thread_cpu_time();

/// Raises the descriptor limit to its maximum, and returns how many of `count` descriptors it allows. Call it
/// before any thread starts: growing a shared descriptor table blocks the caller for an RCU grace period.
size_t reserve_descriptors(size_t count);

/// Returns the absolute path of the running program. It needs no /proc.
std::filesystem::path get_program_path();

}  // namespace rankcast
