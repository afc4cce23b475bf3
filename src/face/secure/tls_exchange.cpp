#include "face/secure/tls_exchange.hpp"

namespace rankcast {
namespace {

HandshakeValue compute_flight_tag(uint8_t round_index, ByteSpan records, const Digest& key) {
  Bytes message{round_index};
  ByteWriter(message).write_bytes(records);
  return truncate_digest(compute_hmac(key, message));
}

}  // namespace

TlsFlight seal_flight(uint8_t round_index, Bytes records, const Digest& key) {
  return {round_index, compute_flight_tag(round_index, records, key), std::move(records)};
}

bool is_authentic_flight(const TlsFlight& flight, const Digest& key) {
  return is_equal_constant_time(flight.tag, compute_flight_tag(flight.round_index, flight.records, key));
}

TlsExchange::TlsExchange(const Identity& identity, HandshakeSide side, Confirm confirm,
                         const SessionKeys& keys, Duration rtt, const Digest& random_seed)
    : side_(side),
      confirm_(std::move(confirm)),
      keys_(keys),
      rtt_(rtt),
      tls_(identity.start_handshake(side == HandshakeSide::kInitiator ? TlsSide::kClient : TlsSide::kServer,
                                    random_seed)) {
  if (side == HandshakeSide::kInitiator)
    sent_flight_ = seal_flight(0, tls_->exchange_flight({}).value_or(Bytes{}), keys.initiator_key);
}

bool TlsExchange::is_next_flight(const TlsFlight& flight) const {
  return flight.round_index == next_round_index_ &&
         is_authentic_flight(flight,
                             side_ == HandshakeSide::kInitiator ? keys_.responder_key : keys_.initiator_key);
}

bool TlsExchange::accept_flight(const TlsFlight& flight) {
  std::optional<Bytes> records = tls_->exchange_flight(flight.records);
  if (!records || records->size() > kMaxTlsFlightBytes) return false;
  ++next_round_index_;
  sent_flight_ = side_ == HandshakeSide::kInitiator
                     ? seal_flight(next_round_index_, std::move(*records), keys_.initiator_key)
                     : seal_flight(flight.round_index, std::move(*records), keys_.responder_key);
  return (sent_flight_.round_index == kLastTlsRoundIndex) == (get_peer_certificate() != nullptr);
}

SecureChannel TlsExchange::make_channel() const {
  return {side_,
          confirm_,
          {.mode = ProtectionMode::kGmac,
           .initiator_key = tls_->export_key("EXPORTER-rankcast-initiator", keys_.initiator_key),
           .responder_key = tls_->export_key("EXPORTER-rankcast-responder", keys_.responder_key)}};
}

}  // namespace rankcast
