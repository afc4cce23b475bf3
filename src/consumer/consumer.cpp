#include "consumer/consumer.hpp"

#include <ranges>
#include <utility>

#include "consumer/client_strategy.hpp"
#include "consumer/generation_hasher.hpp"
#include "consumer/generation_selector.hpp"
#include "consumer/generation_starter.hpp"
#include "consumer/generation_verifier.hpp"
#include "consumer/range_handover.hpp"
#include "consumer/router_strategy.hpp"
#include "consumer/slice_receiver.hpp"

namespace rankcast {
namespace {

// The period at which moves are considered and blocked demand is retried. It is the consumer's only timer.
constexpr Duration kCheckInterval = 10ms;

// The search for moves visits every request. This keeps it near 2% of a core when there are thousands.
constexpr Duration kMoveIntervalPerRequest = 30us;

std::unique_ptr<ForwardingStrategy> make_strategy(NextHopTable& hops, const ForwardingContext* context) {
  if (context == nullptr) return std::make_unique<ClientStrategy>(hops);
  return std::make_unique<RouterStrategy>(hops, *context);
}

}  // namespace

/// Owns the parts, runs them in order, and reports results to the delegate.
class Consumer::Implementation {
 public:
  Implementation(FaceTable& faces, ConsumerDelegate& delegate, const ConsumerOptions& options)
      : delegate_(&delegate),
        tables_{&faces, options, NextHopTable(faces, delegate), RequestTable(faces),
                FetchTable(options, [this](GenerationFetch& fetch) { release_fetch(fetch); })},
        verifier_(faces, tables_.hops, tables_.counters),
        sender_(tables_, *strategy_, delegate) {}

  TimePoint poll(TimePoint now);

 private:
  friend class Consumer;

  void release_fetch(GenerationFetch& fetch);
  void refresh_routes(TimePoint now);
  void run_periodic_check(TimePoint now);
  void update_fetch(TimePoint now, GenerationFetch& fetch);
  void remove_satisfied_requests(TimePoint now, const GenerationFetch& fetch);
  void verify_fetch(TimePoint now, GenerationFetch& fetch);
  void remove_slices(ContentFetch& content, const NextHop& hop);
  void deliver_generation(TimePoint now, GenerationFetch& fetch,
                          std::shared_ptr<const Generation> generation);

