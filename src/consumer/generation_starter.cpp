#include "consumer/generation_starter.hpp"

#include <queue>
#include <utility>

#include "consumer/generation_selector.hpp"

namespace rankcast {
namespace {

// This fraction of the total weight is added in equal parts, so that no content starves.
constexpr double kEqualWeightFraction = 0.125;

// Returns kNoDeadline unless the content's next generation is expedited.
TimePoint get_next_stall_time(const ContentFetch& content) {
  return content.pending.empty() ? kNoDeadline : content.pending.begin()->second->stall_time;
}

// Expedited generations start in the order of their stall times, whatever the weights of their contents are.
bool has_later_turn(const ContentFetch* left, const ContentFetch* right) {
  return std::pair(get_next_stall_time(*left), left->virtual_time) >
         std::pair(get_next_stall_time(*right), right->virtual_time);
}

// The ordinary windows can be full of requests that wait for their turns upstream.
bool can_start_expedited_generation(const ContentFetch& content, HopSpan hops) {
  return get_next_stall_time(content) != kNoDeadline && std::ranges::any_of(hops, [](const NextHop* hop) {
           return hop->expedited_slices < hop->window_slices;
         });
}

}  // namespace

void GenerationStarter::add_cached_requests() {
  for (const auto& [content_id, content] : tables_->fetches.get_contents()) {
    if (content.pending.empty()) continue;
    for (const auto& [face_id, source] : content.sources) {
      const NextHop* hop = tables_->hops.find_hop(face_id);
      if (hop == nullptr || !hop->has_idle_link()) continue;
      for (const auto& [begin, end] : source.cached.get_ranges()) {
        for (auto entry = content.generations.lower_bound(begin);
             entry != content.generations.end() && entry->first < end; ++entry) {
          if (entry->second.stage == GenerationFetch::Stage::kPending && !entry->second.has_sent_interest)
            add_request(entry->second.key);
        }
      }
    }
  }
}

void GenerationStarter::start_generations(TimePoint now) {
  for (const GenerationKey& key : std::exchange(requested_keys_, {})) {
    GenerationFetch* fetch = tables_->fetches.find_fetch(key);
    if (fetch != nullptr && fetch->stage == GenerationFetch::Stage::kPending) start_out_of_turn(now, *fetch);
  }
  const auto get_weight = [this](const ContentFetch& content) {
    return strategy_->get_weight(content, {.detour_budget = 0});
  };
  std::priority_queue turns(has_later_turn, std::vector<ContentFetch*>());
  double total_weight = 0;
  for (auto& [content_id, content] : tables_->fetches.get_contents()) {
    if (!content.has_startable_generation()) continue;
    content.virtual_time = std::max(content.virtual_time, virtual_time_);
    total_weight += get_weight(content);
    turns.push(&content);
  }
  if (turns.empty()) {
    priority_slices_ = kMaxPrioritySlices;
    return;
  }
  const double equal_weight = kEqualWeightFraction * total_weight / static_cast<double>(turns.size());
  while (!turns.empty()) {
    ContentFetch& content = *turns.top();
    turns.pop();
    const size_t slice_count = start_next_generation(now, content);
    if (slice_count == 0) continue;
    priority_slices_ = std::min(priority_slices_ + slice_count, kMaxPrioritySlices);
    virtual_time_ = content.virtual_time;
    content.virtual_time += static_cast<double>(slice_count) / (get_weight(content) + equal_weight);
    turns.push(&content);
  }
}

void GenerationStarter::start_out_of_turn(TimePoint now, GenerationFetch& fetch) {
  const HopList hops = strategy_->select_hops(now, fetch);
  const size_t slice_count = sum_counts(fetch.full_ranks);
  if (fetch.content->is_small() && slice_count <= priority_slices_) {
    priority_slices_ -= slice_count;
    start_generation(now, fetch, hops, RequestPriority::kUrgent);
  } else if (NextHop* caching_hop = strategy_->find_caching_hop(now, fetch)) {
    tracker_->send_queries(now, fetch);
    start_generation(now, fetch, {caching_hop}, RequestPriority::kNormal);
  } else if (!strategy_->needs_window(*fetch.content, hops)) {
    tracker_->send_queries(now, fetch);
    start_generation(now, fetch, hops, RequestPriority::kNormal);
  }
}

size_t GenerationStarter::start_next_generation(TimePoint now, ContentFetch& content) {
  FetchTable& fetches = tables_->fetches;
  if (!fetches.can_start_generation(content)) return 0;
  HopList hops = content.pending.empty() ? tables_->hops.list_usable_hops(now, content)
                                         : strategy_->select_hops(now, *content.pending.begin()->second);
  const bool is_unordered = content.pending.empty() && content.ranges.empty();
  std::optional<Selection> selection;
  if (NextHop* retry_hop = strategy_->find_retry_hop(now, content, hops)) {
    hops = {retry_hop};
  } else if (is_unordered && has_scarce_source(content, hops)) {
    selection = select_generation(now, content, hops, fetches.get_max_active_generations());
    if (!selection) return 0;
    hops = selection->hops;
  } else if (!can_start_expedited_generation(content, hops) && strategy_->needs_window(content, hops)) {
    if (content.pending.empty() && content.ranges.size() <= 1)
      remove_late_hops(hops, content.count_unstarted_slices());
    hops = select_hops_for_new_generation(std::move(hops), fetches.get_max_active_generations());
    if (!can_take_generation(content, hops)) return 0;
  }
  GenerationFetch& fetch = selection ? fetches.take_unordered_generation(content, selection->index)
                                     : fetches.take_next_generation(content);
  tracker_->send_queries(now, fetch);
  return start_generation(now, fetch, hops, RequestPriority::kNormal);
}

size_t GenerationStarter::start_generation(TimePoint now, GenerationFetch& fetch, HopList hops,
                                           RequestPriority priority) {
  const size_t slice_count = std::max<size_t>(1, sum_counts(fetch.get_unassigned_counts()));
  tables_->fetches.start_generation(fetch);
  if (hops.empty() || fetch.failure_count > 0 || fetch.content->layout.is_hash_page(fetch.key.index)) {
    tables_->fetches.queue_update(fetch);
  } else {
    sender_->send_interests(now, fetch, strategy_->select_initial_hops(fetch, std::move(hops)), priority);
  }
  return slice_count;
}

}  // namespace rankcast
