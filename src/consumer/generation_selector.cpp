#include "consumer/generation_selector.hpp"

#include <cmath>
#include <utility>

#include "base/rendezvous_hash.hpp"
#include "consumer/path_scheduler.hpp"

namespace rankcast {
namespace {

// Runs begin at multiples of this fraction of the content, so that consoles which lack slightly different
// generations select the same one.
constexpr GenerationIndex kRunStartCount = 64;

// Longer than the age of a router's sets, so that the other consoles see a miss while it waits.
constexpr Duration kMissQueueTime = 600ms;
constexpr double kMinMissWindowSlices = 3 * kGenerationSize * kStripeCount;

// A console that shares the misses of another one stays above its window, and adds none of its own.
constexpr double kJoinWindowFactor = 1.5;

/// Reads generations in ascending order: from one scarce source, or from all other hops together.
struct Stream {
  HopList hops;
  const GenerationSet* available = nullptr;
  GenerationIndex cursor = 0;
  GenerationIndex miss_index = 0;  ///< Where its misses continue.
  size_t request_count = 0;
};

std::vector<Stream> list_streams(ContentFetch& content, HopSpan hops) {
  std::vector<Stream> streams;
  for (NextHop* hop : hops) {
    const GenerationSet* available = content.find_available_set(hop->face_id);
    auto stream = std::ranges::find(streams, available, &Stream::available);
    if (stream == streams.end()) {
      const ContentSource& source = content.sources[hop->face_id];
      const GenerationIndex cursor = source.cursor.value_or(content.cursor);
      // Behind a scarce cache, a jump to the gap of another console would interrupt the pass.
      const bool follows_router = available != nullptr && !source.is_cache_scarce;
      stream = streams.insert(stream, {.available = available,
                                       .cursor = cursor,
                                       .miss_index = follows_router ? source.miss_index : cursor});
    }
    stream->hops.push_back(hop);
    stream->request_count += hop->request_count;
  }
  return streams;
}

GenerationIndex select_run_start(const ContentFetch& content, std::span<const Stream> streams,
                                 GenerationSet candidates, NodeId node_id) {
  const GenerationIndex stride = (content.layout.get_data_generation_count() / kRunStartCount) + 1;
  // The streams reach these generations before the consoles have seen the new run.
  GenerationSet imminent;
  for (const Stream& stream : streams) {
    const GenerationIndex index = find_cyclic_member(candidates, stream.miss_index);
    imminent.add_range({index, index + stride});
  }
  if (!imminent.contains_set(candidates)) candidates = candidates.subtract_set(imminent);
  std::pair<uint64_t, GenerationIndex> best{};
  for (std::optional<GenerationIndex> index = candidates.find_next_member(0); index;
       index = candidates.find_next_member(((*index / stride) + 1) * stride)) {
    const GenerationKey block{content.manifest->content_id, *index / stride};
    best = std::max(best, {compute_rendezvous_score(block, node_id), *index});
  }
  return best.second;
}

// Two streams that meet would alternate, and each console would give the generations to other routers. The
// one that has caught up therefore starts a new run, at which all consoles of its router arrive.
GenerationIndex select_miss(const ContentFetch& content, std::span<const Stream> streams,
                            const Stream& stream) {
  GenerationSet candidates = content.unordered_generations;
  for (const Stream& other : streams) {
    if (other.available != nullptr) candidates = candidates.subtract_set(*other.available);
  }
  if (candidates.is_empty()) candidates = content.unordered_generations;
  if (GenerationSet upstream =
          candidates.intersect_set(content.sources.at(stream.hops.front()->face_id).upstream);
      !upstream.is_empty())
    candidates = std::move(upstream);
  const GenerationIndex index = find_cyclic_member(candidates, stream.miss_index);
  const auto get_lag = [index](const Stream& other) {
    return std::pair(index - other.miss_index, other.hops.front()->node_id);
  };
  const bool has_caught_up = std::ranges::any_of(streams, [&](const Stream& other) {
    return get_lag(other) < get_lag(stream) && find_cyclic_member(candidates, other.miss_index) == index;
  });
  return has_caught_up ? select_run_start(content, streams, candidates, stream.hops.front()->node_id) : index;
}

// Returns the outstanding slices up to which the hop gets misses. The window of the link would queue seconds
// of them at a thin uplink, long before the console can know what its other routers will have by then.
double update_miss_window(TimePoint now, ContentSource& source, const NextHop& hop) {
  const Duration horizon = kMissQueueTime + (2 * (source.upstream_latency + hop.smoothed_rtt));
  if (source.count_time == TimePoint{}) source.total_slice_count = hop.innovative_slice_count;
  const Duration elapsed_time = now - std::exchange(source.count_time, now);
  source.recent_slice_count =
      (source.recent_slice_count * std::exp(-to_seconds(elapsed_time) / to_seconds(horizon))) +
      static_cast<double>(hop.innovative_slice_count -
                          std::exchange(source.total_slice_count, hop.innovative_slice_count));
  return source.recent_slice_count + kMinMissWindowSlices;
}

// The cursor follows the hits, and the router's `miss_index` all misses. A console therefore abandons a run
// of its own for one that it can share, and the run that the most consoles lack survives.
std::optional<GenerationIndex> select_index(TimePoint now, ContentFetch& content,
                                            std::span<const Stream> streams, const Stream& stream) {
  if (stream.available == nullptr) return select_miss(content, streams, stream);
  const NextHop& hop = *stream.hops.front();
  ContentSource& source = content.sources.at(hop.face_id);
  const double window_use =
      static_cast<double>(hop.outstanding_slices) / update_miss_window(now, source, hop);
  GenerationSet hits = content.unordered_generations.intersect_set(source.cached);
  if (hits.is_empty() && window_use < kJoinWindowFactor)
    hits = content.unordered_generations.intersect_set(*stream.available);
  if (!hits.is_empty()) return find_cyclic_member(hits, stream.cursor);
  return window_use < 1 ? std::optional(select_miss(content, streams, stream)) : std::nullopt;
}

}  // namespace

bool has_scarce_source(const ContentFetch& content, HopSpan hops) {
  return std::ranges::any_of(
      hops, [&](const NextHop* hop) { return content.find_available_set(hop->face_id) != nullptr; });
}

bool should_reselect(TimePoint now, const GenerationFetch& fetch, NextHopTable& hops) {
  ContentFetch& content = *fetch.content;
  if (!fetch.is_in_range || fetch.is_requested || fetch.attempt || fetch.failure_count > 0 ||
      !fetch.request_tags.empty() || !fetch.has_sent_interest || fetch.move_target ||
      content.unordered_generations.is_empty())
    return false;
  // The selection would repeat a rejected request at once.
  const HopList usable_hops = hops.list_usable_hops(now, content);
  return has_scarce_source(content, usable_hops) && usable_hops == hops.list_usable_hops(now, fetch);
}

std::optional<Selection> select_generation(TimePoint now, ContentFetch& content, HopSpan hops,
                                           size_t max_active_generations) {
  std::vector<Stream> streams = list_streams(content, hops);
  // A source whose upstream is slow would otherwise occupy all decoders.
  std::ranges::stable_sort(streams, {}, &Stream::request_count);
  for (const Stream& stream : streams) {
    HopList open_hops = select_hops_for_new_generation(stream.hops, max_active_generations);
    if (!can_take_generation(content, open_hops)) continue;
    const std::optional<GenerationIndex> index = select_index(now, content, streams, stream);
    if (!index) continue;
    for (const Stream& other : streams) {
      for (const NextHop* hop : other.hops)
        content.sources[hop->face_id].cursor = &other == &stream ? *index + 1 : other.cursor;
    }
    return Selection{*index, std::move(open_hops)};
  }
  return std::nullopt;
}

}  // namespace rankcast
