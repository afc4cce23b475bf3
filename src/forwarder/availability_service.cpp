#include "forwarder/availability_service.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxContentCount = 256;
constexpr size_t kMissesPerPosition = 64;

/// Readers that have missed nothing for this long have finished.
constexpr Duration kReaderLifetime = 5s;

/// All consoles that ask within this time get the same set.
constexpr Duration kAnswerLifetime = 50ms;

constexpr size_t kSlicesPerEvaluation = 4 * kGenerationSize * kStripeCount;

/// Consoles that take equal coded shares of the same generations use 93% or more.
constexpr double kMinUsedFraction = 0.85;

/// Two consoles that start a second apart can take different shares for five evaluations, and then agree.
/// Each further console makes that less likely.
constexpr size_t kMinDivergenceScore = 8;

/// A shorter run would cost a hard disk more time for the seek than for the write. Without evictions such
/// runs are rare, and other routers would fetch them again.
constexpr GenerationIndex kMinRunLength = 4;

GenerationSet select_long_ranges(const GenerationSet& generations, GenerationIndex min_length) {
  const auto get_length = [](GenerationRange range) { return range.end - range.begin; };
  std::vector<GenerationRange> ranges = generations.get_ranges();
  std::erase_if(ranges, [&](GenerationRange range) { return get_length(range) < min_length; });
  std::ranges::stable_sort(ranges, std::greater{}, get_length);
  GenerationSet selection;
  selection.add_ranges(std::span(ranges).first(std::min(ranges.size(), kMaxAvailableRangeCount)));
  return selection;
}

// The hash by which its children select parents leaves a router with single generations. A child needs those
// around its own position.
GenerationSet select_next_ranges(const GenerationSet& generations, GenerationIndex index) {
  const std::span ranges = generations.get_ranges();
  if (ranges.size() <= kMaxAvailableRangeCount) return generations;
  const auto position = static_cast<size_t>(
      std::ranges::upper_bound(ranges, index, {}, &GenerationRange::end) - ranges.begin());
  const size_t first = std::min(position - std::min(position, kMaxAvailableRangeCount / 4),
                                ranges.size() - kMaxAvailableRangeCount);
  GenerationSet selection;
  selection.add_ranges(ranges.subspan(first, kMaxAvailableRangeCount));
  return selection;
}

GenerationSet list_pending_generations(const Pit& pit, const ContentId& content_id) {
  GenerationSet generations;
  const Pit::EntryMap& entries = pit.get_entries();
  for (auto entry = entries.lower_bound({content_id, 0});
       entry != entries.end() && entry->first.content_id == content_id; ++entry) {
    const GenerationIndex index = entry->first.index;
    if (!entry->second.get_demands().empty()) generations.add_range({index, index + 1});
  }
  return generations;
}

}  // namespace

bool AvailabilityService::Content::has_divergent_readers() const {
  return divergence_score >= kMinDivergenceScore;
}

void AvailabilityService::Content::evaluate_use(size_t console_count) {
  const bool is_divergent =
      static_cast<double>(used_slice_count) < kMinUsedFraction * static_cast<double>(offered_slice_count);
  divergence_score = is_divergent ? divergence_score + ((console_count - 1) * (console_count - 1)) : 0;
  fetched_slice_count = offered_slice_count = used_slice_count = 0;
}

GenerationIndex AvailabilityService::Content::get_position() const {
  std::vector<GenerationIndex> indexes(missed_indexes.begin(), missed_indexes.end());
  std::ranges::sort(indexes);
  return indexes[indexes.size() / 2];
}

void AvailabilityService::record_miss(TimePoint now, const GenerationKey& key, const PitEntry& entry) {
  const uint64_t size_bytes = entry.get_manifest()->size_bytes;
  if (entry.is_hash_page() || size_bytes < Consumer::kMinUnorderedRange * kGenerationBytes) return;
  Content& content = contents_[key.content_id];
  content.size_bytes = size_bytes;
  content.miss_time = now;
  content.missed_indexes.push_back(key.index);
  if (content.missed_indexes.size() > kMissesPerPosition) content.missed_indexes.pop_front();
  if (contents_.size() > kMaxContentCount)
    contents_.erase(
        std::ranges::min_element(contents_, {}, [](const auto& item) { return item.second.miss_time; }));
}

