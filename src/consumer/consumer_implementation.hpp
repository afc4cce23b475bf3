// The state machine behind Consumer. Face callbacks only record events; poll() decides, sends Interests and
// calls the delegate.
#pragma once

#include "consumer/decoder_overcommit.hpp"
#include "consumer/endgame.hpp"
#include "consumer/fetch_table.hpp"
#include "consumer/generation_verifier.hpp"
#include "consumer/path_scheduler.hpp"

namespace rankcast {

class Consumer::Implementation final : public FaceListener, public SliceHandler {
 public:
  Implementation(FaceTable& faces, ConsumerDelegate& delegate, const ConsumerOptions& options);

  TimePoint poll(TimePoint now);

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId face_id) override;
  void handle_request_waiting(TimePoint now, uint64_t tag) override;
  void handle_request_ready(TimePoint now, uint64_t tag) override;
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override;

 private:
  friend class Consumer;

  void release_fetch(GenerationFetch& fetch);
  void abandon_requests(FaceId face_id);
  void refresh_routes();
  void run_periodic_check(TimePoint now);
  bool send_duplicate(TimePoint now, const Duplicate& duplicate);
  void update_fetch(TimePoint now, GenerationFetch& fetch);
  void verify_fetch(TimePoint now, GenerationFetch& fetch);
  void deliver_generation(TimePoint now, GenerationFetch& fetch,
                          std::shared_ptr<const Generation> generation);
  void assign_urgent_demand(TimePoint now, GenerationFetch& fetch);
  [[nodiscard]] bool lacks_decoder(const GenerationFetch& fetch) const;
  void start_generations(TimePoint now);
  bool start_generation(TimePoint now, ContentFetch& content);

  enum class Priority : uint8_t { kNormal, kUrgent };
  void send_interests(TimePoint now, GenerationFetch& fetch, std::span<NextHop* const> hops,
                      Priority priority);
  bool needs_verified_source(TimePoint now, const GenerationFetch& fetch, const NextHop& hop);

  FaceTable* faces_;
  ConsumerDelegate* delegate_;
  ConsumerOptions options_;
  ConsumerCounters counters_;
  NextHopTable hops_;
  RequestTable requests_;
  GenerationVerifier verifier_;
  FetchTable fetches_;
  DecoderOvercommit overcommit_{options_.overcommits_decoders ? options_.max_active_generations : 0};
  std::vector<GenerationKey> blocked_keys_;  // Active fetches with demand that no hop can take now.
  ContentId last_started_content_id_;
  bool needs_scheduling_ = false;
  bool has_stale_routes_ = false;
  TimePoint last_poll_time_;
  TimePoint next_check_time_;
  TimePoint progress_time_;
  bool has_unresolved_mismatch_ = false;  // Slices are not progress until a generation verifies again.
};

}  // namespace rankcast
