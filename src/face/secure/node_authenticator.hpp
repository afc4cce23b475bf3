// Runs the TLS exchanges of a table, on both sides, and starts the sessions of the nodes that they
// authenticate.
#pragma once

#include <list>

#include "face/face_registry.hpp"

namespace rankcast {

/// The reason for which a packet is dropped, if it is.
using HandshakeOutcome = std::optional<FaceDropReason>;

class NodeAuthenticator {
 public:
  using ReplySender = std::function<void(const NetworkPath&, Bytes)>;

  NodeAuthenticator(FaceContext& context, FaceRegistry& registry, const CookieIssuer& cookie_issuer,
                    ReplySender send_reply)
      : context_(&context),
        registry_(&registry),
        cookie_issuer_(&cookie_issuer),
        send_reply_(std::move(send_reply)) {}

  /// Makes an outgoing face send TLS requests instead of Hellos.
  void start_exchange(TimePoint now, Face& face, const Challenge& challenge, const SessionKeys& keys);
  HandshakeOutcome handle_reply(TimePoint now, ByteSpan datagram);

  /// A Control packet of the responder can overtake its last reply, and then replaces it.
  HandshakeOutcome handle_early_control_packet(TimePoint now, Face& face, ByteSpan datagram);

  HandshakeOutcome handle_request(TimePoint now, const NetworkPath& path, ByteSpan datagram);

 private:
  struct IncomingExchange {
    Cookie cookie;
    IpAddress quota_address;
    TimePoint expiry_time;
    std::unique_ptr<TlsExchange>
        exchange;  ///< Null after a failure, which then uses the quota until it expires.
  };

  using IncomingIterator = std::list<IncomingExchange>::iterator;

  /// Returns the end of `incoming_` if the address has used its quota, or if the exchange was evicted.
  IncomingIterator find_or_add_exchange(TimePoint now, const NetworkPath& path, const TlsRequest& request,
                                        const SessionKeys& keys, Duration cookie_age);
  HandshakeOutcome advance_incoming_exchange(TimePoint now, const NetworkPath& path,
                                             const TlsRequest& request, IncomingIterator incoming);

  /// Returns false if TLS fails, or if the certificate is revoked or has another role than `remote_role`.
  bool accept_flight(TlsExchange& exchange, const TlsFlight& flight, Role remote_role) const;
  HandshakeOutcome complete_outgoing_exchange(TimePoint now, Face& face);
  FaceDropReason reject_responder(TimePoint now, Face& face);
  void schedule_flight(TimePoint now, Face& face);
  void start_session(TimePoint now, Face& face, std::unique_ptr<TlsExchange> exchange);
  void send_refusal(const NetworkPath& path, const Hello& hello, RefusalReason reason);

  FaceContext* context_;
  FaceRegistry* registry_;
  const CookieIssuer* cookie_issuer_;
  ReplySender send_reply_;
  std::list<IncomingExchange> incoming_;  ///< The oldest is first.
};

}  // namespace rankcast
