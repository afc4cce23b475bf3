// Checks decoded generations against their hashes, identifies the faces that sent wrong slices, and
// quarantines them.
#pragma once

#include "consumer/next_hop_table.hpp"

namespace rankcast {

class GenerationVerifier {
 public:
  struct Outcome {
    bool is_correct = false;
    std::vector<const NextHop*> blamed_hops;  ///< They have sent wrong slices.
    std::vector<std::pair<const NextHop*, Quarantine::Change>> quarantined_hops;
  };

  GenerationVerifier(FaceTable& faces, NextHopTable& hops, ConsumerCounters& counters)
      : faces_(&faces), hops_(&hops), counters_(&counters) {}

  /// Verifies `fetch.attempt->hash`. After a mismatch the fetch needs slices again: check slices
  /// that correct the attempt, or a whole new attempt.
  Outcome verify_generation(TimePoint now, GenerationFetch& fetch, const Digest& expected_hash);

  /// Call it before `fetch` is destroyed.
  void release_failed_attempt(GenerationFetch& fetch);

 private:
  void handle_match(TimePoint now, const GenerationFetch& fetch, Outcome& outcome);
  void report_mismatch(TimePoint now, const GenerationFetch& fetch, Outcome& outcome);
  bool should_correct_attempt(TimePoint now, const GenerationFetch& fetch);
  void discard_attempt(GenerationFetch& fetch);
  void blame_source(TimePoint now, const DecodeAttempt& attempt, uint16_t source_tag, Outcome& outcome);

  FaceTable* faces_;
  NextHopTable* hops_;
  ConsumerCounters* counters_;
  size_t failed_attempt_count_ = 0;
  int correction_penalty_ = 0;  ///< Each verified generation subtracts 1.
  TimePoint correction_retry_time_;
};

}  // namespace rankcast