  ConsumerDelegate* delegate_;
  ConsumerTables tables_;
  GenerationVerifier verifier_;
  GenerationHasher hasher_{tables_};
  SliceReceiver receiver_{tables_};
  std::unique_ptr<ForwardingStrategy> strategy_ =
      make_strategy(tables_.hops, tables_.options.forwarding_context);
  InterestSender sender_;
  AvailabilityTracker tracker_{tables_};
  GenerationStarter starter_{tables_, *strategy_, sender_, tracker_};
  bool has_stale_routes_ = false;
  TimePoint last_poll_time_;
  TimePoint next_move_time_;
};

void Consumer::Implementation::release_fetch(GenerationFetch& fetch) {
  tables_.requests.remove_requests(fetch);
  verifier_.release_failed_attempt(fetch);
  tables_.needs_scheduling = true;
}

TimePoint Consumer::Implementation::poll(TimePoint now) {
  last_poll_time_ = now;
  for (const GenerationKey& key : std::exchange(tables_.new_decoder_keys, {}))
    delegate_->handle_decoder_created(key);
  const bool is_check_due = now >= tables_.next_check_time || has_stale_routes_;
  if (is_check_due || tables_.needs_scheduling || tables_.fetches.has_update()) {
    tables_.hops.refresh_hops();
    if (std::exchange(has_stale_routes_, false)) refresh_routes(now);
    if (is_check_due) {
      tables_.next_check_time = now + kCheckInterval;
      sender_.abandon_silent_hops(now);
      sender_.expire_cancellations(now);
      tables_.hops.update_waits(now, tables_.requests.get_requests());
      strategy_->update_estimates();
      sender_.retry_blocked_fetches();
      starter_.add_cached_requests();
    }
    do {
      while (GenerationFetch* fetch = tables_.fetches.take_update()) update_fetch(now, *fetch);
      hasher_.flush_fetches(now);
      if (!tables_.fetches.has_update()) starter_.start_generations(now);
    } while (tables_.fetches.has_update());
    tables_.needs_scheduling = false;
    if (is_check_due) run_periodic_check(now);
  }
  if (has_stale_routes_) return now;
  return tables_.fetches.get_contents().empty() ? kNoDeadline : tables_.next_check_time;
}

void Consumer::Implementation::refresh_routes(TimePoint now) {
  for (auto& [content_id, content] : tables_.fetches.get_contents()) {
    const std::optional<Route> previous_route = std::exchange(content.route, std::nullopt);
    if (!previous_route || *previous_route == tables_.hops.get_route(content)) continue;
    for (auto& [index, fetch] : content.generations) fetch.rejections = {};
  }
  for (const auto& [tag, request] : tables_.requests.get_requests()) {
    // An answered request depends on no further router, so it cannot be part of a loop.
    if (request.state == OutstandingRequest::State::kAnswered) continue;
    ContentFetch& content = *request.fetch->content;
    if (request.level.distance > tables_.hops.get_route(content).distance ||
        (request.level.detour_budget == 0 && !tables_.hops.is_next_hop(content, request.hop->face_id)))
      tables_.requests.cancel_request(now, tag);
  }
}

void Consumer::Implementation::run_periodic_check(TimePoint now) {
  const auto list_hops = [this, now](const GenerationFetch& fetch) {
    return strategy_->select_hops(now, fetch);
  };
  if (now >= next_move_time_) {
    next_move_time_ = now + (kMoveIntervalPerRequest * std::ssize(tables_.requests.get_requests()));
    for (const Move& move : select_requests_to_move(now, tables_.requests.get_requests(), list_hops))
      sender_.move_request(now, move);
  }
  while (const auto duplicate = select_duplicate(now, tables_.requests.get_requests(), list_hops)) {
    if (!sender_.send_duplicate(now, *duplicate)) break;
  }
  tables_.fetches.remove_idle_contents();
}

void Consumer::Implementation::update_fetch(TimePoint now, GenerationFetch& fetch) {
  if (fetch.is_expedited) sender_.expedite_requests(now, fetch);
  if (fetch.cached_page) {
    deliver_generation(now, fetch, fetch.cached_page);
  } else if (fetch.get_ranks() == fetch.full_ranks) {
    remove_satisfied_requests(now, fetch);
    verify_fetch(now, fetch);
  } else if (should_reselect(now, fetch, tables_.hops)) {
    tables_.fetches.return_unordered_generation(fetch);
  } else if (sum_counts(fetch.get_unassigned_counts()) > 0) {
    sender_.assign_urgent_demand(now, fetch);
  } else if (!fetch.has_outstanding_demand()) {
    tables_.requests.remove_requests(fetch);
    tables_.fetches.set_stage(fetch, GenerationFetch::Stage::kPartial);
    const GenerationKey key = fetch.key;
    if (fetch.attempt)
      delegate_->handle_partial_generation(now, key, fetch.attempt->decoder.make_partial_generation());
  }
}

// The slices of a quarantined hop are likely to be wrong, so reservations stay until the verification.
void Consumer::Implementation::remove_satisfied_requests(TimePoint now, const GenerationFetch& fetch) {
  if (fetch.request_tags.empty()) return;
  const bool is_suspect =
      std::ranges::any_of(fetch.attempt->sources, [&](const DecodeAttempt::Source& source) {
        const NextHop* hop = tables_.hops.find_hop(source.face_id);
        return hop != nullptr && hop->is_quarantined(now);
      });
  const std::vector<uint64_t> tags = fetch.request_tags;
  for (const uint64_t tag : std::views::reverse(tags)) {
    if (!is_suspect || tables_.requests.get_request(tag).kind != RequestKind::kReservation)
      tables_.requests.remove_request(tag);
  }
}

void Consumer::Implementation::verify_fetch(TimePoint now, GenerationFetch& fetch) {
  if (!fetch.attempt->decoded) hasher_.add_fetch(now, fetch);
  if (!fetch.expected_hash || !fetch.attempt->hash) return;
  const Digest expected_hash = *fetch.expected_hash;
  const GenerationVerifier::Outcome outcome = verifier_.verify_generation(now, fetch, expected_hash);
  if (outcome.is_correct) {
    receiver_.record_verification(now);
    deliver_generation(now, fetch, fetch.attempt->decoded);
  } else {
    for (const NextHop* hop : outcome.blamed_hops) receiver_.record_mismatch(now, *hop);
    tables_.fetches.queue_update(fetch);
  }
  for (const auto& [hop, change] : outcome.quarantined_hops) {
    for (auto& [content_id, content] : tables_.fetches.get_contents()) {
      // Repeated removals would undo the progress of a hop that stays in use.
      if (change == Quarantine::Change::kStarted ||
          std::ranges::count(tables_.hops.list_usable_hops(now, content), hop) == 0)
        remove_slices(content, *hop);
    }
    for (const auto& [tag, request] : tables_.requests.get_requests()) {
      if (request.hop == hop) tables_.requests.cancel_request(now, tag);
    }
    delegate_->handle_quarantine(now, hop->face_id, hop->quarantine.get_end_time());
  }
}

// Other hops would otherwise complete each generation that has a wrong slice, and then supply it again.
void Consumer::Implementation::remove_slices(ContentFetch& content, const NextHop& hop) {
  tables_.abandon_requests([&](const OutstandingRequest& request) {
    return request.hop == &hop && request.fetch->content == &content;
  });
  for (auto& [index, fetch] : content.generations) {
    if (!fetch.is_in_progress() || !fetch.is_held_by(hop) || fetch.attempt->locator || fetch.attempt->decoded)
      continue;
    fetch.attempt->remove_slices(hop.face_id);
    tables_.fetches.queue_update(fetch);
  }
}

void Consumer::Implementation::deliver_generation(TimePoint now, GenerationFetch& fetch,
                                                  std::shared_ptr<const Generation> generation) {
  const GenerationKey key = fetch.key;
  const bool is_requested = fetch.is_requested || fetch.is_in_range;
  if (fetch.is_in_range) tracker_.send_queries(now, fetch);
  tables_.fetches.complete_fetch(fetch, generation);
  if (is_requested) delegate_->handle_generation(now, key, std::move(generation));
}

Consumer::Consumer(FaceTable& faces, ConsumerDelegate& delegate, const ConsumerOptions& options)
    : implementation_(std::make_unique<Implementation>(faces, delegate, options)) {}

Consumer::~Consumer() = default;

void Consumer::request_generation(const std::shared_ptr<const Manifest>& manifest, GenerationIndex index,
                                  const GenerationRequest& request) {
  ConsumerTables& tables = implementation_->tables_;
  GenerationFetch& fetch = tables.fetches.find_or_add_fetch(tables.fetches.find_or_add_content(manifest),
                                                            index, request.queue_position);
  fetch.is_requested = true;
  if (request.is_latency_bound) fetch.has_latency_bound_demand = true;
  if (request.stall_time < fetch.stall_time) {
    tables.fetches.mark_expedited(fetch, request.stall_time);
    tables.needs_scheduling = true;
  }
  const StripeCounts previous_ranks = fetch.target_ranks;
  const StripeCounts ranks = request.required_ranks.value_or(fetch.full_ranks);
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    fetch.target_ranks[stripe] = std::clamp(ranks[stripe], previous_ranks[stripe], fetch.full_ranks[stripe]);
  }
  if (fetch.stage == GenerationFetch::Stage::kPending) {
    if (request.partial_source != nullptr && !fetch.attempt && !fetch.has_sent_interest)
      implementation_->receiver_.restore_decoder(fetch, *request.partial_source);
    implementation_->starter_.add_request(fetch.key);
  } else if (fetch.target_ranks != previous_ranks || fetch.stage == GenerationFetch::Stage::kSuspended) {
    tables.fetches.start_generation(fetch);
    tables.fetches.queue_update(fetch);
  } else {
    return;
  }
  tables.needs_scheduling = true;
}

