#include "face/secure/handshake_endpoint.hpp"

#include "face/secure/hello_schedule.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxQueuedReplies = 4096;

// Covers the round trips of the handshakes that have just started.
constexpr Duration kHelloStormMemory = 250ms;

// A Challenge that was delayed for longer carries a cookie that is about to expire.
constexpr Duration kNonceLifetime = kCookieLifetime / 2;

// A path can lose all segmented messages.
void send_unsegmented(DatagramSink& sink, const NetworkPath& path, ByteSpan datagram) {
  sink.send_datagram(path.copy_with_segmentation(false), datagram);
}

HandshakeError convert_refusal_reason(RefusalReason reason) {
  constexpr std::array kErrors{HandshakeError::kUnsupportedVersion, HandshakeError::kOverloaded,
                               HandshakeError::kNone, HandshakeError::kRevoked, HandshakeError::kNone};
  return kErrors.at(static_cast<size_t>(reason));
}

}  // namespace

HandshakeEndpoint::HandshakeEndpoint(FaceContext& context, FaceRegistry& registry)
    : context_(&context),
      registry_(&registry),
      cookie_issuer_(context.secure_random, context.hmac),
      authenticator_(context, registry, cookie_issuer_,
                     std::bind_front(&HandshakeEndpoint::queue_reply, this)),
      alternate_ports_(registry),
      is_accepting_(context.options.role == Role::kRouter || context.options.role == Role::kOrigin) {}

void HandshakeEndpoint::handle_packet(TimePoint now, const NetworkPath& path, const PacketHeader& header,
                                      ByteSpan datagram) {
  if (const HandshakeOutcome drop_reason = dispatch_packet(now, path, header, datagram))
    context_->counters.count_drop(*drop_reason);
}

HandshakeOutcome HandshakeEndpoint::dispatch_packet(TimePoint now, const NetworkPath& path,
                                                    const PacketHeader& header, ByteSpan datagram) {
  switch (header.type) {
    case PacketType::kHello:
      return handle_hello(now, path, datagram);
    case PacketType::kChallenge:
      return handle_challenge(now, path, datagram);
    case PacketType::kConfirm:
      return handle_confirm(now, path, datagram);
    case PacketType::kRefusal:
      return handle_refusal(now, datagram);
    case PacketType::kReset:
      return handle_reset(now, header.token, datagram);
    case PacketType::kTlsRequest:
      return is_accepting_ ? authenticator_.handle_request(now, path, datagram) : FaceDropReason::kFaceLimit;
    case PacketType::kTlsReply:
      return authenticator_.handle_reply(now, datagram);
    case PacketType::kControl:
      if (Face* face = registry_->find_by_local_token(header.token); face != nullptr && face->tls_exchange)
        return authenticator_.handle_early_control_packet(now, *face, datagram);
      queue_reset(path, datagram);
      return FaceDropReason::kUnknownSession;
    case PacketType::kAddressChallenge:
    case PacketType::kData:
      return FaceDropReason::kUnknownSession;
  }
  return FaceDropReason::kMalformed;
}

TimePoint HandshakeEndpoint::poll_face(TimePoint now, Face& face, DatagramSink& sink) {
  if (now < face.next_hello_time) return face.next_hello_time;
  face.first_hello_time = std::min(face.first_hello_time, now);
  if (now >= face.nonce_time + kNonceLifetime) registry_->release_token(face);
  while (!face.local_token) {
    face.hello = make_hello(context_->options.role, context_->options.node_id, context_->secure_random);
    SessionParameters parameters = context_->get_parameters(Role::kRouter);
    parameters.accepts_redirect = face.redirect_policy == RedirectPolicy::kAccept;
    face.hello.parameters = encode_session_parameters(parameters);
    face.nonce_time = now;
    registry_->assign_token(face, face.hello.initiator_token);
  }
  face.hello.timestamp = make_timestamp(now);
  TlsExchange* exchange = face.tls_exchange.get();
  const Bytes datagram = exchange == nullptr
                             ? encode_hello(face.hello)
                             : encode_tls_request({exchange->get_confirm(), exchange->get_sent_flight()});
  const HelloStep step = plan_hello_step(
      {.elapsed_time = now - face.first_hello_time,
       .is_client = context_->options.role == Role::kClient,
       .is_reconnection = context_->is_reconnection(face.info),
       .is_refused = exchange == nullptr && face.info.handshake_error != HandshakeError::kNone,
       .is_path_lossy = face.info.has_lost_data,
       .rtt = exchange == nullptr ? 0s : exchange->get_rtt(),
       .uplink_packet_time = exchange == nullptr ? 0s : exchange->get_uplink_estimator().get_packet_time()},
      context_->random);
  for (int copy = 0; copy < step.copy_count; ++copy) send_unsegmented(sink, face.info.path, datagram);
  face.info.packets_sent += step.copy_count;
  if (is_accepting_ && exchange == nullptr && face.info.handshake_error == HandshakeError::kNone) {
    if (const auto path = alternate_ports_.open_path(now, face, sink)) {
      send_unsegmented(sink, *path, datagram);
      ++face.info.packets_sent;
    }
  }
  face.next_hello_time = now + step.interval;
  return face.next_hello_time;
}

