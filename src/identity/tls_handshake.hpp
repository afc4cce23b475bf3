// One side of a mutually authenticated TLS 1.3 handshake, without I/O. It carries no application data.
#pragma once

#include "base/random.hpp"
#include "identity/identity.hpp"

struct ssl_st;

namespace rankcast {

enum class TlsSide : uint8_t { kClient, kServer };

class TlsHandshake {
 public:
  /// `random_seed` must be secret, and differ for each handshake.
  TlsHandshake(const Identity& identity, TlsSide side, const Digest& random_seed);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  /// Takes the peer's next flight, which is empty for a client's first call. Returns the flight to send,
  /// which is empty for a server's second call, or nullopt if the handshake has failed.
  std::optional<Bytes> exchange_flight(ByteSpan received_flight);

  /// Returns nullptr until the handshake is complete.
  [[nodiscard]] const NodeCertificate* get_peer_certificate() const;

  /// Requires a complete handshake. Both sides get the same key for the same arguments (RFC 8446, 7.5).
  [[nodiscard]] Digest export_key(std::string_view label, ByteSpan context) const;

 private:
  SecureRandom random_;
  std::optional<NodeCertificate> peer_certificate_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> connection_;
};

}  // namespace rankcast
