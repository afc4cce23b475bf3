// One side of a mutually authenticated TLS 1.3 handshake, without I/O. It carries no application data.
#pragma once

#include "identity/node_certificate.hpp"

namespace rankcast {

enum class TlsSide : uint8_t { kClient, kServer };

class TlsHandshake {
 public:
  virtual ~TlsHandshake() = default;

  /// Takes the peer's next flight, which is empty for a client's first call. Returns the flight to send,
  /// which is empty for a server's second call, or nullopt if the handshake has failed.
  virtual std::optional<Bytes> exchange_flight(ByteSpan received_flight) = 0;

  /// Returns nullptr until the handshake is complete.
  [[nodiscard]] virtual const NodeCertificate* get_peer_certificate() const = 0;

  /// Requires a complete handshake. Both sides get the same key for the same arguments (RFC 8446, 7.5).
  [[nodiscard]] virtual Digest export_key(std::string_view label, ByteSpan context) const = 0;
};

}  // namespace rankcast
