// Handles every packet that is outside a session: both sides of the handshake, and stateless resets.
#pragma once

#include "face/secure/alternate_ports.hpp"
#include "face/secure/hello_filter.hpp"
#include "face/secure/node_authenticator.hpp"

namespace rankcast {

class HandshakeEndpoint {
 public:
  HandshakeEndpoint(FaceContext& context, FaceRegistry& registry);

  /// Handles a packet that is not a Data or Control packet of an existing session.
  void handle_packet(TimePoint now, const NetworkPath& path, const PacketHeader& header, ByteSpan datagram);

  /// Sends a Hello or a TLS request for an outgoing face without a session, if one is due. Returns the time
  /// of the next.
  TimePoint poll_face(TimePoint now, Face& face, DatagramSink& sink);

  /// Each reply answers one datagram. To an address without a valid cookie, it is less than twice that size.
  void send_replies(DatagramSink& sink);

  void stop_accepting() { is_accepting_ = false; }

 private:
  HandshakeOutcome dispatch_packet(TimePoint now, const NetworkPath& path, const PacketHeader& header,
                                   ByteSpan datagram);
  HandshakeOutcome handle_hello(TimePoint now, const NetworkPath& path, ByteSpan datagram);
  HandshakeOutcome handle_challenge(TimePoint now, const NetworkPath& path, ByteSpan datagram);
  HandshakeOutcome handle_confirm(TimePoint now, const NetworkPath& path, ByteSpan datagram);
  HandshakeOutcome accept_face(TimePoint now, const NetworkPath& path, const Confirm& confirm,
                               ByteSpan control_packet);
  HandshakeOutcome handle_refusal(TimePoint now, ByteSpan datagram);
  HandshakeOutcome handle_reset(TimePoint now, SessionToken remote_token, ByteSpan datagram);

  bool redirect_client(TimePoint now, const NetworkPath& path, const Hello& hello);
  bool check_admission(const NetworkPath& path, const Hello& hello);
  void queue_refusal(const NetworkPath& path, const Hello& hello, RefusalReason reason);
  void queue_reset(const NetworkPath& path, ByteSpan control_packet);
  void queue_reply(const NetworkPath& path, Bytes datagram);

  FaceContext* context_;
  FaceRegistry* registry_;
  CookieIssuer cookie_issuer_;
  NodeAuthenticator authenticator_;
  HelloFilter hello_filter_;
  AlternatePorts alternate_ports_;
  bool is_accepting_;
  std::vector<std::pair<NetworkPath, Bytes>> replies_;
};

}  // namespace rankcast
