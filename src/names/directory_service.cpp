#include "names/directory_service.hpp"

#include "names/directory_messages.hpp"

namespace rankcast {
namespace {

// Limits for anonymous clients. The last two bound the work that one table passes to the routing thread.
constexpr int kMaxFaceRequestsPerSecond = 50;
constexpr int kMaxTableRequestsPerSecond = 50'000;
constexpr int kMaxTableListingsPerSecond = 200;

/// With one more reply, the backlog stays below the 128 KiB at which a client's session ends.
constexpr size_t kMaxClientBacklogBytes = size_t{64} * 1024;

}  // namespace

DirectoryService::DirectoryService(FaceTable& faces, RequestHandler forward_request)
    : faces_(&faces), forward_request_(std::move(forward_request)) {
  faces.add_listener(*this);
}

void DirectoryService::send_reply(FaceId face_id, ByteSpan reply) {
  const FaceInfo* face = faces_->find_face(face_id);
  if (face == nullptr) return;
  if (face->remote_role == Role::kClient && faces_->get_message_backlog(face_id) > kMaxClientBacklogBytes) {
    ++backlog_drop_count_;
    return;
  }
  faces_->send_message(face_id, MessageChannel::kDirectory, reply);
}

void DirectoryService::collect_metrics(MetricList& metrics) const {
  metrics.add_drop_counter("directory_malformed", malformed_count_);
  metrics.add_drop_counter("directory_rate_limit", rate_limited_count_);
  metrics.add_drop_counter("directory_backlog", backlog_drop_count_);
}

void DirectoryService::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                      ByteSpan message) {
  if (channel != MessageChannel::kDirectory) return;
  const std::optional<DirectoryRequest> request = parse_directory_request(message);
  if (!request) {
    ++malformed_count_;
  } else if (admit_request(now, face_id, *request)) {
    forward_request_(now, face_id, Bytes(message.begin(), message.end()));
  } else {
    ++rate_limited_count_;
    send_reply(face_id, encode_directory_reply(
                            {.request_id = request->request_id, .status = DirectoryStatus::kOverloaded}));
  }
}

void DirectoryService::handle_face_down(TimePoint now, FaceId face_id) {
  if (face_limiters_.erase(face_id) > 0) forward_request_(now, face_id, {});
}

bool DirectoryService::admit_request(TimePoint now, FaceId face_id, const DirectoryRequest& request) {
  RateLimiter& face_limiter = face_limiters_[face_id];
  if (faces_->find_face(face_id)->remote_role != Role::kClient) return true;
  if (!face_limiter.take_token(now, kMaxFaceRequestsPerSecond)) return false;
  return request.operation == DirectoryOperation::kList
             ? listing_limiter_.take_token(now, kMaxTableListingsPerSecond)
             : table_limiter_.take_token(now, kMaxTableRequestsPerSecond);
}

}  // namespace rankcast
