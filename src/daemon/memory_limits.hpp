// The memory limits of the process, and the router cache that fits them (journal/router-memory.md).
#pragma once

#include <filesystem>

#include "forwarder/router_options.hpp"

namespace rankcast {

struct MemoryLimits {
  uint64_t resident_bytes = UINT64_MAX;  ///< The machine's memory, or the lowest limit of a cgroup.
  uint64_t virtual_bytes = UINT64_MAX;   ///< RLIMIT_AS or RLIMIT_DATA.
};

/// `root_directory` contains proc and sys. An unreadable file means no limit.
MemoryLimits read_memory_limits(const std::filesystem::path& root_directory = "/");

/// Under a virtual limit, makes new threads share an arena, because each reserves 64 MiB of address space.
void limit_heap_arenas(const MemoryLimits& limits);

/// Returns `options.cache_size_bytes`, or less if the rest of the router would not fit `limits` beside it.
uint64_t fit_cache_size(const RouterOptions& options, const MemoryLimits& limits);

}  // namespace rankcast
