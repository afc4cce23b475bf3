#include "names/directory_service.hpp"

namespace rankcast {
namespace {

// Limits for anonymous clients. The last two bound the work that one table passes to the routing thread.
constexpr int kMaxFaceRequestsPerSecond = 50;
constexpr int kMaxTableRequestsPerSecond = 50'000;
constexpr int kMaxTableListingsPerSecond = 200;

/// With one more reply, the backlog stays below the 128 KiB at which a client's session ends.
constexpr size_t kMaxClientBacklogBytes = size_t{64} * 1024;

}  // namespace

DirectoryService::DirectoryService(FaceTable& faces, RequestHandler forward_request,
                                   std::shared_ptr<const AccessPolicy> policy)
    : faces_(&faces), forward_request_(std::move(forward_request)), gate_(faces, std::move(policy), *this) {
  faces.add_listener(*this);
}

void DirectoryService::send_reply(FaceId face_id, ByteSpan reply) {
  const auto request = restricted_requests_.find(face_id);
  const Access access = request == restricted_requests_.end()
                            ? Access::kAllowed
                            : gate_.check_name(face_id, request->second.name);
  if (access == Access::kAllowed) {
    send_message(face_id, reply);
  } else if (!std::exchange(request->second.needs_forwarding, true) && access == Access::kRefused) {
    // A reload has removed the issuer. The client would otherwise take its last record as current.
    send_status(face_id, request->second.request.request_id, DirectoryStatus::kNotEntitled);
  }
}

void DirectoryService::send_status(FaceId face_id, uint64_t request_id, DirectoryStatus status) {
  if (status == DirectoryStatus::kNotEntitled) ++refusal_count_;
  send_message(face_id, encode_directory_reply({.request_id = request_id, .status = status}));
}

void DirectoryService::send_message(FaceId face_id, ByteSpan reply) {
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
  metrics.add_drop_counter("restricted_name", refusal_count_);
  gate_.collect_metrics(metrics);
}

void DirectoryService::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                      ByteSpan message) {
  if (channel != MessageChannel::kDirectory) return;
  const std::optional<DirectoryRequest> request = parse_directory_request(message);
  if (!request) {
    ++malformed_count_;
    return;
  }
  if (!admit_request(now, face_id, *request)) {
    ++rate_limited_count_;
    send_status(face_id, request->request_id, DirectoryStatus::kOverloaded);
    return;
  }
  // A backlog can drop the new request, so it cannot be what ends the subscription to a restricted name.
  if (restricted_requests_.erase(face_id) > 0) forward_request_(now, face_id, {});
  const std::string& name =
      request->operation == DirectoryOperation::kList ? request->name_prefix : request->reference.name;
  if (faces_->find_face(face_id)->is_incoming_client() && gate_.is_restricted(name)) {
    restricted_requests_[face_id] = {name, *request};
    handle_token_result(now, face_id);
  } else {
    forward_request_(now, face_id, Bytes(message.begin(), message.end()));
  }
}

void DirectoryService::handle_token_result(TimePoint now, FaceId face_id) {
  const auto item = restricted_requests_.find(face_id);
  if (item == restricted_requests_.end()) return;
  auto& [name, request, needs_forwarding] = item->second;
  const Access access = gate_.check_name(face_id, name);
  if (access == Access::kRefused) handle_token_expiry(face_id);
  if (access != Access::kAllowed) return;
  const std::string_view token_prefix = gate_.get_token_prefix(face_id);
  if (!std::exchange(needs_forwarding, false) && request.token_prefix == token_prefix) return;
  request.token_prefix = token_prefix;
  forward_request_(now, face_id, encode_directory_request(request));
}

void DirectoryService::handle_token_expiry(FaceId face_id) {
  const auto item = restricted_requests_.find(face_id);
  if (item == restricted_requests_.end()) return;
  item->second.needs_forwarding = true;
  send_status(face_id, item->second.request.request_id, DirectoryStatus::kNotEntitled);
}

void DirectoryService::handle_face_down(TimePoint now, FaceId face_id) {
  restricted_requests_.erase(face_id);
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
