#include "consumer/generation_verifier.hpp"

#include "wire/key_message.hpp"

namespace rankcast {
namespace {

// Each kept attempt holds a generation's memory, and one is enough to identify a face.
constexpr size_t kMaxFailedAttempts = 16;

// Doubles with each quarantine of the same face, up to 16 times this.
constexpr Duration kQuarantineDuration = 30s;

// Each report can change routes, so this limits flapping between two corrupting neighbors.
constexpr Duration kCorruptionReportInterval = 1s;

// The first retries try other faces at once. Later ones slow down, because every face is evidently faulty.
Duration get_retry_delay(uint32_t failure_count) {
  return failure_count <= 2 ? Duration{} : 10ms * (1U << std::min(failure_count, 7U));
}

}  // namespace

GenerationVerifier::Outcome GenerationVerifier::verify_generation(TimePoint now, GenerationFetch& fetch,
                                                                  const Digest& expected_hash) {
  const Generation& decoded = *fetch.attempt->decoded;
  Outcome outcome;
  outcome.is_correct = faces_->get_options().hooks.payload_mode == PayloadMode::kOmitted ||
                       compute_sha256(decoded.get_bytes()) == expected_hash;
  if (!outcome.is_correct) {
    handle_mismatch(now, fetch, outcome);
    return outcome;
  }
  ++counters_->generations_verified;
  if (const DecodeAttempt* failed = fetch.failed_attempt.get()) {
    for (const uint16_t source_tag : failed->decoder.find_corrupt_slices(*failed->decoded, decoded)) {
      blame_source(now, failed->sources[source_tag], outcome);
    }
  }
  return outcome;
}

void GenerationVerifier::handle_mismatch(TimePoint now, GenerationFetch& fetch, Outcome& outcome) {
  ++counters_->verification_failures;
  fetch.retry_time = now + get_retry_delay(++fetch.failure_count);
  std::unique_ptr<DecodeAttempt> attempt = std::move(fetch.attempt);
  for (const DecodeAttempt::Source& source : attempt->sources) {
    faces_->send_message(source.face_id, MessageChannel::kIntegrity, encode_key_message(fetch.key));
  }
  if (attempt->sources.size() == 1) {
    blame_source(now, attempt->sources.front(), outcome);
  } else if (!fetch.failed_attempt && failed_attempt_count_ < kMaxFailedAttempts) {
    fetch.failed_attempt = std::move(attempt);
    ++failed_attempt_count_;
  }
}

void GenerationVerifier::blame_source(TimePoint now, const DecodeAttempt::Source& source, Outcome& outcome) {
  ++counters_->slices_corrupt;
  NextHop* hop = hops_->find_or_add_hop(source.face_id);
  if (hop == nullptr) return;
  outcome.blamed_hops.push_back(hop);
  // An honest router can recode a wrong slice that it has had no way to check.
  hop->verified_only_end_time = now + kQuarantineDuration;
  if (!source.is_verified || now < hop->next_corruption_report_time) return;
  hop->next_corruption_report_time = now + kCorruptionReportInterval;
  outcome.quarantined_hops.push_back(hop);
  if (now < hop->quarantine_end_time) return;
  hop->quarantine_end_time = now + (kQuarantineDuration * (1 << std::min(hop->quarantine_count, 4)));
  ++hop->quarantine_count;
  ++counters_->quarantines;
}

void GenerationVerifier::release_failed_attempt(GenerationFetch& fetch) {
  if (fetch.failed_attempt) --failed_attempt_count_;
  fetch.failed_attempt.reset();
}

}  // namespace rankcast
