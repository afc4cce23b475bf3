// Starts a new epoch on origins whose stores have all been restored: `rankcast recover-history`.
#pragma once

#include <deque>

#include "control_plane/routing_agent.hpp"
#include "origin_client/origin_sessions.hpp"
#include "origin_client/recovery_plan.hpp"

namespace rankcast {

struct RecoveryOptions {
  FaceTableOptions faces;  ///< Needs the identity of a publisher.
  std::vector<OriginEndpoint> origins;
  std::vector<PrivateKey> private_keys;  ///< At least one.
  bool is_dry_run = false;
  bool allows_missing_origins = false;   ///< Then a majority suffices.
  bool skips_untrusted_changes = false;  ///< Allows RecoveryPlan::overruled_records.
  Duration timeout = 60s;                ///< The longest time without progress.

  /// Runs before the first write, also in a dry run.
  std::function<void(const RecoveryPlan&)> handle_plan = [](const RecoveryPlan& /*plan*/) {};
};

class RecoveryNode final : public Node, private RoutingDelegate, private FaceListener {
 public:
  explicit RecoveryNode(RecoveryOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the operation has ended. A success has no plan if enough stores are intact to need none.
  [[nodiscard]] const std::optional<Result<std::optional<RecoveryPlan>>>& get_result() const {
    return result_;
  }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }

  /// Returns whether the operation has failed because a session has ended. The origin can have restarted or
  /// caught up since, so the plan is void, and a new node must read the records again.
  [[nodiscard]] bool has_lost_session() const { return has_lost_session_; }
  [[nodiscard]] const RecoveryEvidence& get_evidence() const { return evidence_; }
  [[nodiscard]] const std::set<std::string>& get_unheard_router_names() const {
    return unheard_router_names_;
  }

 private:
  void handle_face_down(TimePoint now, FaceId face_id) override;
  [[nodiscard]] Error describe_failure() const;

  /// Runs when every origin has confirmed the last request.
  void advance_recovery(TimePoint now);

  /// Returns the name after which the next page starts, or an empty string after the last page.
  std::string collect_rows();
  [[nodiscard]] Result<> prepare_requests();
  [[nodiscard]] Result<> check_no_missing_record(uint64_t min_epoch) const;
  void queue_records(std::span<const RecoveredRecord> records);

  RecoveryOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  RoutingAgent routing_;  ///< Connects the origins that have no other path.
  RecoveryEvidence evidence_;
  std::optional<RecoveryPlan> plan_;
  std::deque<PublishMessage> requests_;
  std::set<std::string> unheard_router_names_;
  bool has_started_ = false;
  bool has_lost_session_ = false;
  std::optional<Result<std::optional<RecoveryPlan>>> result_;
};

}  // namespace rankcast
