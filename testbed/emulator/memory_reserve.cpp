#include "testbed/emulator/memory_reserve.hpp"

#include <malloc.h>

#include "testbed/scenario/peak_load.hpp"

namespace rankcast::testbed {
namespace {

/// A fetch holds decoders for about this much of its rate, plus kFetchBaseBytes.
constexpr double kFetchWindowS = 0.2;

/// Its packets in flight are on the heap.
constexpr double kInFlightS = 0.05;
constexpr double kFetchBaseBytes = 1e6;

/// Faces, coefficient matrices and a hash page. A short last generation is on the heap too.
constexpr size_t kFetchHeapBytes = 96'000;

constexpr double kMaxReservedBytes = 8e9;

}  // namespace

MemoryEstimate estimate_client_memory(const EmulatorOptions& options) {
  const Scenario& scenario = *options.scenario;
  PeakLoad pool_load(scenario);
  PeakLoad heap_load(scenario);
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const ScenarioHost& host = scenario.hosts[index];
    if (host.role != HostRole::kClient || host.fetch.output == OutputKind::kFile ||
        !options.is_local_host(index))
      continue;
    const double byte_rate = pool_load.estimate_rate_bps(host) / 8;
    const uint64_t object_bytes = scenario.objects[host.fetch.object_index].size_bytes;
    pool_load.add_fetch(
        host, std::min(static_cast<double>(object_bytes), kFetchBaseBytes + (byte_rate * kFetchWindowS)));
    heap_load.add_fetch(host, static_cast<double>(kFetchHeapBytes + (object_bytes % kGenerationBytes)) +
                                  std::min(static_cast<double>(object_bytes), byte_rate * kInFlightS));
  }
  const double max_bytes = std::min(kMaxReservedBytes, scenario.run.memory_gib * (1U << 30U) / 2);
  const double heap_bytes = std::min(heap_load.compute_peak(), max_bytes);
  return {.pool_bytes = static_cast<size_t>(std::min(pool_load.compute_peak(), max_bytes - heap_bytes)),
          .heap_bytes = static_cast<size_t>(heap_bytes)};
}

void retain_heap_memory() {
  constexpr int kThreadHeapBytes = 64 << 20;  // The size of one heap of glibc's malloc.
  // NOLINTBEGIN(concurrency-mt-unsafe): the emulator's threads have not started.
  ::mallopt(M_TOP_PAD, kThreadHeapBytes);
  ::mallopt(M_MMAP_THRESHOLD, kThreadHeapBytes / 2);
  // NOLINTEND(concurrency-mt-unsafe)
}

void reserve_thread_heap(size_t size_bytes) {
  constexpr size_t kAllocationBytes = 65'536;
  const std::vector<Bytes> allocations(size_bytes / kAllocationBytes, Bytes(kAllocationBytes));
}

}  // namespace rankcast::testbed
