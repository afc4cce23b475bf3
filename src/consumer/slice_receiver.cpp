#include "consumer/slice_receiver.hpp"

#include <utility>

#include "coding/coefficients.hpp"

namespace rankcast {
namespace {

// A search ends only if it asks every detour before it asks one again.
constexpr Duration kMinDetourRetryDelay = 1s;

// No face has this ID, so a wrong slice of a cached partial result blames nobody.
constexpr DecodeAttempt::Source kRestoredSource{.face_id = FaceId{UINT64_MAX}};

// Records the end of a request's wait, which is zero for a cache hit.
void mark_answered(TimePoint now, OutstandingRequest& request) {
  if (request.state == OutstandingRequest::State::kAnswered) return;
  Duration wait{};
  if (request.state == OutstandingRequest::State::kWaiting) {
    wait = request.get_wait(now);
    request.ready_time = now;
    request.ready_slice_count = request.hop->get_slice_count();
  }
  request.state = OutstandingRequest::State::kAnswered;
  request.answer_time = now;
  request.hop->detour_backoff = {};
  Duration& mean_wait = request.hop->mean_wait;
  mean_wait += (wait - mean_wait) / (wait > mean_wait ? 2 : 16);
}

Coefficients get_coefficients(const ReceivedSlice& slice) {
  return slice.coefficients.empty() ? expand_seed(slice.seed)
                                    : ByteReader(slice.coefficients).read_array<kGenerationSize>();
}

bool add_tagged_slice(DecodeAttempt& attempt, uint16_t source_tag, const ReceivedSlice& slice) {
  if (attempt.locator)
    return attempt.locator->add_slice(slice.stripe, get_coefficients(slice), slice.payload, source_tag);
  return slice.coefficients.empty()
             ? attempt.decoder.add_slice(slice.stripe, slice.seed, slice.payload, source_tag)
             : attempt.decoder.add_slice(slice.stripe, get_coefficients(slice), slice.payload, source_tag);
}

bool add_slice(DecodeAttempt& attempt, const DecodeAttempt::Source& source, const ReceivedSlice& slice) {
  const auto source_tag =
      static_cast<uint16_t>(std::ranges::find(attempt.sources, source) - attempt.sources.begin());
  const bool is_innovative = add_tagged_slice(attempt, source_tag, slice);
  if (is_innovative && source_tag == attempt.sources.size()) attempt.sources.push_back(source);
  return is_innovative;
}

// Reading all stripes' counts just after writing one would wait for the stores of the payload
// (journal/cold-ingest.md).
bool is_last_slice(const GenerationFetch& fetch, StripeIndex stripe) {
  return (fetch.outstanding_counts[stripe] == 0 && !fetch.has_outstanding_demand()) ||
         (fetch.attempt->locator ? fetch.get_ranks() == fetch.full_ranks
                                 : fetch.attempt->decoder.is_complete());
}

}  // namespace

SliceReceiver::SliceReceiver(ConsumerTables& tables) : tables_(&tables) {
  tables.faces->add_listener(*this);
  tables.faces->set_slice_handler(*this);
}

void SliceReceiver::restore_decoder(GenerationFetch& fetch, const SliceSource& partial_source) {
  create_decoder(fetch);
  Coefficients coefficients{};
  std::array<uint8_t, kSliceBytes> payload{};
  const StripeCounts ranks = partial_source.get_ranks();
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    for (CoefficientSeed seed = 0; seed < ranks[stripe]; ++seed) {
      const SliceOutput output{seed, payload.data(), coefficients.data()};
      partial_source.encode_slices(stripe, {&output, 1});
      add_slice(*fetch.attempt, kRestoredSource, {stripe, seed, coefficients, payload});
    }
  }
}

void SliceReceiver::record_mismatch(TimePoint now, const NextHop& hop) {
  CorruptionPeriod& period =
      corruption_periods_.try_emplace(hop.node_id, CorruptionPeriod{now}).first->second;
  const TimePoint attempt_start_time = std::min(now, std::exchange(period.attempt_start_time, kNoDeadline));
  period.max_attempt_duration = std::max(period.max_attempt_duration, now - attempt_start_time);
}

void SliceReceiver::record_progress(TimePoint now, NodeId node_id) {
  const auto entry = corruption_periods_.find(node_id);
  if (entry == corruption_periods_.end()) {
    progress_time_ = now;
    return;
  }
  CorruptionPeriod& period = entry->second;
  period.attempt_start_time = std::min(period.attempt_start_time, now);
  progress_time_ = std::max(
      progress_time_, period.start_time + period.max_attempt_duration + (now - period.attempt_start_time));
}

void SliceReceiver::create_decoder(GenerationFetch& fetch) {
  fetch.attempt = std::make_unique<DecodeAttempt>(fetch.content->layout.get_generation_size(fetch.key.index),
                                                  tables_->faces->get_options().hooks.payload_mode);
  tables_->new_decoder_keys.push_back(fetch.key);
}

void SliceReceiver::handle_face_up(TimePoint now, FaceId face_id) {
  if (tables_->hops.find_hop(face_id) != nullptr) tables_->next_check_time = now;
}

