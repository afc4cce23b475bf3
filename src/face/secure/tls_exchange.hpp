// One side of the TLS handshake that follows the Challenge between two nodes. It has two rounds, each a
// request and a reply of one datagram. Their tags keep everyone who lacks the root certificate away from TLS.
#pragma once

#include "face/secure/secure_channel.hpp"
#include "face/udp/uplink_estimator.hpp"

namespace rankcast {

/// `key` is the sender's key from derive_session_keys().
TlsFlight seal_flight(uint8_t round_index, Bytes records, const Digest& key);
bool is_authentic_flight(const TlsFlight& flight, const Digest& key);

class TlsExchange {
 public:
  /// `keys` is the result of derive_session_keys(), and `rtt` that of the Challenge.
  TlsExchange(const Identity& identity, HandshakeSide side, Confirm confirm, const SessionKeys& keys,
              Duration rtt, const Digest& random_seed);

  /// Returns whether `flight` is the one that the exchange waits for.
  [[nodiscard]] bool is_next_flight(const TlsFlight& flight) const;

  /// Requires is_next_flight(). Returns false if TLS has failed.
  bool accept_flight(const TlsFlight& flight);

  /// Returns the flight that this side sends, and repeats, until the next one arrives.
  [[nodiscard]] const TlsFlight& get_sent_flight() const { return sent_flight_; }
  [[nodiscard]] const Confirm& get_confirm() const { return confirm_; }
  [[nodiscard]] Duration get_rtt() const { return rtt_; }

  /// Takes the Challenges that arrive during the exchange. The session continues with its estimate.
  UplinkEstimator& get_uplink_estimator() { return uplink_estimator_; }

  /// Returns nullptr until TLS has authenticated the neighbor.
  [[nodiscard]] const NodeCertificate* get_peer_certificate() const { return tls_->get_peer_certificate(); }

  /// Requires get_peer_certificate(). The keys also depend on the Hello and the Challenge.
  [[nodiscard]] SecureChannel make_channel() const;

 private:
  HandshakeSide side_;
  Confirm confirm_;
  SessionKeys keys_;
  Duration rtt_;
  UplinkEstimator uplink_estimator_;
  std::unique_ptr<TlsHandshake> tls_;
  TlsFlight sent_flight_;
  uint8_t next_round_index_ = 0;
};

}  // namespace rankcast
