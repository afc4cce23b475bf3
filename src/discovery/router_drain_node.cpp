#include "discovery/router_drain_node.hpp"

#include "discovery/discovery_messages.hpp"

namespace rankcast {
namespace {

constexpr Duration kDrainRequestInterval = 100ms;

}  // namespace

RouterDrainNode::RouterDrainNode(RouterDrainOptions options)
    : options_(std::move(options)),
      faces_(options_.faces),
      face_id_(faces_.open_face({.remote = options_.router_address})) {
  faces_.add_listener(*this);
}

TimePoint RouterDrainNode::poll(TimePoint now, DatagramSink& sink) {
  if (now >= request_time_) {
    deadline_ = std::min(deadline_, now + options_.timeout);
    result_ = find_result(now);
    request_time_ = result_ ? kNoDeadline : now + kDrainRequestInterval;
    if (result_) {
      faces_.close_all_faces();
    } else {
      faces_.send_message(face_id_, MessageChannel::kDiscovery,
                          encode_discovery_message(RouterDrainRequest{!options_.is_cancellation}));
    }
  }
  return std::min(request_time_, faces_.poll(now, sink));
}

void RouterDrainNode::handle_message(TimePoint now, FaceId /*face_id*/, MessageChannel channel,
                                     ByteSpan message) {
  const auto status = parse_discovery_message_as<RouterDrainStatus>(channel, message);
  if (!status || status->client_count >= min_client_count_.value_or(UINT64_MAX)) return;
  min_client_count_ = status->client_count;
  deadline_ = now + options_.timeout;
}

std::string RouterDrainNode::describe_progress() const {
  if (min_client_count_) return fmt::format("client faces that remain: {}", *min_client_count_);
  const FaceInfo* face = faces_.find_face(face_id_);
  return std::string(
      describe_handshake_error(face != nullptr ? face->handshake_error : HandshakeError::kNone));
}

std::optional<Result<>> RouterDrainNode::find_result(TimePoint now) const {
  const std::string router = options_.router_address.to_string();
  const FaceInfo& face = *faces_.find_face(face_id_);
  if (min_client_count_ && (options_.is_cancellation || *min_client_count_ == 0)) return Result<>{};
  if (is_authentication_error(face.handshake_error))
    return make_error(ErrorCode::kUntrusted, "{}: {}", router, describe_progress());
  if (face.state == FaceState::kUp && face.remote_role != Role::kRouter)
    return make_error(ErrorCode::kInvalidArgument, "{} is not a router", router);
  if (now < deadline_) return std::nullopt;
  return make_error(ErrorCode::kUnavailable, "{}: no progress for {:g} s (--timeout); {}{}", router,
                    to_seconds(options_.timeout), describe_progress(),
                    min_client_count_
                        ? "\n  they have no other router; the drain continues until --cancel or a restart"
                        : "");
}

}  // namespace rankcast
