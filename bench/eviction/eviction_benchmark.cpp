// Replays synthetic request traces against the router's eviction policy, LRU and the offline optimum, and
// prints the percentage of requests that miss.
#include <fmt/core.h>

#include <cmath>
#include <random>
#include <set>

#include "base/geometry.hpp"
#include "tables/cache_index.hpp"

namespace rankcast {
namespace {

struct Workload {
  std::string_view name;
  size_t content_count = 1;
  double min_generations = 22'889;
  double max_generations = 22'889;
  size_t console_count = 133;
  bool is_flash_crowd = false;  ///< Arrivals are exponential with a mean of 120 s instead of uniform in 1 h.
  bool has_changing_popularity = false;  ///< The ranking rotates every 15 minutes.
};

struct Request {
  TimePoint time;
  uint32_t key_index = 0;
};

struct Trace {
  std::vector<GenerationKey> keys;
  std::vector<Request> requests;
};

/// Each console reads one content in order, at 15 to 300 Mbit/s.
Trace generate_trace(const Workload& workload) {
  Random random(1);
  Trace trace;
  std::vector<uint32_t> offsets{0};
  std::vector<double> weights;
  for (size_t rank = 1; rank <= workload.content_count; ++rank) {
    const ContentId content_id{compute_sha256(as_byte_span(std::to_string(rank)))};
    const double generation_count =
        random.sample_log_uniform(workload.min_generations, workload.max_generations);
    for (GenerationIndex index = 0; index < generation_count; ++index)
      trace.keys.push_back({content_id, index});
    offsets.push_back(static_cast<uint32_t>(trace.keys.size()));
    weights.push_back(std::pow(rank, -0.9));
  }
  std::discrete_distribution<size_t> popularity(weights.begin(), weights.end());
  for (size_t console = 0; console < workload.console_count; ++console) {
    const double quantile = random.sample_uniform();
    TimePoint time{from_seconds(workload.is_flash_crowd ? -120 * std::log1p(-quantile) : 3600 * quantile)};
    const size_t quarter = workload.has_changing_popularity ? static_cast<size_t>(4 * quantile) : 0;
    const size_t content =
        (popularity(random) + (quarter * workload.content_count / 4)) % workload.content_count;
    const Duration interval = from_seconds(kGenerationBytes * 8 / random.sample_log_uniform(15e6, 300e6));
    for (uint32_t key_index = offsets[content]; key_index < offsets[content + 1]; ++key_index) {
      trace.requests.push_back({time += interval, key_index});
    }
  }
  std::ranges::sort(trace.requests, {}, &Request::time);
  return trace;
}

size_t count_router_misses(const Trace& trace, size_t capacity) {
  ReaderTracker readers;
  CacheIndex<bool> index(readers, 1);
  size_t miss_count = 0;
  for (const Request& request : trace.requests) {
    const GenerationKey& key = trace.keys[request.key_index];
    readers.record_request(request.time, key);
    if (index.access_value(key) != nullptr) continue;
    ++miss_count;
    if (index.get_size() == capacity) index.remove_value(index.select_victim(std::identity{}).value_or(key));
    index.insert_value(key, true);
  }
  return miss_count;
}

/// Evicts the generation whose last request has the lowest of `priorities`.
size_t count_priority_misses(const Trace& trace, size_t capacity, const std::vector<int64_t>& priorities) {
  std::set<std::pair<int64_t, uint32_t>> cache;
  std::vector<int64_t> key_priorities(trace.keys.size());
  size_t miss_count = 0;
  for (size_t position = 0; position < trace.requests.size(); ++position) {
    const uint32_t key_index = trace.requests[position].key_index;
    if (cache.erase({key_priorities[key_index], key_index}) == 0) ++miss_count;
    if (cache.size() == capacity) cache.erase(cache.begin());
    key_priorities[key_index] = priorities[position];
    cache.emplace(priorities[position], key_index);
  }
  return miss_count;
}

/// Belady's rule: the later the next request, the lower the priority.
std::vector<int64_t> compute_optimal_priorities(const Trace& trace) {
  std::vector<int64_t> priorities(trace.requests.size());
  std::vector<int64_t> next_positions(trace.keys.size(), INT64_MAX);
  for (size_t position = priorities.size(); position-- > 0;) {
    int64_t& next_position = next_positions[trace.requests[position].key_index];
    priorities[position] = -next_position;
    next_position = static_cast<int64_t>(position);
  }
  return priorities;
}

void print_workload(const Workload& workload) {
  const Trace trace = generate_trace(workload);
  std::vector<int64_t> lru_priorities(trace.requests.size());
  std::iota(lru_priorities.begin(), lru_priorities.end(), 0);
  const std::vector<int64_t> optimal_priorities = compute_optimal_priorities(trace);
  const auto to_percent = [&](size_t miss_count) {
    return 100.0 * static_cast<double>(miss_count) / static_cast<double>(trace.requests.size());
  };
  for (const size_t cache_percent : {10, 25, 50}) {
    const size_t capacity = trace.keys.size() * cache_percent / 100;
    fmt::print("| {} | {}% | {:.1f} | {:.1f} | {:.1f} |\n", workload.name, cache_percent,
               to_percent(count_priority_misses(trace, capacity, lru_priorities)),
               to_percent(count_router_misses(trace, capacity)),
               to_percent(count_priority_misses(trace, capacity, optimal_priorities)));
  }
}

}  // namespace
}  // namespace rankcast

int main() {
  using rankcast::print_workload;
  fmt::print("| Workload | Cache / catalog | LRU | rankcast | Optimum |\n|---|---|---|---|---|\n");
  print_workload({.name = "6 GB, 133 consoles in 1 h"});
  print_workload({.name = "6 GB, flash crowd", .is_flash_crowd = true});
  rankcast::Workload catalog{.name = "Zipf, 200 names of 10 MB to 2 GB",
                             .content_count = 200,
                             .min_generations = 40,
                             .max_generations = 8000,
                             .console_count = 2000};
  print_workload(catalog);
  catalog.name = "The same, popularity changes";
  catalog.has_changing_popularity = true;
  print_workload(catalog);
  print_workload({.name = "Zipf, 2,000 names up to 26 MB",
                  .content_count = 2000,
                  .min_generations = 1,
                  .max_generations = 100,
                  .console_count = 100'000});
}
