// Asks origins to remove content: a published name (unpublish) or uncertified uploads (purge).
#pragma once

#include "publisher/origin_sessions.hpp"

namespace rankcast {

struct UnpublishRequest {
  ContentReference reference;
  uint64_t timestamp = 0;  ///< It is raised if the manifest was signed by a clock that is ahead.
  PrivateKey private_key;
};

using RemovalRequest = std::variant<UnpublishRequest, PurgeRequest>;

struct RemovalOptions {
  FaceTableOptions faces;  ///< Needs Role::kPublisher and a network key.
  std::vector<OriginEndpoint> origins;
  RemovalRequest request;
  Duration timeout = 60s;  ///< The longest time without a reply.
};

class RemovalNode final : public Node {
 public:
  explicit RemovalNode(RemovalOptions options)
      : options_(std::move(options)), faces_(options_.faces), origins_(faces_, options_.origins) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the operation has ended. A purge succeeds when every origin has confirmed. An unpublish
  /// succeeds when two distinct stores have, or when one has and no other origin knows the name.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const OriginSessions& get_origins() const { return origins_; }

 private:
  void send_request(TimePoint now);
  [[nodiscard]] std::optional<Result<>> decide_result(TimePoint now) const;
  [[nodiscard]] tl::unexpected<Error> describe_failure() const;

  RemovalOptions options_;
  FaceTable faces_;
  OriginSessions origins_;
  bool has_started_ = false;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
