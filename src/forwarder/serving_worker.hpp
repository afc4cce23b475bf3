// One worker of a router: answers its faces' Interests from the content store and hands misses to the
// forwarder. Only the worker's own thread calls it.
#pragma once

#include "discovery/discovery_agent.hpp"
#include "discovery/overflow_service.hpp"
#include "discovery/referral_service.hpp"
#include "forwarder/interest_pacer.hpp"
#include "forwarder/pin_limiter.hpp"
#include "forwarder/rollout/worker_sampler.hpp"
#include "forwarder/router.hpp"
#include "forwarder/silence_detector.hpp"
#include "forwarder/worker_channels.hpp"
#include "names/directory_service.hpp"
#include "ordering/service_agent.hpp"
#include "tables/content_store.hpp"

namespace rankcast {

class Forwarder;

class ServingWorker final : public RouterWorker, private InterestHandler, private FaceListener {
 public:
  ServingWorker(const FaceTableOptions& face_options, ContentStore& store, WorkerChannels& channels,
                RouterDiscovery& discovery, PortScheduler& port_scheduler);

  /// Call it before the worker runs. Worker 0 then drives the forwarder.
  void attach_forwarder(Forwarder& forwarder);
  [[nodiscard]] FaceTable& get_faces() { return faces_; }
  [[nodiscard]] const DiscoveryAgent& get_discovery_agent() const { return *discovery_agent_; }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    handle_verified_datagram(now, path, datagram, {});
  }
  void handle_verified_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram,
                                VerifiedTag tag) override;
  [[nodiscard]] std::unique_ptr<TagVerifier> make_tag_verifier() const override {
    return faces_.make_tag_verifier();
  }
  void prefetch_input(std::span<const ByteSpan> datagrams) override { faces_.prefetch_input(datagrams); }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] Duration get_max_input_delay() const override { return faces_.get_max_input_delay(); }
  void collect_metrics(MetricList& metrics) const override;
  void set_identity(const IdentityPointer& identity) override;
  void shut_down() override;

 private:
  void handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                       const Interest& interest) override;
  void handle_cancel(TimePoint now, FaceId face_id, RequestId request_id, const GenerationKey& key) override;
  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

  [[nodiscard]] bool is_expedited(FaceId face_id, const Interest& interest) const;

  void handle_position_request(FaceId face_id, ByteSpan bytes);

  /// Returns false after a miss.
  bool answer_from_cache(TimePoint now, FaceId face_id, RequestId request_id, const GenerationKey& key);
  Demand make_demand(FaceId face_id, RequestId request_id, const Interest& interest);
  void forward_demand(const Demand& demand);

  void handle_forwarder_message(TimePoint now, const DemandReply& reply);
  void handle_forwarder_message(TimePoint now, const DirectoryMessage& reply);
  void handle_forwarder_message(TimePoint now, const ShedRequest& request);
  void handle_forwarder_message(TimePoint now, const RevocationNotice& notice);

  /// Returns their number.
  size_t reject_waiting_interests(TimePoint now, FaceId face_id, const Nack& nack);
  [[nodiscard]] TimePoint get_silence_check_time() const;
  void reject_silent_faces(TimePoint now);
  void handle_forwarder_message(TimePoint now, const ReadPositionMessage& reply);

  /// Returns false, and counts a drop, if the forwarder's mailbox is full.
  bool forward_request(ForwarderMessage message);
  [[nodiscard]] std::vector<FaceId> list_waiting_faces() const;
  [[nodiscard]] size_t count_starved_faces() const;
  [[nodiscard]] size_t count_waiting_interests(FaceId face_id) const;
  [[nodiscard]] size_t count_answered_interests(FaceId face_id) const;

  size_t worker_index_;
  ContentStore* store_;
  WorkerChannels* channels_;
  Forwarder* forwarder_ = nullptr;
  TokenGate* token_gate_ = nullptr;
  FaceTable faces_;
  ServiceAgent service_agent_;
  ReferralService referral_service_;
  OverflowService overflow_service_;
  std::unique_ptr<DiscoveryAgent> discovery_agent_;    ///< Only on worker 0.
  std::optional<DirectoryService> directory_service_;  ///< On worker 0, the routing agent has its own.
  std::map<std::pair<FaceId, RequestId>, uint64_t> waiting_serial_numbers_;
  PinLimiter pin_limiter_;
  InterestPacer interest_pacer_;
  SilenceDetector silence_detector_{faces_};
  WorkerSampler sampler_{faces_, *channels_, [this] { return count_starved_faces(); }};
  uint64_t last_serial_number_ = 0;
  uint64_t hit_count_ = 0;
  uint64_t miss_count_ = 0;
  uint64_t backlog_drop_count_ = 0;
  uint64_t pin_limit_drop_count_ = 0;
  uint64_t revocation_drop_count_ = 0;
  uint64_t silence_drop_count_ = 0;
};

}  // namespace rankcast
