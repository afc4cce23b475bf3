// Sends a request that needs no vote, such as a purge or a revocation, to each named origin.
#pragma once

#include "origin_client/origin_sessions.hpp"

namespace rankcast {

struct StoreRequestOptions {
  FaceTableOptions faces;  ///< Needs Role::kPublisher and an identity.
  std::vector<OriginEndpoint> origins;
  PublishMessage request;
  Duration timeout = 60s;  ///< The longest time without progress.

  /// If set, this many distinct stores suffice once the other origins have ended or are silent.
  std::optional<size_t> sufficient_store_count;
};

class StoreRequestNode final : public Node {
 public:
  explicit StoreRequestNode(StoreRequestOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the request has ended. By default, it succeeds when every named origin has confirmed.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }

 private:
  [[nodiscard]] std::optional<Result<>> decide_result(TimePoint now) const;

  StoreRequestOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  bool has_started_ = false;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
