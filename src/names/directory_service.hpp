// Admits the kDirectory requests of one FaceTable, and owns the gate that checks its clients' tokens. A
// RoutingAgent has one for its own table; each other worker of a router creates one and connects it to
// RoutingAgent::answer_directory_request() through its mailbox.
#pragma once

#include <unordered_map>

#include "base/rate_limiter.hpp"
#include "entitlement/token_gate.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {

class DirectoryService final : public FaceListener, private AccessObserver {
 public:
  using RequestHandler = std::function<void(TimePoint now, FaceId face_id, Bytes request)>;

  /// Registers itself with `faces`. `forward_request` receives the requests that are within the rate limit,
  /// and an empty request when the session of a face that has sent one ends.
  DirectoryService(FaceTable& faces, RequestHandler forward_request,
                   std::shared_ptr<const AccessPolicy> policy = std::make_shared<AccessPolicy>());

  /// Drops the reply if the face is gone or is not acknowledging earlier replies, or has lost its access to
  /// the name.
  void send_reply(FaceId face_id, ByteSpan reply);
  [[nodiscard]] TokenGate& get_gate() { return gate_; }
  void collect_metrics(MetricList& metrics) const;

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

 private:
  /// A client's latest request, if that is for a restricted name.
  struct RestrictedRequest {
    std::string name;
    DirectoryRequest request;
    bool needs_forwarding = true;  ///< The client has missed a reply.
  };

  void handle_token_result(TimePoint now, FaceId face_id) override;
  void handle_token_expiry(FaceId face_id) override;
  void send_status(FaceId face_id, uint64_t request_id, DirectoryStatus status);
  void send_message(FaceId face_id, ByteSpan reply);
  bool admit_request(TimePoint now, FaceId face_id, const DirectoryRequest& request);

  FaceTable* faces_;
  RequestHandler forward_request_;
  std::unordered_map<FaceId, RateLimiter> face_limiters_;  ///< For every face that has sent a request.
  TokenGate gate_;
  std::unordered_map<FaceId, RestrictedRequest> restricted_requests_;
  RateLimiter table_limiter_;
  RateLimiter listing_limiter_;
  uint64_t malformed_count_ = 0;
  uint64_t rate_limited_count_ = 0;
  uint64_t backlog_drop_count_ = 0;
  uint64_t refusal_count_ = 0;
};

}  // namespace rankcast
