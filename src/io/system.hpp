// The clocks and the random source of the operating system.
#pragma once

#include "base/digest.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }

/// Returns 32 bytes from the kernel's secure generator.
Digest generate_random_seed();

NodeId generate_node_id();

/// Returns the user and system CPU time of the calling thread.
Duration get_thread_cpu_time();

}  // namespace rankcast