void AvailabilityService::record_arrival(TimePoint now, const GenerationKey& key, const PitEntry& entry,
                                         const StripeCounts& ranks) {
  const auto item = contents_.find(key.content_id);
  if (item == contents_.end()) return;
  Content& content = item->second;
  content.miss_time = now;
  const size_t console_count = pit_->get_weights().get_console_count(key.content_id);
  const UpstreamStatus upstream = consumer_->get_upstream_status(key.content_id);
  if (upstream.has_backlog) content.backlog_end_time = now + kReaderLifetime;
  content.is_measuring = !content.has_divergent_readers() && console_count > 1 &&
                         (upstream.has_backlog || upstream.has_scarce_hop);
  if (!content.is_measuring) return;
  if (content.fetched_slice_count >= kSlicesPerEvaluation) content.evaluate_use(console_count);
  const auto& earlier_source = entry.get_partial_source();
  const size_t slice_count =
      sum_counts(ranks) -
      std::min(sum_counts(ranks), earlier_source ? sum_counts(earlier_source->get_ranks()) : 0);
  content.fetched_slice_count += slice_count;
  content.offered_slice_count += slice_count * console_count;
}

void AvailabilityService::record_answer(const Demand& demand) {
  const auto item = contents_.find(demand.interest.key.content_id);
  if (item != contents_.end() && item->second.is_measuring && demand.client_address)
    item->second.used_slice_count += sum_counts(demand.interest.counts);
}

std::optional<Bytes> AvailabilityService::answer_request(TimePoint now, ByteSpan request) {
  using Kind = AvailabilityMessage::Kind;
  const std::optional<AvailabilityMessage> message = parse_availability_message(request);
  if (!message) return std::nullopt;
  std::erase_if(contents_, [now](const auto& item) { return now > item.second.miss_time + kReaderLifetime; });
  const auto item = contents_.find(message->key.content_id);
  if (message->kind == Kind::kPosition && item != contents_.end())
    return propose_position(message->key, item->second);
  if (message->kind != Kind::kQuery && message->kind != Kind::kRouterQuery &&
      message->kind != Kind::kSelectingQuery)
    return std::nullopt;
  if (item == contents_.end() || !evaluate_query(now, *message, item->second))
    return encode_availability_message({{message->key.content_id, 0}, Kind::kAnyOrder});
  auto& [content_id, content] = *item;
  if (now >= content.answer_expiry_time) {
    content.cached = context_->list_cached_generations(content_id);
    content.answer = make_answer(content_id, content);
    content.answer_expiry_time = now + kAnswerLifetime;
  }
  if (message->kind != Kind::kRouterQuery) return encode_availability_message(content.answer);
  AvailabilityMessage answer = content.answer;
  answer.cached = select_next_ranges(content.cached, message->key.index);
  return encode_availability_message(answer);
}

// Consoles that read together need only one pass through any cache, and keep their coded shares.
bool AvailabilityService::evaluate_query(TimePoint now, const AvailabilityMessage& query, Content& content) {
  if (content.has_divergent_readers()) return true;
  if (query.kind != AvailabilityMessage::Kind::kQuery) {
    return now < content.backlog_end_time || is_cache_scarce() ||
           !consumer_->list_upstream_generations(query.key.content_id).is_empty();
  }
  if (!is_cache_scarce()) return false;
  if (!content.has_distant_reader && !context_->is_cached(query.key)) {
    content.has_distant_reader =
        std::abs(int64_t{query.key.index} - int64_t{content.get_position()}) > int64_t{kMissesPerPosition};
  }
  return content.has_distant_reader;
}

bool AvailabilityService::is_cache_scarce() const {
  uint64_t size_bytes = 0;
  for (const auto& [content_id, content] : contents_) size_bytes += content.size_bytes;
  return size_bytes > context_->get_cache_size();
}

AvailabilityMessage AvailabilityService::make_answer(const ContentId& content_id,
                                                     const Content& content) const {
  const UpstreamStatus upstream = consumer_->get_upstream_status(content_id);
  const bool is_evicting = is_cache_scarce();
  return {.key = {content_id, content.missed_indexes.back() + 1},
          .kind = AvailabilityMessage::Kind::kAvailability,
          .cached = select_long_ranges(content.cached, is_evicting ? kMinRunLength : 1),
          .pending = select_long_ranges(list_pending_generations(*pit_, content_id), 1),
          .upstream = select_long_ranges(consumer_->list_upstream_generations(content_id), 1),
          .upstream_latency = upstream.max_latency,
          .upstream_rate_pps = static_cast<uint32_t>(std::min<double>(upstream.rate_pps, UINT32_MAX)),
          .is_cache_scarce = is_evicting};
}

std::optional<Bytes> AvailabilityService::propose_position(const GenerationKey& start,
                                                           const Content& content) const {
  if (!is_cache_scarce()) return std::nullopt;
  const GenerationIndex index = content.get_position();
  // A reader that is closer behind finds its generations cached.
  if (index < start.index + (context_->get_cache_size() / kGenerationBytes / 4)) return std::nullopt;
  return encode_availability_message({{start.content_id, index}});
}

}  // namespace rankcast
