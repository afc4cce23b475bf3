// Has a majority of origins commit a change of one name that needs no upload.
#pragma once

#include "origin_client/name_changes.hpp"
#include "origin_client/origin_sessions.hpp"

namespace rankcast {

struct NameChangeOptions {
  FaceTableOptions faces;  ///< Needs the identity of a publisher.
  std::vector<OriginEndpoint> origins;
  NameChangeRequest request;
  Duration timeout = 60s;  ///< The longest time without progress.
};

class NameChangeNode final : public Node {
 public:
  explicit NameChangeNode(NameChangeOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// The node then only relays routing messages between the origins, until its timeout.
  void disable_requests() { proposer_.set_enabled(false); }

  /// Empty until the operation has ended. On success, it has the records that the change has led to, or that
  /// the lookup has found.
  [[nodiscard]] const std::optional<Result<RecordSet>>& get_result() const { return result_; }
  [[nodiscard]] std::optional<Vote> find_pending_vote() const { return proposer_.find_pending_vote(); }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }
  [[nodiscard]] const RevocationList& get_revocations() const { return faces_.get_revocations(); }

 private:
  [[nodiscard]] std::optional<Result<RecordSet>> decide_result(TimePoint now) const;

  NameChangeOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  Proposer proposer_;
  TimePoint start_time_ = kNoDeadline;
  std::optional<Result<RecordSet>> result_;
};

}  // namespace rankcast