void Consumer::request_range(const std::shared_ptr<const Manifest>& manifest, GenerationIndex begin,
                             GenerationIndex end) {
  if (begin >= end) return;
  ContentFetch& content = implementation_->tables_.fetches.find_or_add_content(manifest);
  if (end - begin >= kMinUnorderedRange) {
    content.unordered_generations.add_range({begin, end});
  } else {
    content.ranges.push_back({begin, end});
  }
  content.add_range_bytes((end - begin) * kGenerationBytes);
  implementation_->tables_.needs_scheduling = true;
}

void Consumer::watch_scarcity(const ContentId& content_id, ScarcityHandler handler) {
  implementation_->tracker_.add_watcher(content_id, std::move(handler));
}

void Consumer::pause_ranges(const ContentId& content_id) {
  if (ContentFetch* content = implementation_->tables_.fetches.find_content(content_id))
    content->is_paused = true;
}

void Consumer::resume_ranges(const ContentId& content_id) {
  if (ContentFetch* content = implementation_->tables_.fetches.find_content(content_id);
      content != nullptr && content->is_paused) {
    content->is_paused = false;
    implementation_->tables_.needs_scheduling = true;
  }
}

void Consumer::suspend_generation(const GenerationKey& key) {
  GenerationFetch* fetch = implementation_->tables_.fetches.find_fetch(key);
  if (fetch == nullptr || fetch->stage == GenerationFetch::Stage::kPartial) return;
  if (fetch->content->layout.is_hash_page(key.index)) {
    cancel_generation(key);
    return;
  }
  implementation_->tables_.requests.remove_requests(*fetch);
  implementation_->tables_.fetches.suspend_fetch(*fetch);
  implementation_->tables_.needs_scheduling = true;
}

