#include "face/udp/udp_session_state.hpp"

namespace rankcast {
namespace {

RepeatPolicy::SessionKind get_session_kind(const FaceContext& context, const FaceInfo& info) {
  using enum RepeatPolicy::SessionKind;
  if (!context.is_anonymous(info)) return kPeer;
  return context.is_reconnection(info) ? kReconnectedClient : kNewClient;
}

}  // namespace

UdpSessionState::UdpSessionState(TimePoint now, FaceContext& context, FaceInfo& info, SecureChannel channel,
                                 TransportListener& listener)
    : output{&context, &info, std::move(channel)},
      liveness(now, context.is_anonymous(info) ? kClientLiveness : kPeerLiveness),
      repeats(now, get_session_kind(context, info)),
      sender(output, listener),
      streams(context.get_limits(info),
              info.is_incoming_client() ? kMaxClientMessageBytes : kMaxMessageBytes) {}

void UdpSessionState::write_record(size_t stream, ByteSpan prefix, ByteSpan suffix) {
  if (!has_ended && !streams.write_record(stream, prefix, suffix))
    end_with_error(FaceDropReason::kBacklogLimit);
}

void UdpSessionState::end_with_error(FaceDropReason reason) {
  if (!std::exchange(has_ended, true)) output.context->counters.count_drop(reason);
}

}  // namespace rankcast
