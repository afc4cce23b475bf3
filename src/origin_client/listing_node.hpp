// A client or publisher that asks routers or origins one question about the catalog.
#pragma once

#include <variant>

#include "names/directory_client.hpp"
#include "origin_client/origin_endpoint.hpp"

namespace rankcast {

/// A name prefix to list, or a name to describe.
using ListingQuery = std::variant<std::string, ContentReference>;

struct ListingOptions {
  FaceTableOptions faces;
  std::vector<OriginEndpoint> endpoints;
  TrustStore trust_store;  ///< If empty, any valid signature is accepted.
  ListingQuery query;
  Duration timeout = 60s;                    ///< The longest wait for one page.
  std::shared_ptr<Credentials> credentials;  ///< For a restricted name or prefix.
};

class ListingNode final : public Node {
 public:
  explicit ListingNode(ListingOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Empty until the query has ended.
  [[nodiscard]] const std::optional<Result<std::vector<PublicationInfo>>>& get_result() const {
    return result_;
  }

  [[nodiscard]] bool is_confirmed_by_origins() const { return client_->is_confirmed_by_origins(); }

  /// Returns, for each endpoint, why it has not produced a result.
  [[nodiscard]] std::vector<std::string> describe_paths() const;

 private:
  void open_faces(TransportProtocol protocol);

  /// Counts the endpoints that have refused the publisher's identity.
  [[nodiscard]] size_t count_refusals() const;

  ListingOptions options_;
  FaceTable faces_;
  TokenPresenter presenter_{faces_};
  std::unique_ptr<DirectoryClient> client_;
  std::vector<FaceId> face_ids_;  ///< One per endpoint over UDP, and later as many over TCP.
  TimePoint start_time_ = kNoDeadline;
  TimePoint progress_time_ = kNoDeadline;
  size_t page_count_ = 0;
  uint16_t load_progress_ = 0;
  std::optional<Result<std::vector<PublicationInfo>>> result_;
};

}  // namespace rankcast
