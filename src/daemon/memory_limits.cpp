#include "daemon/memory_limits.hpp"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "forwarder/disk_cache.hpp"
#include "io/cgroups.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

/// The code and the free buffers of the pool.
constexpr uint64_t kResidentBaseBytes = 64 * kMebibyte;

/// Packet batches and socket buffers, which a cgroup also counts.
constexpr uint64_t kResidentBytesPerWorker = 16 * kMebibyte;

/// One part in this many is left for faces, the catalog and freed heap memory.
constexpr uint64_t kResidentReserveDivisor = 8;

/// The libraries, one unused slab of the pool, and the threads of the admin endpoint and the DNS resolver.
constexpr uint64_t kVirtualBaseBytes = 352 * kMebibyte;

/// A stack and a malloc arena.
constexpr uint64_t kVirtualBytesPerWorker = 72 * kMebibyte;
constexpr uint64_t kDiskThreadStackBytes = 128 * kMebibyte;

/// The reserves are upper bounds, so a router under a lower limit still tries with this cache.
constexpr uint64_t kMinFittedCacheBytes = 16 * kMebibyte;

uint64_t subtract_or_zero(uint64_t total, uint64_t part) { return total - std::min(total, part); }

}  // namespace

MemoryLimits read_memory_limits(const std::filesystem::path& root_directory) {
  MemoryLimits limits{.resident_bytes =
                          static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE))};
  for (const std::filesystem::path& directory : list_cgroup_directories("memory", root_directory)) {
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (uint64_t limit_bytes = 0; std::ifstream(directory / file_name) >> limit_bytes)
        limits.resident_bytes = std::min(limits.resident_bytes, limit_bytes);
    }
  }
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0)
      limits.virtual_bytes = std::min(limits.virtual_bytes, limit.rlim_cur);
  }
  return limits;
}

void limit_heap_arenas(const MemoryLimits& limits) {
  if (limits.virtual_bytes != UINT64_MAX) ::mallopt(M_ARENA_MAX, 1);
}

uint64_t fit_cache_size(const RouterOptions& options, const MemoryLimits& limits) {
  const uint64_t resident_reserve_bytes = kResidentBaseBytes +
                                          (options.worker_count * kResidentBytesPerWorker) +
                                          (limits.resident_bytes / kResidentReserveDivisor);
  const uint64_t virtual_reserve_bytes = kVirtualBaseBytes + (options.worker_count * kVirtualBytesPerWorker) +
                                         (options.disk_cache ? kDiskThreadStackBytes : 0);
  // The pool of whole generations and the heap of short ones each keep the address space of their peak.
  const uint64_t fitted_bytes = std::min(subtract_or_zero(limits.resident_bytes, resident_reserve_bytes),
                                         subtract_or_zero(limits.virtual_bytes, virtual_reserve_bytes) / 2);
  const uint64_t index_minimum_bytes =
      options.disk_cache ? DiskCache::get_min_cache_size(*options.disk_cache) : 0;
  return std::min(options.cache_size_bytes,
                  std::max({fitted_bytes, kMinFittedCacheBytes, index_minimum_bytes}));
}

}  // namespace rankcast
