// Admits the kDirectory requests of one FaceTable. A RoutingAgent has one for its own table; each other
// worker of a router creates one and connects it to RoutingAgent::answer_directory_request() through its
// mailbox.
#pragma once

#include <unordered_map>

#include "face/face_table.hpp"
#include "names/rate_limiter.hpp"

namespace rankcast {

struct DirectoryRequest;

class DirectoryService final : public FaceListener {
 public:
  using RequestHandler = std::function<void(TimePoint now, FaceId face_id, Bytes request)>;

  /// Registers itself with `faces`. `forward_request` receives the requests that are within the rate limit,
  /// and an empty request when the session of a face that has sent one ends.
  DirectoryService(FaceTable& faces, RequestHandler forward_request);

  /// Drops the reply if the face is gone or is not acknowledging earlier replies.
  void send_reply(FaceId face_id, ByteSpan reply);
  void collect_metrics(MetricList& metrics) const;

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

 private:
  bool admit_request(TimePoint now, FaceId face_id, const DirectoryRequest& request);

  FaceTable* faces_;
  RequestHandler forward_request_;
  std::unordered_map<FaceId, RateLimiter> face_limiters_;  ///< For every face that has sent a request.
  RateLimiter table_limiter_;
  RateLimiter listing_limiter_;
  uint64_t malformed_count_ = 0;
  uint64_t rate_limited_count_ = 0;
  uint64_t backlog_drop_count_ = 0;
};

}  // namespace rankcast
