#include "consumer/availability_tracker.hpp"

#include <ranges>
#include <utility>

#include "consumer/availability_message.hpp"

namespace rankcast {
namespace {

/// Well below the time for which a console's misses wait at a scarce router, so that others can join them.
constexpr Duration kQueryInterval = 250ms;

/// These generations keep the router's uplink busy until the console's next requests arrive.
constexpr size_t kRetainedBacklogCount = 8;

}  // namespace

void AvailabilityTracker::request_position(const GenerationKey& start, const Route& route,
                                           ReadPositionHandler handler) {
  handlers_[start.content_id] = std::move(handler);
  const Bytes message = encode_availability_message({start});
  for (const FaceId face_id : route.next_hops)
    tables_->faces->send_message(face_id, MessageChannel::kReadPosition, message);
}

void AvailabilityTracker::send_queries(TimePoint now, ContentFetch& content, HopSpan hops) {
  for (const NextHop* hop : hops) {
    ContentSource& source = content.sources[hop->face_id];
    const bool is_new = source.next_query_time == TimePoint{};
    // A router that has stated no preference can only develop one through misses.
    if (!is_new && (now < source.next_query_time || (!source.available && hop->waiting_count == 0))) continue;
    source.next_query_time = kNoDeadline;
    tables_->faces->send_message(
        hop->face_id, MessageChannel::kReadPosition,
        encode_availability_message({{content.manifest->content_id, 0}, AvailabilityMessage::Kind::kQuery}));
  }
}

void AvailabilityTracker::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                         ByteSpan bytes) {
  using Kind = AvailabilityMessage::Kind;
  auto message = channel == MessageChannel::kReadPosition ? parse_availability_message(bytes) : std::nullopt;
  if (!message || message->kind == Kind::kQuery) return;
  if (message->kind == Kind::kPosition) {
    if (const auto handler = handlers_.extract(message->key.content_id)) handler.mapped()(message->key.index);
    return;
  }
  ContentFetch* content = tables_->fetches.find_content(message->key.content_id);
  if (content == nullptr || !content->sources.contains(face_id)) return;
  ContentSource& source = content->sources.at(face_id);
  source.next_query_time = now + kQueryInterval;
  source.upstream_latency = message->upstream_latency;
  if (!source.available && message->kind == Kind::kAvailability) cancel_backlog(*content, face_id);
  message->pending.add_ranges(message->cached.get_ranges());
  source.available =
      message->kind == Kind::kAvailability ? std::optional(std::move(message->pending)) : std::nullopt;
  source.cached = std::move(message->cached);
  tables_->needs_scheduling = true;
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
