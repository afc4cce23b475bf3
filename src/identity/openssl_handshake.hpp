// TLS by OpenSSL, over memory buffers. Only the sources of this directory include it.
#pragma once

#include "base/random.hpp"
#include "identity/tls_context.hpp"
#include "identity/tls_handshake.hpp"

namespace rankcast {

class OpensslHandshake final : public TlsHandshake {
 public:
  /// `context` is a result of make_tls_context().
  OpensslHandshake(SSL_CTX& context, TlsSide side, const Digest& random_seed);
  OpensslHandshake(const OpensslHandshake&) = delete;
  OpensslHandshake& operator=(const OpensslHandshake&) = delete;

  std::optional<Bytes> exchange_flight(ByteSpan received_flight) override;
  [[nodiscard]] const NodeCertificate* get_peer_certificate() const override;
  [[nodiscard]] Digest export_key(std::string_view label, ByteSpan context) const override;

 private:
  SecureRandom random_;
  std::optional<NodeCertificate> peer_certificate_;
  OpensslHandle<SSL, SSL_free> connection_;
};

}  // namespace rankcast
