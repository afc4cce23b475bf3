#include "face/udp/udp_session_state.hpp"

namespace rankcast {
namespace {

RepeatPolicy::SessionKind get_session_kind(const FaceContext& context, const FaceInfo& info) {
  using enum RepeatPolicy::SessionKind;
  if (!context.is_anonymous(info)) return kPeer;
  return context.is_reconnection(info) ? kReconnectedClient : kNewClient;
}

LivenessPolicy get_liveness_policy(const FaceContext& context, const FaceInfo& info) {
  if (!context.is_anonymous(info)) return kPeerLiveness;
  const SessionParameters& router_parameters =
      info.is_outgoing ? info.remote_parameters : context.options.client_parameters;
  return make_client_liveness(router_parameters.idle_timeout);
}

}  // namespace

UdpSessionState::UdpSessionState(TimePoint now, FaceContext& context, FaceInfo& info, SecureChannel channel,
                                 TransportListener& listener)
    : output{&context, &info, std::move(channel)},
      liveness(now, get_liveness_policy(context, info)),
      repeats(now, get_session_kind(context, info)),
      sender(output, listener),
      streams(context.get_limits(info), info.is_incoming_client()) {}

void UdpSessionState::write_record(size_t stream, ByteSpan prefix, ByteSpan suffix) {
  if (!has_ended && !streams.write_record(stream, prefix, suffix))
    end_with_error(FaceDropReason::kBacklogLimit);
}

void UdpSessionState::end_with_error(FaceDropReason reason) {
  if (!std::exchange(has_ended, true)) output.context->counters.count_drop(reason);
}

}  // namespace rankcast
