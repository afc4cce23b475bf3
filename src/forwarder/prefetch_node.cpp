#include "forwarder/prefetch_node.hpp"

namespace rankcast {
namespace {

FaceTableOptions make_face_options(FaceTableOptions options) {
  options.role = Role::kPublisher;
  return options;
}

}  // namespace

PrefetchNode::PrefetchNode(PrefetchOptions options)
    : options_(std::move(options)),
      faces_(make_face_options(options_.faces)),
      face_id_(faces_.open_face({.remote = options_.router_address})) {
  faces_.add_listener(*this);
}

void PrefetchNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  faces_.handle_datagram(now, path, datagram);
}

TimePoint PrefetchNode::poll(TimePoint now, DatagramSink& sink) {
  if (!result_) {
    deadline_ = std::min(deadline_, now + options_.timeout);
    result_ = evaluate_progress(now);
    if (result_) faces_.close_all_faces();
  }
  return std::min(faces_.poll(now, sink), result_ ? kNoDeadline : deadline_);
}

void PrefetchNode::handle_face_up(TimePoint /*now*/, FaceId face_id) {
  faces_.send_message(face_id, MessageChannel::kPrefetch, encode_prefetch_request(options_.name));
}

void PrefetchNode::handle_message(TimePoint now, FaceId /*face_id*/, MessageChannel channel,
                                  ByteSpan message) {
  const auto progress =
      channel == MessageChannel::kPrefetch ? parse_prefetch_progress(message) : std::nullopt;
  if (!progress) return;
  if (progress->cached_bytes > progress_.cached_bytes) deadline_ = now + options_.timeout;
  progress_ = *progress;
}

std::optional<Result<>> PrefetchNode::evaluate_progress(TimePoint now) const {
  const std::string router = options_.router_address.to_string();
  const FaceInfo& face = *faces_.find_face(face_id_);
  if (is_authentication_error(face.handshake_error)) {
    return make_error(ErrorCode::kUntrusted, "cannot connect to {}: {} (see --identity or --network-key)",
                      router, describe_handshake_error(face.handshake_error));
  }
  if (face.state == FaceState::kUp && face.remote_role != Role::kRouter) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a router", router);
  }
  if (auto outcome = find_prefetch_outcome(progress_, options_.name, router)) return outcome;
  if (now < deadline_) return std::nullopt;
  return make_error(ErrorCode::kUnavailable,
                    "{} is unavailable: no progress for {:g} s (--timeout)\n  via {}: {}", options_.name,
                    to_seconds(options_.timeout), router,
                    face.state == FaceState::kUp ? describe_prefetch_stall(progress_.state) : "no response");
}

}  // namespace rankcast
