#include "face/secure/handshake.hpp"

#include "base/result.hpp"

namespace rankcast {
namespace {

constexpr uint32_t kSteeringByteMask = 0xFF000000;

}  // namespace

HandshakeValue truncate_digest(const Digest& digest) {
  return ByteReader(digest).read_array<kHandshakeValueBytes>();
}

CookieIssuer::CookieIssuer(SecureRandom& random, HmacContext& hmac)
    : hmac_(&hmac), key_(random.generate_digest()), time_offset_ns_(random.generate_integer()) {}

Cookie CookieIssuer::issue_cookie(TimePoint now, const Hello& hello, const SocketAddress& address) const {
  return {get_cookie_time(now), compute_mac(get_cookie_time(now), hello, address)};
}

std::optional<Duration> CookieIssuer::validate_cookie(TimePoint now, const Confirm& confirm,
                                                      const SocketAddress& address) const {
  if (!is_equal_constant_time(confirm.cookie.mac,
                              compute_mac(confirm.cookie.issue_time, confirm.hello, address)))
    return std::nullopt;
  const Duration age(get_cookie_time(now) - confirm.cookie.issue_time);
  if (age >= kCookieLifetime) return std::nullopt;
  return age;
}

uint64_t CookieIssuer::get_cookie_time(TimePoint now) const {
  return static_cast<uint64_t>(now.time_since_epoch().count()) + time_offset_ns_;
}

HandshakeValue CookieIssuer::compute_mac(uint64_t issue_time, const Hello& hello,
                                         const SocketAddress& address) const {
  Bytes message = encode_hello(hello);
  ByteWriter writer(message);
  writer.write_integer(issue_time);
  writer.write_bytes(address.ip.bytes);
  writer.write_integer(address.port);
  return truncate_digest(hmac_->compute_digest(key_, message));
}

SessionKeys derive_session_keys(HmacContext& hmac, const Hello& hello, Challenge challenge,
                                const IdentityPointer& identity) {
  const bool is_anonymous = hello.role == Role::kClient;
  RANKCAST_ASSERT(is_anonymous || identity);
  const Digest key = is_anonymous ? Digest{} : identity->get_handshake_key();
  challenge.proof = {};
  Bytes transcript;
  ByteWriter writer(transcript);
  writer.write_bytes(as_byte_span("rankcast session"));
  writer.write_bytes(encode_hello(hello));
  writer.write_bytes(encode_challenge(challenge));
  const Digest secret = hmac.compute_digest(key, transcript);
  return {is_anonymous ? ProtectionMode::kChecksum : ProtectionMode::kGmac,
          hmac.compute_digest(secret, as_byte_span("initiator")),
          hmac.compute_digest(secret, as_byte_span("responder")),
          truncate_digest(hmac.compute_digest(secret, as_byte_span("proof")))};
}

SessionToken get_responder_token(const Confirm& confirm) {
  return static_cast<SessionToken>(
      (static_cast<uint32_t>(confirm.hello.initiator_token) & kSteeringByteMask) |
      load_big_endian(confirm.cookie.mac.data(), 3));
}

Hello make_hello(Role role, NodeId node_id, SecureRandom& random) {
  auto token = static_cast<uint32_t>(random.generate_integer());
  if (role != Role::kClient) token &= ~kSteeringByteMask;
  return {SessionToken{token}, kWireVersion, truncate_digest(random.generate_digest()), role, node_id};
}

}  // namespace rankcast
