#include "face/secure/node_authenticator.hpp"

namespace rankcast {
namespace {

// These bound the memory and the CPU time that a revoked node, which still has the root certificate, can use.
constexpr size_t kMaxIncomingExchanges = 1024;
constexpr ptrdiff_t kMaxIncomingExchangesPerAddress = 256;

}  // namespace

void NodeAuthenticator::start_exchange(TimePoint now, Face& face, const Challenge& challenge,
                                       const SessionKeys& keys) {
  face.tls_exchange = std::make_unique<TlsExchange>(
      *context_->options.identity, HandshakeSide::kInitiator, Confirm{face.hello, challenge.cookie}, keys,
      get_timestamp_age(now, challenge.timestamp_echo), context_->secure_random.generate_digest());
  face.nonce_time = now;
  schedule_flight(now, face);
}

void NodeAuthenticator::schedule_flight(TimePoint now, Face& face) {
  face.first_hello_time = face.next_hello_time = now;
  registry_->advance_deadline(now, face, now);
}

HandshakeOutcome NodeAuthenticator::handle_reply(TimePoint now, ByteSpan datagram) {
  const auto reply = parse_tls_reply(datagram);
  if (!reply) return FaceDropReason::kMalformed;
  Face* face = registry_->find_by_local_token(reply->initiator_token);
  if (face == nullptr || face->is_closing) return FaceDropReason::kUnknownSession;
  if (!face->tls_exchange || !face->tls_exchange->is_next_flight(reply->flight)) return std::nullopt;
  if (reply->flight.round_index == kLastTlsRoundIndex) return complete_outgoing_exchange(now, *face);
  if (!accept_flight(*face->tls_exchange, reply->flight, face->info.remote_role))
    return reject_responder(now, *face);
  schedule_flight(now, *face);
  return std::nullopt;
}

HandshakeOutcome NodeAuthenticator::complete_outgoing_exchange(TimePoint now, Face& face) {
  // The revocation may have arrived after the certificate.
  if (context_->revocations.is_revoked(*face.tls_exchange->get_peer_certificate()))
    return reject_responder(now, face);
  start_session(now, face, std::move(face.tls_exchange));
  return std::nullopt;
}

FaceDropReason NodeAuthenticator::reject_responder(TimePoint now, Face& face) {
  registry_->abandon_handshake(now, face, HandshakeError::kPeerRevoked);
  return FaceDropReason::kInvalidIdentity;
}

HandshakeOutcome NodeAuthenticator::handle_early_control_packet(TimePoint now, Face& face,
                                                                ByteSpan datagram) {
  if (face.is_closing || face.tls_exchange->get_peer_certificate() == nullptr ||
      !face.tls_exchange->make_channel().is_authentic_control_packet(datagram)) {
    return FaceDropReason::kUnknownSession;
  }
  if (const HandshakeOutcome drop_reason = complete_outgoing_exchange(now, face)) return drop_reason;
  face.udp_transport->handle_control_packet(now, face.info.path, datagram);
  return std::nullopt;
}

HandshakeOutcome NodeAuthenticator::handle_request(TimePoint now, const NetworkPath& path,
                                                   ByteSpan datagram) {
  const auto request = parse_tls_request(datagram);
  if (!request || request->confirm.hello.role == Role::kClient) return FaceDropReason::kMalformed;
  const auto& [confirm, flight] = *request;
  const auto cookie_age = cookie_issuer_->validate_cookie(now, confirm, path.remote);
  const SessionKeys keys = derive_session_keys(context_->hmac, confirm.hello,
                                               context_->make_challenge(confirm), context_->options.identity);
  const SessionToken token = get_responder_token(confirm);
  const Face* face = registry_->find_by_local_token(token);
  const bool has_session = face != nullptr && !face->info.is_outgoing && face->hello == confirm.hello;
  if (!cookie_age || !is_authentic_flight(flight, keys.initiator_key) ||
      (!has_session && registry_->is_token_used(now, token))) {
    send_refusal(path, confirm.hello, RefusalReason::kInvalidCookie);
    return FaceDropReason::kInvalidCookie;
  }
  if (has_session) {
    send_reply_(path, encode_tls_reply({confirm.hello.initiator_token,
                                        seal_flight(kLastTlsRoundIndex, {}, keys.responder_key)}));
    return std::nullopt;
  }
  const auto incoming = find_or_add_exchange(now, path, *request, keys, *cookie_age);
  if (incoming != incoming_.end()) return advance_incoming_exchange(now, path, *request, incoming);
  send_refusal(path, confirm.hello, RefusalReason::kOverloaded);
  return FaceDropReason::kFaceLimit;
}

NodeAuthenticator::IncomingIterator NodeAuthenticator::find_or_add_exchange(TimePoint now,
                                                                            const NetworkPath& path,
                                                                            const TlsRequest& request,
                                                                            const SessionKeys& keys,
                                                                            Duration cookie_age) {
  incoming_.remove_if([now](const IncomingExchange& incoming) { return incoming.expiry_time <= now; });
  const auto incoming = std::ranges::find(incoming_, request.confirm.cookie, &IncomingExchange::cookie);
  const IpAddress address = get_quota_address(path.remote.ip);
  if (incoming != incoming_.end() || request.flight.round_index > 0 ||
      std::ranges::count(incoming_, address, &IncomingExchange::quota_address) >=
          kMaxIncomingExchangesPerAddress) {
    return incoming;
  }
  if (incoming_.size() == kMaxIncomingExchanges) incoming_.pop_front();
  auto exchange =
      std::make_unique<TlsExchange>(*context_->options.identity, HandshakeSide::kResponder, request.confirm,
                                    keys, cookie_age, context_->secure_random.generate_digest());
  return incoming_.insert(incoming_.end(),
                          {request.confirm.cookie, address, now + kCookieLifetime, std::move(exchange)});
}

HandshakeOutcome NodeAuthenticator::advance_incoming_exchange(TimePoint now, const NetworkPath& path,
                                                              const TlsRequest& request,
                                                              IncomingIterator incoming) {
  const Hello& hello = request.confirm.hello;
  std::unique_ptr<TlsExchange>& exchange = incoming->exchange;
  if (!exchange ||
      (exchange->is_next_flight(request.flight) && !accept_flight(*exchange, request.flight, hello.role))) {
    exchange.reset();
    send_refusal(path, hello, RefusalReason::kInvalidIdentity);
    return FaceDropReason::kInvalidIdentity;
  }
  send_reply_(path, encode_tls_reply({hello.initiator_token, exchange->get_sent_flight()}));
  if (exchange->get_peer_certificate() != nullptr) {
    start_session(now, registry_->add_incoming_face(path, request.confirm), std::move(exchange));
    incoming_.erase(incoming);
  }
  return std::nullopt;
}

bool NodeAuthenticator::accept_flight(TlsExchange& exchange, const TlsFlight& flight,
                                      Role remote_role) const {
  if (!exchange.accept_flight(flight)) return false;
  const NodeCertificate* certificate = exchange.get_peer_certificate();
  return certificate == nullptr ||
         (certificate->role == remote_role && !context_->revocations.is_revoked(*certificate));
}

void NodeAuthenticator::start_session(TimePoint now, Face& face, std::unique_ptr<TlsExchange> exchange) {
  face.info.remote_certificate = face.handshake_certificate =
      std::make_shared<const NodeCertificate>(*exchange->get_peer_certificate());
  registry_->start_udp_session(now, face, exchange->make_channel(), exchange->get_rtt());
  face.udp_transport->set_uplink_estimator(exchange->get_uplink_estimator());
}

void NodeAuthenticator::send_refusal(const NetworkPath& path, const Hello& hello, RefusalReason reason) {
  send_reply_(path, encode_refusal({hello.initiator_token, hello.nonce, reason}));
}

}  // namespace rankcast
