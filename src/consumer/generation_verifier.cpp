#include "consumer/generation_verifier.hpp"

#include <utility>

#include "wire/key_message.hpp"

namespace rankcast {
namespace {

// Each kept attempt holds a generation's memory, and one is enough to identify a face.
constexpr size_t kMaxFailedAttempts = 16;

// It is reached if over a fifth of the corrections fail, and suspends them. Rare successes would otherwise
// keep a fetch from timing out while it downloads many times the content's size.
constexpr int kMaxCorrectionPenalty = 16;
constexpr int kFailedCorrectionPenalty = 4;

// The first retries try other faces at once. Later ones slow down, because every face is evidently faulty.
Duration get_retry_delay(uint32_t failure_count) {
  return failure_count <= 2 ? Duration{} : apply_doublings(10ms, failure_count, 7);
}

void start_correction(GenerationFetch& fetch) {
  DecodeAttempt& attempt = *fetch.attempt;
  const std::shared_ptr<const Generation> decoded = std::move(attempt.decoded);
  attempt.locator =
      std::make_unique<ErrorLocator>(decoded->get_size(), attempt.decoder.list_slices(*decoded));
  fetch.target_ranks = fetch.full_ranks;
}

}  // namespace

GenerationVerifier::Outcome GenerationVerifier::verify_generation(TimePoint now, GenerationFetch& fetch,
                                                                  const Digest& expected_hash) {
  DecodeAttempt& attempt = *fetch.attempt;
  const bool is_correction = std::exchange(attempt.locator, nullptr) != nullptr;
  Outcome outcome;
  outcome.is_correct = std::exchange(attempt.hash, std::nullopt) == expected_hash ||
                       faces_->get_options().hooks.payload_mode == PayloadMode::kOmitted;
  if (outcome.is_correct) {
    handle_match(now, fetch, outcome);
    return outcome;
  }
  attempt.mismatch_time = now;
  report_mismatch(now, fetch, outcome);
  if (is_correction) {
    correction_penalty_ = std::min(correction_penalty_ + kFailedCorrectionPenalty, kMaxCorrectionPenalty);
    correction_retry_time_ = now + Quarantine::kInitialDuration;
  } else {
    fetch.retry_time = now + get_retry_delay(++fetch.failure_count);
  }
  if (!is_correction && should_correct_attempt(now, fetch)) {
    start_correction(fetch);
  } else {
    discard_attempt(fetch);
  }
  return outcome;
}

void GenerationVerifier::handle_match(TimePoint now, const GenerationFetch& fetch, Outcome& outcome) {
  ++counters_->generations_verified;
  correction_penalty_ = std::max(0, correction_penalty_ - 1);
  const DecodeAttempt* failed = fetch.failed_attempt.get();
  if (failed == nullptr) return;
  for (const uint16_t source_tag :
       failed->decoder.find_corrupt_slices(*failed->decoded, *fetch.attempt->decoded))
    blame_source(now, *failed, source_tag, outcome);
}

void GenerationVerifier::report_mismatch(TimePoint now, const GenerationFetch& fetch, Outcome& outcome) {
  ++counters_->verification_failures;
  const std::vector<DecodeAttempt::Source>& sources = fetch.attempt->sources;
  for (const DecodeAttempt::Source& source : sources) {
    faces_->send_message(source.face_id, MessageChannel::kIntegrity, encode_key_message(fetch.key));
  }
  if (sources.size() == 1) blame_source(now, *fetch.attempt, 0, outcome);
}

// A quarantined hop is usable only if no other works. If 1% of its slices are wrong, so are 9 of 10 attempts.
bool GenerationVerifier::should_correct_attempt(TimePoint now, const GenerationFetch& fetch) {
  if (correction_penalty_ >= kMaxCorrectionPenalty && now < correction_retry_time_) return false;
  const auto is_quarantined = [now](const NextHop* hop) {
    return hop != nullptr && hop->is_quarantined(now);
  };
  const HopList hops = hops_->list_usable_hops(now, *fetch.content);
  // An overloaded hop is unusable only until one of its requests ends.
  if (hops.empty()) {
    return std::ranges::any_of(fetch.attempt->sources, is_quarantined,
                               [this](const auto& source) { return hops_->find_hop(source.face_id); });
  }
  return std::ranges::any_of(hops, is_quarantined);
}

void GenerationVerifier::discard_attempt(GenerationFetch& fetch) {
  std::unique_ptr<DecodeAttempt> attempt = std::move(fetch.attempt);
  if (attempt->sources.size() > 1 && !fetch.failed_attempt && failed_attempt_count_ < kMaxFailedAttempts) {
    fetch.failed_attempt = std::move(attempt);
    ++failed_attempt_count_;
  }
}

void GenerationVerifier::blame_source(TimePoint now, const DecodeAttempt& attempt, uint16_t source_tag,
                                      Outcome& outcome) {
  const DecodeAttempt::Source& source = attempt.sources[source_tag];
  ++counters_->slices_corrupt;
  NextHop* hop = hops_->find_or_add_hop(source.face_id);
  if (hop == nullptr) return;
  outcome.blamed_hops.push_back(hop);
  const Quarantine::Change change =
      hop->quarantine.record_wrong_slice(now, attempt.mismatch_time, source.is_verified);
  if (change != Quarantine::Change::kNone) outcome.quarantined_hops.emplace_back(hop, change);
  if (change == Quarantine::Change::kStarted) ++counters_->quarantines;
}

void GenerationVerifier::release_failed_attempt(GenerationFetch& fetch) {
  if (fetch.failed_attempt) --failed_attempt_count_;
  fetch.failed_attempt.reset();
}

}  // namespace rankcast
