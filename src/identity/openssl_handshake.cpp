#include "identity/openssl_handshake.hpp"

#include <openssl/err.h>

#include "base/openssl_check.hpp"
#include "identity/seeded_library.hpp"

namespace rankcast {

OpensslHandshake::OpensslHandshake(SSL_CTX& context, TlsSide side, const Digest& random_seed)
    : random_(random_seed), connection_(SSL_new(&context)) {
  SSL* connection = connection_.get();
  check_openssl_call(connection != nullptr && SSL_set_app_data(connection, &peer_certificate_) == 1);
  SSL_set_bio(connection, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  check_openssl_call(SSL_get_rbio(connection) != nullptr && SSL_get_wbio(connection) != nullptr);
  side == TlsSide::kClient ? SSL_set_connect_state(connection) : SSL_set_accept_state(connection);
}

std::optional<Bytes> OpensslHandshake::exchange_flight(ByteSpan received_flight) {
  SSL* connection = connection_.get();
  const SeededRandomScope scope(random_);
  BIO_write(SSL_get_rbio(connection), received_flight.data(), static_cast<int>(received_flight.size()));
  ERR_clear_error();  // SSL_get_error() reads the thread's error queue.
  const int error = SSL_get_error(connection, SSL_do_handshake(connection));
  ERR_clear_error();
  if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) return std::nullopt;
  Bytes flight(BIO_ctrl_pending(SSL_get_wbio(connection)));
  BIO_read(SSL_get_wbio(connection), flight.data(), static_cast<int>(flight.size()));
  return flight;
}

const NodeCertificate* OpensslHandshake::get_peer_certificate() const {
  return SSL_is_init_finished(connection_.get()) == 1 && peer_certificate_ ? &*peer_certificate_ : nullptr;
}

Digest OpensslHandshake::export_key(std::string_view label, ByteSpan context) const {
  Digest key{};
  check_openssl_call(SSL_export_keying_material(connection_.get(), key.data(), key.size(), label.data(),
                                                label.size(), context.data(), context.size(), 1) == 1);
  return key;
}

}  // namespace rankcast
