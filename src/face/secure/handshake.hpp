// Cookies and key derivation.
#pragma once

#include "base/address.hpp"
#include "base/random.hpp"
#include "identity/identity.hpp"
#include "wire/handshake_packet.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {

inline constexpr Duration kCookieLifetime = 10s;

HandshakeValue truncate_digest(const Digest& digest);

/// Validates addresses without keeping state.
class CookieIssuer {
 public:
  /// `hmac` outlives the issuer.
  CookieIssuer(SecureRandom& random, HmacContext& hmac);

  [[nodiscard]] Cookie issue_cookie(TimePoint now, const Hello& hello, const SocketAddress& address) const;

  /// Returns the age of the cookie, or nullopt if it has expired or was not issued for this Hello and
  /// address.
  [[nodiscard]] std::optional<Duration> validate_cookie(TimePoint now, const Confirm& confirm,
                                                        const SocketAddress& address) const;

 private:
  [[nodiscard]] uint64_t get_cookie_time(TimePoint now) const;
  [[nodiscard]] HandshakeValue compute_mac(uint64_t issue_time, const Hello& hello,
                                           const SocketAddress& address) const;

  HmacContext* hmac_;
  Digest key_;
  uint64_t time_offset_ns_;  // Hides the host's uptime.
};

struct SessionKeys {
  ProtectionMode mode = ProtectionMode::kChecksum;
  Digest initiator_key{};  ///< Protects the packets that the initiator sends.
  Digest responder_key{};
  HandshakeValue proof{};
};

/// Ignores `challenge.proof`. `identity` is required unless the initiator is a client. Between nodes, the
/// result protects only the TLS exchange, which gives the keys of the session.
SessionKeys derive_session_keys(HmacContext& hmac, const Hello& hello, Challenge challenge,
                                const IdentityPointer& identity);

/// Returns the responder's token: the initiator's steering byte, then the first three bytes of the cookie's
/// MAC.
SessionToken get_responder_token(const Confirm& confirm);

/// Returns a Hello with a fresh token and nonce.
Hello make_hello(Role role, NodeId node_id, SecureRandom& random);

}  // namespace rankcast
