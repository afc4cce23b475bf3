// Handles every packet that is outside a session: both sides of the handshake, and stateless resets.
#pragma once

#include "face/face_registry.hpp"

namespace rankcast {

class HandshakeEndpoint {
 public:
  HandshakeEndpoint(FaceContext& context, FaceRegistry& registry);

  /// Handles a packet that is not a Data or Control packet of an existing session.
  void handle_packet(TimePoint now, const NetworkPath& path, const PacketHeader& header, ByteSpan datagram);

  /// Sends a Hello for an outgoing face without a session, if one is due. Returns the time of the next.
  TimePoint poll_face(TimePoint now, Face& face, DatagramSink& sink);

  /// Sends the stateless replies. Each answers one datagram and is less than twice its size.
  void send_replies(DatagramSink& sink);

  void stop_accepting() { is_accepting_ = false; }

 private:
  // Each returns the reason for which the packet is dropped, if it is.
  using Outcome = std::optional<FaceDropReason>;
  Outcome dispatch_packet(TimePoint now, const NetworkPath& path, const PacketHeader& header,
                          ByteSpan datagram);
  Outcome handle_hello(TimePoint now, const NetworkPath& path, ByteSpan datagram);
  Outcome handle_challenge(TimePoint now, ByteSpan datagram);
  Outcome handle_confirm(TimePoint now, const NetworkPath& path, ByteSpan datagram);
  Outcome accept_face(TimePoint now, const NetworkPath& path, const Confirm& confirm,
                      ByteSpan control_packet);
  Outcome handle_refusal(TimePoint now, ByteSpan datagram);
  Outcome handle_reset(TimePoint now, SessionToken remote_token, ByteSpan datagram);

  [[nodiscard]] Challenge make_challenge(const Confirm& confirm) const;
  bool check_admission(const NetworkPath& path, const Hello& hello);
  void queue_refusal(const NetworkPath& path, const Hello& hello, RefusalReason reason);
  void queue_reset(const NetworkPath& path, ByteSpan control_packet);
  void queue_reply(const NetworkPath& path, Bytes datagram);

  FaceContext* context_;
  FaceRegistry* registry_;
  CookieIssuer cookie_issuer_;
  bool is_accepting_;
  std::vector<std::pair<NetworkPath, Bytes>> replies_;
};

}  // namespace rankcast