bool HandshakeEndpoint::redirect_client(TimePoint now, const NetworkPath& path, const Hello& hello) {
  if (!context_->redirector || !get_parameters(hello).accepts_redirect) return false;
  std::optional<Bytes> referral = context_->redirector(now, path.remote.ip);
  if (!referral) return false;
  ++context_->counters.redirects_sent;
  queue_reply(path, encode_refusal({hello.initiator_token, hello.nonce, RefusalReason::kRedirect,
                                    std::move(*referral)}));
  return true;
}

bool HandshakeEndpoint::check_admission(const NetworkPath& path, const Hello& hello) {
  if (!is_accepting_) return false;
  if (hello.role != Role::kClient || registry_->can_admit_client(path.remote.ip)) return true;
  queue_refusal(path, hello, RefusalReason::kOverloaded);
  return false;
}

HandshakeOutcome HandshakeEndpoint::handle_hello(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const auto hello = parse_hello(datagram);
  if (!hello) return FaceDropReason::kMalformed;
  if (hello->version != kWireVersion) {
    queue_refusal(path, *hello, RefusalReason::kUnsupportedVersion);
    return FaceDropReason::kUnsupportedVersion;
  }
  if (hello->role == Role::kClient && !hello_filter_.admit_hello(now, hello->initiator_token)) {
    context_->hello_storm_end_time = now + kHelloStormMemory;
    return FaceDropReason::kDuplicate;
  }
  if (redirect_client(now, path, *hello)) return std::nullopt;
  if (!check_admission(path, *hello)) return FaceDropReason::kFaceLimit;
  Challenge challenge =
      context_->make_challenge({*hello, cookie_issuer_.issue_cookie(now, *hello, path.remote)});
  challenge.proof = derive_session_keys(context_->hmac, *hello, challenge, context_->options.identity).proof;
  queue_reply(path, encode_challenge(challenge));
  return std::nullopt;
}

HandshakeOutcome HandshakeEndpoint::handle_challenge(TimePoint now, const NetworkPath& path,
                                                     ByteSpan datagram) {
  const auto challenge = parse_challenge(datagram);
  if (!challenge) return FaceDropReason::kMalformed;
  Face* face = registry_->find_by_local_token(challenge->initiator_token);
  if (face == nullptr || face->is_closing) return FaceDropReason::kUnknownSession;
  if (face->udp_transport != nullptr) {
    face->udp_transport->handle_challenge(now, get_timestamp_age(now, challenge->timestamp_echo));
    return std::nullopt;
  }
  if (face->tls_exchange) {
    face->tls_exchange->get_uplink_estimator().add_challenge(
        now, get_timestamp_age(now, challenge->timestamp_echo));
    return std::nullopt;
  }
  face->hello.timestamp = challenge->timestamp_echo;
  const SessionKeys keys =
      derive_session_keys(context_->hmac, face->hello, *challenge, context_->options.identity);
  if (!is_equal_constant_time(keys.proof, challenge->proof)) {
    if (keys.mode == ProtectionMode::kGmac) face->info.handshake_error = HandshakeError::kWrongNetworkKey;
    return FaceDropReason::kInvalidProof;
  }
  alternate_ports_.handle_challenge(*face, path);
  face->info.remote_role = challenge->role;
  face->info.remote_node_id = challenge->node_id;
  face->info.remote_parameters = get_parameters(*challenge);
  if (face->hello.role != Role::kClient) {
    authenticator_.start_exchange(now, *face, *challenge, keys);
    return std::nullopt;
  }
  face->redirect_policy = RedirectPolicy::kRefuse;
  registry_->start_udp_session(now, *face,
                               {HandshakeSide::kInitiator, {face->hello, challenge->cookie}, keys},
                               get_timestamp_age(now, challenge->timestamp_echo));
  return std::nullopt;
}

