#include "consumer/availability_tracker.hpp"

#include <ranges>
#include <utility>

#include "consumer/availability_message.hpp"

namespace rankcast {
namespace {

/// Well below the time for which a console's misses wait at a scarce router, so that others can join them.
constexpr Duration kQueryInterval = 250ms;

/// These generations keep the router's uplink busy until the console's next requests arrive.
constexpr size_t kRetainedBacklogCount = 2;

}  // namespace

void AvailabilityTracker::send_queries(TimePoint now, const GenerationFetch& fetch) {
  ContentFetch& content = *fetch.content;
  const bool is_router = tables_->options.forwarding_context != nullptr;
  if (is_router ? content.layout.get_data_generation_count() < Consumer::kMinUnorderedRange
                : content.unordered_generations.is_empty() && !content.has_scarce_source() &&
                      !watchers_.contains(fetch.key.content_id))
    return;
  bool is_upstream_scarce = content.pending.size() > 1;
  for (const FaceId face_id : tables_->hops.get_route(content).next_hops) {
    const NextHop* hop = tables_->hops.find_hop(face_id);
    if (hop == nullptr || !hop->is_up) continue;
    const ContentSource& source = content.sources[face_id];
    is_upstream_scarce |= source.available.has_value();
    // A router that has stated no preference can only develop one through misses.
    const bool is_new = !is_router && source.next_query_time == TimePoint{};
    if (is_new || source.available || hop->waiting_count > 0) send_query(now, fetch, face_id);
  }
  if (!is_router) return;
  for (const FaceId face_id : tables_->options.forwarding_context->get_detour_faces()) {
    if (!is_upstream_scarce && content.find_available_set(face_id) == nullptr) continue;
    const NextHop* hop = tables_->hops.find_or_add_hop(face_id);
    if (hop != nullptr && hop->is_up && !tables_->hops.is_next_hop(content, face_id))
      send_query(now, fetch, face_id);
  }
}

void AvailabilityTracker::send_query(TimePoint now, const GenerationFetch& fetch, FaceId face_id) {
  using Kind = AvailabilityMessage::Kind;
  ContentSource& source = fetch.content->sources[face_id];
  if (now < source.next_query_time) return;
  source.next_query_time = kNoDeadline;
  const Kind console_kind = fetch.content->has_scarce_source() ? Kind::kSelectingQuery : Kind::kQuery;
  const Kind kind = tables_->options.forwarding_context != nullptr ? Kind::kRouterQuery : console_kind;
  tables_->faces->send_message(face_id, MessageChannel::kReadPosition,
                               encode_availability_message({fetch.key, kind}));
}

void AvailabilityTracker::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                         ByteSpan bytes) {
  using Kind = AvailabilityMessage::Kind;
  auto message = channel == MessageChannel::kReadPosition ? parse_availability_message(bytes) : std::nullopt;
  if (!message || (message->kind != Kind::kAnyOrder && message->kind != Kind::kAvailability)) return;
  ContentFetch* content = tables_->fetches.find_content(message->key.content_id);
  if (content == nullptr || !content->sources.contains(face_id)) return;
  ContentSource& source = content->sources.at(face_id);
  source.next_query_time = now + kQueryInterval;
  source.miss_index = message->key.index;
  source.is_cache_scarce = message->is_cache_scarce;
  source.upstream_latency = message->upstream_latency;
  source.upstream_rate_pps = message->upstream_rate_pps;
  if (message->kind == Kind::kAvailability) {
    notify_watcher(*content);
    if (!source.available) cancel_backlog(*content, face_id);
  }
  message->pending.add_ranges(message->cached.get_ranges());
  source.available =
      message->kind == Kind::kAvailability ? std::optional(std::move(message->pending)) : std::nullopt;
  source.cached = std::move(message->cached);
  source.upstream = std::move(message->upstream);
  tables_->needs_scheduling = true;
}

void AvailabilityTracker::notify_watcher(ContentFetch& content) {
  const auto watcher = watchers_.extract(content.manifest->content_id);
  if (watcher.empty()) return;
  const GenerationSet generations = watcher.mapped()();
  content.add_range_bytes(generations.count_bytes(content.manifest->size_bytes));
  content.unordered_generations.add_ranges(generations.get_ranges());
  for (const GenerationRange& range : std::exchange(content.ranges, {})) {
    content.unordered_generations.add_range(range);
  }
}

// The requests fill the window of the link, so a thin uplink would serve them for seconds. All routers have
// received shares of the same generations.
void AvailabilityTracker::cancel_backlog(const ContentFetch& content, FaceId face_id) {
  if (content.unordered_generations.is_empty()) return;
  std::vector<GenerationFetch*> fetches;
  for (const auto& [tag, request] : tables_->requests.get_requests()) {
    GenerationFetch& fetch = *request.fetch;
    if (request.hop->face_id == face_id && request.state == OutstandingRequest::State::kWaiting &&
        fetch.content == &content && fetch.is_in_range && !fetch.is_requested && !fetch.attempt &&
        std::ranges::count(fetches, &fetch) == 0)
      fetches.push_back(&fetch);
  }
  for (GenerationFetch* fetch : fetches | std::views::drop(kRetainedBacklogCount))
    tables_->fetches.return_unordered_generation(*fetch);
}

void AvailabilityTracker::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  for (auto& [content_id, content] : tables_->fetches.get_contents()) content.sources.erase(face_id);
}

}  // namespace rankcast