void Consumer::demote_generation(TimePoint now, const GenerationKey& key) {
  ConsumerTables& tables = implementation_->tables_;
  GenerationFetch* fetch = tables.fetches.find_fetch(key);
  if (fetch == nullptr) return;
  FetchTable::clear_expedited(*fetch);
  for (const uint64_t tag : fetch->request_tags) {
    const OutstandingRequest& request = tables.requests.get_request(tag);
    if (request.is_expedited && request.state == OutstandingRequest::State::kWaiting)
      tables.requests.cancel_request(now, tag);
  }
}

void Consumer::cancel_generation(const GenerationKey& key) {
  if (GenerationFetch* fetch = implementation_->tables_.fetches.find_fetch(key)) {
    fetch->is_requested = false;
    implementation_->tables_.fetches.remove_fetch_if_unused(*fetch);
  }
}

std::optional<ContentRange> Consumer::take_range(TakenGenerations selection,
                                                 const RangeLimit& get_range_end) {
  return take_content_range(implementation_->tables_.fetches, selection, get_range_end);
}

void Consumer::cancel_content(const ContentId& content_id) {
  implementation_->tracker_.remove_watcher(content_id);
  if (ContentFetch* content = implementation_->tables_.fetches.find_content(content_id))
    implementation_->tables_.fetches.remove_content(*content);
}

void Consumer::set_max_active_generations(size_t count) {
  implementation_->tables_.fetches.set_max_active_generations(count);
}

size_t Consumer::get_max_active_generations() const {
  return implementation_->tables_.fetches.get_max_active_generations();
}

size_t Consumer::estimate_generations_in_flight() const {
  return implementation_->tables_.hops.estimate_generations_in_flight();
}

void Consumer::invalidate_routes() { implementation_->has_stale_routes_ = true; }
TimePoint Consumer::poll(TimePoint now) { return implementation_->poll(now); }
TimePoint Consumer::get_last_progress_time() const { return implementation_->receiver_.get_progress_time(); }

