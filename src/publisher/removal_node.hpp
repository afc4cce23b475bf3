// Asks origins to remove content: a published name (unpublish) or uploads that no record names (purge).
#pragma once

#include "publisher/origin_sessions.hpp"
#include "publisher/proposer.hpp"

namespace rankcast {

struct UnpublishRequest {
  ContentReference reference;
  uint64_t timestamp = 0;  ///< Microseconds since the Unix epoch. It orders nothing.
  PrivateKey private_key;
};

using RemovalRequest = std::variant<UnpublishRequest, PurgeRequest>;

struct RemovalOptions {
  FaceTableOptions faces;  ///< Needs Role::kPublisher and an identity.
  std::vector<OriginEndpoint> origins;
  RemovalRequest request;
  Duration timeout = 60s;  ///< The longest time without progress.
};

class RemovalNode final : public Node {
 public:
  explicit RemovalNode(RemovalOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the operation has ended. A purge succeeds when every named origin has confirmed, and an
  /// unpublish when a majority of all origins has.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }

 private:
  [[nodiscard]] std::optional<Result<>> decide_unpublish(TimePoint now) const;
  [[nodiscard]] std::optional<Result<>> decide_purge(TimePoint now) const;

  RemovalOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  std::optional<Proposer> proposer_;  ///< For an unpublish.
  bool was_never_published_ = false;  ///< When the proposer chose its change.
  std::optional<TimePoint> start_time_;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