void SliceReceiver::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  if (tables_->hops.find_hop(face_id) == nullptr) return;
  tables_->abandon_requests(
      [face_id](const OutstandingRequest& request) { return request.hop->face_id == face_id; });
}

void SliceReceiver::handle_face_liveness(TimePoint now, FaceId face_id, FaceState /*state*/) {
  handle_face_up(now, face_id);
}

void SliceReceiver::handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) {
  OutstandingRequest& request = tables_->requests.get_request(tag);
  GenerationFetch& fetch = *request.fetch;
  NextHop& hop = *request.hop;
  mark_answered(now, request);
  hop.last_nack_reason.reset();
  hop.last_slice_time = now;
  if (hop.is_impaired && request.kind == RequestKind::kDemand && request.remaining_total == 1)
    hop.is_impaired = request.get_overdue_time(now) > Duration{};
  // A neighbor that answers a verified_only Interest states that the slice is verified, in any form.
  const DecodeAttempt::Source source{hop.face_id, slice.coefficients.empty() || request.verified_only};
  if (hop.max_request_count && request.remaining_total == 1) {
    // The rejected generations continue before a new one starts.
    if (hop.request_count >= (*hop.max_request_count)++) tables_->next_check_time = now;
  }
  tables_->requests.count_slice(tag, slice.stripe);

  if (fetch.attempt && fetch.attempt->decoded) {  // A reservation can outlast the decoding.
    handle_late_slice(hop.face_id);
    return;
  }
  if (!fetch.attempt) create_decoder(fetch);
  ++tables_->counters.slices_received;
  const bool is_innovative = add_slice(*fetch.attempt, source, slice);
  if (!is_innovative) {
    ++hop.dependent_slice_count;
    ++tables_->counters.slices_non_innovative;
    if (++fetch.non_innovative_count > kMaxChanceDependencies) fetch.moved_from = hop.face_id;
  } else {
    ++hop.innovative_slice_count;
    hop.last_innovative_slice_time = now;
    record_progress(now, hop.node_id);
  }
  // A chance dependency is replaced at once. A series of them is replaced by one Interest when the requests
  // end.
  if (is_last_slice(fetch, slice.stripe) ||
      (!is_innovative && fetch.non_innovative_count <= kMaxChanceDependencies))
    tables_->fetches.queue_update(fetch);
  if (hop.outstanding_slices + 1 == hop.window_slices) tables_->needs_scheduling = true;
}

void SliceReceiver::handle_late_slice(FaceId /*face_id*/) {
  ++tables_->counters.slices_received;
  ++tables_->counters.slices_non_innovative;
}

// A spare slice replaces a chance dependency one round trip before the Interest for it is answered.
void SliceReceiver::handle_spare_slice(FaceId face_id, const GenerationKey& key, const ReceivedSlice& slice) {
  GenerationFetch* fetch = tables_->fetches.find_fetch(key);
  const bool is_useful = fetch != nullptr && fetch->attempt && fetch->non_innovative_count > 0 &&
                         fetch->failure_count == 0 && slice.coefficients.empty() &&
                         fetch->get_ranks()[slice.stripe] + 1 == fetch->full_ranks[slice.stripe];
  if (!is_useful || !add_slice(*fetch->attempt, {face_id, true}, slice)) {
    handle_late_slice(face_id);
    return;
  }
  ++tables_->counters.slices_received;
  tables_->fetches.queue_update(*fetch);
}

void SliceReceiver::handle_request_waiting(TimePoint /*now*/, uint64_t tag) {
  OutstandingRequest& request = tables_->requests.get_request(tag);
  if (request.state == OutstandingRequest::State::kSent) request.state = OutstandingRequest::State::kWaiting;
}

void SliceReceiver::handle_request_ready(TimePoint now, uint64_t tag) {
  mark_answered(now, tables_->requests.get_request(tag));
}

void SliceReceiver::handle_nack(TimePoint now, uint64_t tag, const Nack& nack) {
  const OutstandingRequest& request = tables_->requests.get_request(tag);
  GenerationFetch& fetch = *request.fetch;
  const bool is_detour = request.level.detour_budget > 0;
  if (nack.reason == NackReason::kCancelled && request.is_cancelled) {
    tables_->requests.finish_cancellation(now, tag);
  } else {
    (covers_content(nack.reason) ? fetch.content->rejections : fetch.rejections)
        .add_rejection(now, request.hop->face_id, nack);
    request.hop->last_nack_reason = nack.reason;
    if (nack.reason == NackReason::kOverloaded && tables_->options.forwarding_context == nullptr)
      request.hop->max_request_count = std::max<size_t>(1, request.hop->request_count - 1);
    if (is_detour) {
      fetch.rejections.add_rejection(now, request.hop->face_id, {nack.reason, kMinDetourRetryDelay});
      request.hop->detour_backoff.record_rejection(now);
    }
    tables_->requests.remove_request(tag);
  }
  tables_->fetches.queue_update(fetch);
}

}  // namespace rankcast
