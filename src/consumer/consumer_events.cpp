// The consumer's face callbacks.
#include "consumer/consumer_implementation.hpp"

namespace rankcast {
namespace {

// Records the end of a request's wait, which is zero for a cache hit.
void mark_answered(TimePoint now, OutstandingRequest& request) {
  if (request.state == OutstandingRequest::State::kAnswered) return;
  const Duration wait =
      request.state == OutstandingRequest::State::kWaiting ? request.get_wait(now) : Duration{};
  request.state = OutstandingRequest::State::kAnswered;
  request.answer_time = now;
  Duration& mean_wait = request.hop->mean_wait;
  mean_wait += (wait - mean_wait) / (wait > mean_wait ? 2 : 16);
}

bool add_slice(DecodeAttempt& attempt, const DecodeAttempt::Source& source, const ReceivedSlice& slice) {
  const auto source_tag =
      static_cast<uint16_t>(std::ranges::find(attempt.sources, source) - attempt.sources.begin());
  const bool is_innovative =
      slice.coefficients.empty()
          ? attempt.decoder.add_slice(slice.stripe, slice.seed, slice.payload, source_tag)
          : attempt.decoder.add_slice(slice.stripe,
                                      ByteReader(slice.coefficients).read_array<kGenerationSize>(),
                                      slice.payload, source_tag);
  if (is_innovative && source_tag == attempt.sources.size()) attempt.sources.push_back(source);
  return is_innovative;
}

}  // namespace

void Consumer::Implementation::handle_face_up(TimePoint now, FaceId face_id) {
  if (hops_.find_hop(face_id) != nullptr) next_check_time_ = now;
}

void Consumer::Implementation::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  abandon_requests(face_id);
}

void Consumer::Implementation::handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) {
  if (state == FaceState::kUp) {
    handle_face_up(now, face_id);
  } else {
    abandon_requests(face_id);
  }
}

void Consumer::Implementation::abandon_requests(FaceId face_id) {
  if (hops_.find_hop(face_id) == nullptr) return;
  const RequestTable::Requests& requests = requests_.get_requests();
  for (auto entry = requests.begin(); entry != requests.end();) {
    const auto& [tag, request] = *entry++;
    if (request.hop->face_id != face_id) continue;
    fetches_.queue_update(*request.fetch);
    requests_.remove_request(tag);
  }
  needs_scheduling_ = true;
}

void Consumer::Implementation::handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) {
  OutstandingRequest& request = requests_.get_request(tag);
  GenerationFetch& fetch = *request.fetch;
  NextHop& hop = *request.hop;
  mark_answered(now, request);
  hop.last_nack_reason.reset();
  hop.last_slice_time = now;
  // A neighbor that answers a verified_only Interest vouches for the slice, whatever form it has.
  const DecodeAttempt::Source source{hop.face_id, slice.coefficients.empty() || request.verified_only};
  requests_.count_slice(tag, slice.stripe);

  if (!fetch.attempt) {
    if (lacks_decoder(fetch)) {
      handle_late_slice(hop.face_id);
      if (fetch.request_tags.empty()) fetches_.queue_update(fetch);
      return;
    }
    fetch.attempt = std::make_unique<DecodeAttempt>(
        fetch.content->layout.get_generation_size(fetch.key.index), faces_->get_options().payload_mode);
  }
  ++counters_.slices_received;
  const bool is_innovative = add_slice(*fetch.attempt, source, slice);
  if (!is_innovative) {
    ++hop.dependent_slice_count;
    ++counters_.slices_non_innovative;
    if (++fetch.non_innovative_count > kMaxChanceDependencies) fetch.moved_from = hop.face_id;
  } else {
    ++hop.innovative_slice_count;
    hop.last_innovative_slice_time = now;
    if (!has_unresolved_mismatch_) progress_time_ = now;
  }
  // A chance dependency is replaced at once. A series of them is replaced by one Interest when the requests
  // end.
  if (fetch.request_tags.empty() || fetch.attempt->decoder.is_complete() ||
      (!is_innovative && fetch.non_innovative_count <= kMaxChanceDependencies))
    fetches_.queue_update(fetch);
  needs_scheduling_ = needs_scheduling_ || hop.outstanding_slices + 1 == hop.window_slices;
}

void Consumer::Implementation::handle_late_slice(FaceId /*face_id*/) {
  ++counters_.slices_received;
  ++counters_.slices_non_innovative;
}

void Consumer::Implementation::handle_request_waiting(TimePoint /*now*/, uint64_t tag) {
  OutstandingRequest& request = requests_.get_request(tag);
  if (request.state == OutstandingRequest::State::kSent) request.state = OutstandingRequest::State::kWaiting;
}

void Consumer::Implementation::handle_request_ready(TimePoint now, uint64_t tag) {
  mark_answered(now, requests_.get_request(tag));
}

void Consumer::Implementation::handle_nack(TimePoint now, uint64_t tag, const Nack& nack) {
  const OutstandingRequest& request = requests_.get_request(tag);
  GenerationFetch& fetch = *request.fetch;
  if (nack.reason == NackReason::kCancelled && request.is_cancelled) {
    fetch.moved_from = request.hop->face_id;
    // Otherwise a face without Data keeps a low latency, and demand alternates between two such faces.
    request.hop->mean_wait = std::max(request.hop->mean_wait, request.get_delay(now));
  } else {
    (covers_content(nack.reason) ? fetch.content->rejections : fetch.rejections)
        .add_rejection(now, request.hop->face_id, nack);
    request.hop->last_nack_reason = nack.reason;
  }
  requests_.remove_request(tag);
  fetches_.queue_update(fetch);
}

}  // namespace rankcast
