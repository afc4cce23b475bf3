#include "forwarder/prefetch_node.hpp"

namespace rankcast {
namespace {

FaceTableOptions make_face_options(FaceTableOptions options) {
  options.role = Role::kPublisher;
  return options;
}

std::string_view describe_stall(const FaceInfo& face, PrefetchState state) {
  if (face.state != FaceState::kUp) return "no response";
  return state == PrefetchState::kResolving ? "the name is not in the router's catalog"
                                            : "the router receives no data from an origin";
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
  switch (progress_.state) {
    case PrefetchState::kComplete:
      return Result<>{};
    case PrefetchState::kInvalidName:
      return make_error(ErrorCode::kInvalidArgument, "{} refuses the name as invalid", router);
    case PrefetchState::kTooLarge:
      return make_error(ErrorCode::kOther,
                        "{} ({} bytes plus hash pages) does not fit the cache of {} ({} bytes); raise its "
                        "--cache-size or --disk-cache-size",
                        options_.name, progress_.size_bytes, router, progress_.capacity_bytes);
    case PrefetchState::kOverloaded:
      return make_error(ErrorCode::kUnavailable, "{} runs too many prefetches; try again later", router);
    case PrefetchState::kRevoked:
      return make_error(ErrorCode::kNotFound,
                        "{} was unpublished during the prefetch, or {} no longer trusts its publisher",
                        options_.name, router);
    case PrefetchState::kResolving:
    case PrefetchState::kFetching:
      break;
  }
  if (now < deadline_) return std::nullopt;
  return make_error(ErrorCode::kUnavailable,
                    "{} is unavailable: no progress for {:g} s (--timeout)\n  via {}: {}", options_.name,
                    to_seconds(options_.timeout), router, describe_stall(face, progress_.state));
}

}  // namespace rankcast