bool Consumer::can_wait_for(const GenerationKey& key, WaitLevel level) const {
  ConsumerTables& tables = implementation_->tables_;
  const GenerationFetch* fetch = tables.fetches.find_fetch(key);
  return fetch == nullptr || std::ranges::all_of(fetch->request_tags, [&](uint64_t tag) {
           const OutstandingRequest& request = tables.requests.get_request(tag);
           return request.level < level || request.state == OutstandingRequest::State::kAnswered ||
                  request.is_cancelled;
         });
}

UpstreamStatus Consumer::get_upstream_status(const ContentId& content_id) const {
  ConsumerTables& tables = implementation_->tables_;
  ContentFetch* content = tables.fetches.find_content(content_id);
  if (content == nullptr) return {};
  UpstreamStatus status{.has_backlog = !content->pending.empty()};
  for (const NextHop* hop : tables.hops.list_usable_hops(implementation_->last_poll_time_, *content)) {
    status.max_latency = std::max(status.max_latency, hop->get_latency());
    status.rate_pps += hop->get_rate_pps();
    status.has_scarce_hop |= content->find_available_set(hop->face_id) != nullptr;
  }
  return status;
}

GenerationSet Consumer::list_upstream_generations(const ContentId& content_id) const {
  GenerationSet generations;
  ContentFetch* content = implementation_->tables_.fetches.find_content(content_id);
  if (content == nullptr) return generations;
  for (const auto& [face_id, source] : content->sources) {
    if (!source.available || !implementation_->tables_.hops.is_next_hop(*content, face_id)) continue;
    generations.add_ranges(source.available->get_ranges());
    generations.add_ranges(source.upstream.get_ranges());
  }
  return generations;
}

std::shared_ptr<const Generation> Consumer::find_hash_page(const GenerationKey& key) const {
  return implementation_->tables_.fetches.find_page(key);
}

NextHopStatus Consumer::get_next_hop_status(FaceId face_id) const {
  const NextHop* hop = implementation_->tables_.hops.find_hop(face_id);
  if (hop == nullptr) return {};
  const auto has_scarce_uplink = [face_id](const ContentFetch& content) {
    return content.find_available_set(face_id) != nullptr && !content.sources.at(face_id).is_cache_scarce;
  };
  return {hop->last_nack_reason,
          hop->is_quarantined(implementation_->last_poll_time_),
          hop->innovative_slice_count,
          hop->dependent_slice_count,
          hop->last_innovative_slice_time,
          hop->request_count > 0,
          hop->is_up && hop->request_count > 0 && hop->waiting_count == hop->request_count,
          hop->mean_wait,
          std::ranges::any_of(std::views::values(implementation_->tables_.fetches.get_contents()),
                              has_scarce_uplink)};
}

const ConsumerCounters& Consumer::get_counters() const { return implementation_->tables_.counters; }

void Consumer::collect_metrics(MetricList& metrics) const {
  const ConsumerCounters& counters = get_counters();
  metrics.add_counter("rankcast_slices_received_total", "Slices received.", counters.slices_received);
  metrics.add_counter("rankcast_slices_non_innovative_total", "Received slices that added no rank.",
                      counters.slices_non_innovative);
  metrics.add_counter("rankcast_slices_corrupt_total", "Received slices that were identified as wrong.",
                      counters.slices_corrupt);
  metrics.add_counter("rankcast_interests_sent_total", "Interests sent upstream.", counters.interests_sent);
  metrics.add_counter("rankcast_interests_retried_total",
                      "Interests sent after the first ones for a generation.", counters.interests_retried);
  metrics.add_counter("rankcast_generations_verified_total", "Decoded generations that matched their hashes.",
                      counters.generations_verified);
  metrics.add_counter("rankcast_verification_failures_total",
                      "Decoded generations that did not match their hashes.", counters.verification_failures);
  metrics.add_counter("rankcast_quarantines_total", "Quarantines of faces that sent wrong slices.",
                      counters.quarantines);
  metrics.add_gauge("rankcast_active_generations", "Generations that are being received.",
                    implementation_->tables_.fetches.get_active_count());
}

}  // namespace rankcast
