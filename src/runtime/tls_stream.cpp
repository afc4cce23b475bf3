#include "runtime/tls_stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

BIO_METHOD* make_bio_method(const char* name) {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, name);
  check_openssl_call(method != nullptr);
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

BIO* make_bio(const BIO_METHOD* method, void* data) {
  BIO* bio = BIO_new(method);
  check_openssl_call(bio != nullptr);
  BIO_set_data(bio, data);
  return bio;
}

/// Returns a BIO that appends to `output`. A socket BIO would raise SIGPIPE, and make a system call per
/// record.
BIO* make_appending_bio(Bytes& output) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = make_bio_method("append");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size_bytes) {
      Bytes& bytes = *static_cast<Bytes*>(BIO_get_data(bio));
      const ByteSpan input = as_byte_span({data, static_cast<size_t>(size_bytes)});
      bytes.insert(bytes.end(), input.begin(), input.end());
      return size_bytes;
    });
    return method;
  }();
  return make_bio(kMethod, &output);
}

BIO* make_receiving_bio(StreamSocket& socket) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = make_bio_method("receive");
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size_bytes) {
      const std::optional<size_t> count =
          static_cast<StreamSocket*>(BIO_get_data(bio))
              ->receive_bytes({reinterpret_cast<uint8_t*>(data), static_cast<size_t>(size_bytes)});
      BIO_clear_retry_flags(bio);
      if (count != size_t{0}) return static_cast<int>(count.value_or(0));
      BIO_set_retry_read(bio);
      return -1;
    });
    return method;
  }();
  return make_bio(kMethod, &socket);
}

}  // namespace

TlsStream::TlsStream(std::unique_ptr<StreamSocket> socket, const TlsContext& context,
                     const std::string& server_name)
    : socket_(std::move(socket)), ssl_(SSL_new(context.get()), SSL_free) {
  check_openssl_call(ssl_ != nullptr);
  SSL_set0_rbio(ssl_.get(), make_receiving_bio(*socket_));
  SSL_set0_wbio(ssl_.get(), make_appending_bio(ciphertext_));
  if (SSL_is_server(ssl_.get()) == 1) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  if (!server_name.empty()) SSL_set_tlsext_host_name(ssl_.get(), server_name.c_str());
  SSL_connect(ssl_.get());  // Writes the ClientHello.
  ERR_clear_error();
}

tl::expected<size_t, TlsStream::Failure> TlsStream::read_record(std::span<uint8_t, kMaxRecordBytes> buffer) {
  ERR_clear_error();
  const int result = SSL_read(ssl_.get(), buffer.data(), buffer.size());
  if (result > 0) return static_cast<size_t>(result);
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return 0;
  ERR_clear_error();
  return tl::unexpected(error == SSL_ERROR_SSL ? Failure::kProtocolError : Failure::kDisconnected);
}

bool TlsStream::has_started_handshake() const { return SSL_in_before(ssl_.get()) == 0; }

bool TlsStream::flush() {
  if (!plaintext_.empty() && SSL_is_init_finished(ssl_.get()) == 1) {
    const Bytes plaintext = std::exchange(plaintext_, {});
    const size_t record_count = 1 + (plaintext.size() / kMaxRecordBytes);
    if (ciphertext_.empty())
      ciphertext_.reserve(plaintext.size() + (record_count * SSL3_RT_SEND_MAX_ENCRYPTED_OVERHEAD));
    if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
      ERR_clear_error();
      return false;
    }
  }
  if (ciphertext_.empty()) return true;
  const std::optional<size_t> sent_bytes = socket_->send_bytes(ciphertext_);
  if (!sent_bytes) return false;
  if (*sent_bytes == 0) return true;
  has_sent_bytes_ = true;
  ciphertext_ = Bytes(ciphertext_.begin() + *sent_bytes, ciphertext_.end());
  return true;
}

}  // namespace rankcast
