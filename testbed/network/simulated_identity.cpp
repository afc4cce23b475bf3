#include "testbed/network/simulated_identity.hpp"

#include "base/message_fields.hpp"

namespace rankcast::testbed {
namespace {

// The sizes that OpenSSL 3.0 gives to a certificate without its role and name, and to each flight without its
// certificate.
constexpr size_t kCertificateBaseBytes = 253;
constexpr std::array<size_t, 3> kFlightBaseBytes{141, 347, 187};

Signature compute_checksum(const PublicKey& public_key, ByteSpan message) {
  const size_t hash = std::hash<std::string_view>{}(as_string_view(message));
  Signature signature{};
  store_big_endian(std::ranges::copy(public_key.bytes, signature.data()).out, hash, sizeof hash);
  return signature;
}

bool is_checksum_valid(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  return signature == compute_checksum(public_key, message);
}

Bytes encode_certificate(const NodeCertificate& certificate) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(certificate.name);
  write_enumerator(writer, certificate.role);
  writer.write_bytes(certificate.public_key.bytes);
  writer.write_bytes(compute_checksum(certificate.root_key, bytes));
  bytes.resize(kCertificateBaseBytes + to_string(certificate.role).size() + certificate.name.size());
  return bytes;
}

std::optional<NodeCertificate> parse_certificate(ByteSpan bytes, const PublicKey& root_key) {
  ByteReader reader(bytes);
  NodeCertificate certificate{
      reader.read_string(), reader.read_enum(Role::kPublisher), {reader.read_array<kKeyBytes>()}, root_key};
  if (!std::ranges::equal(encode_certificate(certificate), bytes)) return std::nullopt;
  return certificate;
}

/// Each flight has the sender's seed, and all but the first have its certificate.
class SimulatedHandshake final : public TlsHandshake {
 public:
  SimulatedHandshake(const Identity& identity, TlsSide side, const Digest& random_seed)
      : certificate_der_(identity.get_certificate_der()),
        root_key_(identity.get_root_key()),
        seed_(random_seed),
        next_flight_index_(side == TlsSide::kClient ? 0 : 1) {}

  std::optional<Bytes> exchange_flight(ByteSpan received_flight) override {
    const size_t flight_index = next_flight_index_;
    next_flight_index_ += 2;
    ByteReader reader(received_flight);
    peer_seed_ = reader.read_array<kDigestBytes>();
    if (flight_index >= 2) {
      peer_certificate_ = parse_certificate(reader.read_sized_bytes(), root_key_);
      if (!peer_certificate_) return std::nullopt;
    }
    if (flight_index >= kFlightBaseBytes.size()) return Bytes{};
    const ByteSpan certificate_der = flight_index > 0 ? ByteSpan(certificate_der_) : ByteSpan{};
    Bytes flight(seed_.begin(), seed_.end());
    ByteWriter(flight).write_sized_bytes(certificate_der);
    flight.resize(kFlightBaseBytes.at(flight_index) + certificate_der.size());
    return flight;
  }

  [[nodiscard]] const NodeCertificate* get_peer_certificate() const override {
    return peer_certificate_ ? &*peer_certificate_ : nullptr;
  }

  [[nodiscard]] Digest export_key(std::string_view label, ByteSpan context) const override {
    Sha256 hash;
    hash.add_bytes(std::min(seed_, peer_seed_));
    hash.add_bytes(std::max(seed_, peer_seed_));
    hash.add_bytes(as_byte_span(label));
    hash.add_bytes(context);
    return hash.finish_digest();
  }

 private:
  Bytes certificate_der_;
  PublicKey root_key_;
  Digest seed_;
  Digest peer_seed_{};
  size_t next_flight_index_;
  std::optional<NodeCertificate> peer_certificate_;
};

class SimulatedIdentity final : public Identity {
 public:
  explicit SimulatedIdentity(NodeCertificate certificate)
      : certificate_(std::move(certificate)), certificate_der_(encode_certificate(certificate_)) {}

  [[nodiscard]] const NodeCertificate& get_certificate() const override { return certificate_; }
  [[nodiscard]] const Bytes& get_certificate_der() const override { return certificate_der_; }
  [[nodiscard]] const Digest& get_handshake_key() const override { return certificate_.root_key.bytes; }

  [[nodiscard]] Signature sign_message(ByteSpan message) const override {
    return compute_checksum(certificate_.public_key, message);
  }
  [[nodiscard]] std::optional<NodeCertificate> verify_certificate(ByteSpan der) const override {
    return parse_certificate(der, get_root_key());
  }
  [[nodiscard]] std::unique_ptr<TlsHandshake> start_handshake(TlsSide side,
                                                              const Digest& random_seed) const override {
    return std::make_unique<SimulatedHandshake>(*this, side, random_seed);
  }
  [[nodiscard]] SigningKey make_signing_key(const PrivateKey& private_key) const override {
    const PublicKey public_key{compute_sha256(private_key.bytes)};
    return {public_key, std::bind_front(compute_checksum, public_key)};
  }
  [[nodiscard]] VerifyingKey make_verifying_key(const PublicKey& public_key) const override {
    return {public_key, is_checksum_valid};
  }

 private:
  NodeCertificate certificate_;
  Bytes certificate_der_;
};

}  // namespace

IdentityPointer make_simulated_identity(const NetworkKey& network_key, Role role, std::string_view name) {
  if (role == Role::kClient) return nullptr;
  return std::make_shared<SimulatedIdentity>(
      NodeCertificate{std::string(name),
                      role,
                      {compute_sha256(as_byte_span(name))},
                      derive_public_key(derive_root_key(network_key))});
}

}  // namespace rankcast::testbed