HandshakeOutcome HandshakeEndpoint::handle_confirm(TimePoint now, const NetworkPath& path,
                                                   ByteSpan datagram) {
  ByteSpan control_packet = datagram;
  const auto confirm = take_confirm(control_packet);
  if (!confirm || confirm->hello.role != Role::kClient) return FaceDropReason::kMalformed;
  const SessionToken token = get_responder_token(*confirm);
  Face* face = registry_->find_by_local_token(token);
  if (face == nullptr || face->info.is_outgoing || face->hello != confirm->hello) {
    if (const HandshakeOutcome drop_reason = accept_face(now, path, *confirm, control_packet))
      return drop_reason;
    face = registry_->find_by_local_token(token);
  }
  face->udp_transport->handle_control_packet(now, path, control_packet);
  registry_->advance_deadline(now, *face, now);
  return std::nullopt;
}

HandshakeOutcome HandshakeEndpoint::accept_face(TimePoint now, const NetworkPath& path,
                                                const Confirm& confirm, ByteSpan control_packet) {
  const SessionToken token = get_responder_token(confirm);
  const auto cookie_age = cookie_issuer_.validate_cookie(now, confirm, path.remote);
  if (!cookie_age || registry_->is_token_used(now, token)) {
    queue_refusal(path, confirm.hello, RefusalReason::kInvalidCookie);
    return FaceDropReason::kInvalidCookie;
  }
  if (!check_admission(path, confirm.hello)) return FaceDropReason::kFaceLimit;
  const SessionKeys keys = derive_session_keys(context_->hmac, confirm.hello,
                                               context_->make_challenge(confirm), context_->options.identity);
  SecureChannel channel(HandshakeSide::kResponder, confirm, keys);
  if (!channel.is_authentic_control_packet(control_packet)) return FaceDropReason::kInvalidTag;

  registry_->start_udp_session(now, registry_->add_incoming_face(path, confirm), std::move(channel),
                               *cookie_age);
  return std::nullopt;
}

HandshakeOutcome HandshakeEndpoint::handle_refusal(TimePoint now, ByteSpan datagram) {
  const auto refusal = parse_refusal(datagram);
  if (!refusal) return FaceDropReason::kMalformed;
  Face* face = registry_->find_by_local_token(refusal->initiator_token);
  if (face == nullptr || face->hello.nonce != refusal->nonce ||
      (face->udp_transport != nullptr && face->udp_transport->get_channel().is_confirmed())) {
    return FaceDropReason::kUnknownSession;
  }
  if (refusal->reason == RefusalReason::kRedirect) {
    // Each copy of a Hello gets its own decision, and the first reply counts.
    if (face->session || face->redirect_policy != RedirectPolicy::kAccept) return FaceDropReason::kDuplicate;
    face->redirect_policy = RedirectPolicy::kRefuse;
    registry_->release_token(*face);
    context_->notify_listeners(&FaceListener::handle_redirect, now, face->id, ByteSpan(refusal->referral));
    return std::nullopt;
  }
  const HandshakeError error = convert_refusal_reason(refusal->reason);
  if (error != HandshakeError::kNone) face->info.handshake_error = error;
  if (face->tls_exchange) registry_->abandon_handshake(now, *face, error);
  if (face->session) registry_->end_session(now, *face);
  return std::nullopt;
}

HandshakeOutcome HandshakeEndpoint::handle_reset(TimePoint now, SessionToken remote_token,
                                                 ByteSpan datagram) {
  Face* face = registry_->find_by_reset(remote_token, datagram);
  if (face == nullptr) return FaceDropReason::kUnknownSession;
  ++context_->counters.sessions_reset;
  registry_->end_session(now, *face);
  return std::nullopt;
}

void HandshakeEndpoint::queue_refusal(const NetworkPath& path, const Hello& hello, RefusalReason reason) {
  queue_reply(path, encode_refusal({hello.initiator_token, hello.nonce, reason}));
}

void HandshakeEndpoint::queue_reset(const NetworkPath& path, ByteSpan control_packet) {
  Bytes reset(control_packet.begin(), control_packet.end());
  reset.front() = static_cast<uint8_t>(PacketType::kReset);
  queue_reply(path, std::move(reset));
}

void HandshakeEndpoint::queue_reply(const NetworkPath& path, Bytes datagram) {
  if (!is_accepting_) return;
  if (replies_.size() < kMaxQueuedReplies) {
    replies_.emplace_back(path, std::move(datagram));
  } else {
    context_->counters.count_drop(FaceDropReason::kBacklogLimit);
  }
}

void HandshakeEndpoint::send_replies(DatagramSink& sink) {
  for (const auto& [path, datagram] : replies_) send_unsegmented(sink, path, datagram);
  replies_.clear();
}

}  // namespace rankcast
