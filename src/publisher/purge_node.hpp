// Asks origins to remove the uploads that no record names.
#pragma once

#include "publisher/origin_sessions.hpp"

namespace rankcast {

struct PurgeOptions {
  FaceTableOptions faces;  ///< Needs Role::kPublisher and an identity.
  std::vector<OriginEndpoint> origins;
  PurgeRequest request;
  Duration timeout = 60s;  ///< The longest time without progress.
};

class PurgeNode final : public Node {
 public:
  explicit PurgeNode(PurgeOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the purge has ended. It succeeds when every named origin has confirmed.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }

 private:
  [[nodiscard]] std::optional<Result<>> decide_result(TimePoint now) const;

  PurgeOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  bool has_started_ = false;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
