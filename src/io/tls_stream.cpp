#include "io/tls_stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

/// Returns a BIO that appends to `output`. A socket BIO would raise SIGPIPE, and make a system call per
/// record.
BIO* make_appending_bio(Bytes& output) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "append");
    check_openssl_call(method != nullptr);
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size_bytes) {
      Bytes& bytes = *static_cast<Bytes*>(BIO_get_data(bio));
      const ByteSpan input = as_byte_span({data, static_cast<size_t>(size_bytes)});
      bytes.insert(bytes.end(), input.begin(), input.end());
      return size_bytes;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  check_openssl_call(bio != nullptr);
  BIO_set_data(bio, &output);
  return bio;
}

}  // namespace

TlsStream::TlsStream(FileDescriptor descriptor, const TlsContext& context, const std::string& server_name)
    : descriptor_(std::move(descriptor)), ssl_(SSL_new(context.get()), SSL_free) {
  check_openssl_call(ssl_ && SSL_set_rfd(ssl_.get(), descriptor_.get()) == 1);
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
  if (SSL_in_before(ssl_.get()) == 1) {
    uint8_t first_byte = 0;
    const ssize_t count = ::recv(descriptor_.get(), &first_byte, 1, MSG_PEEK);
    if (count < 0 && errno == EAGAIN) return 0;
    if (count == 1 && first_byte != SSL3_RT_HANDSHAKE) return tl::unexpected(Failure::kOtherProtocol);
  }
  ERR_clear_error();
  const int result = SSL_read(ssl_.get(), buffer.data(), buffer.size());
  if (result > 0) return static_cast<size_t>(result);
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return 0;
  ERR_clear_error();
  return tl::unexpected(error == SSL_ERROR_SSL ? Failure::kProtocolError : Failure::kDisconnected);
}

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
  const ssize_t sent_bytes = ::send(descriptor_.get(), ciphertext_.data(), ciphertext_.size(), MSG_NOSIGNAL);
  if (sent_bytes < 0) return errno == EAGAIN;
  ciphertext_ = Bytes(ciphertext_.begin() + sent_bytes, ciphertext_.end());
  return true;
}

}  // namespace rankcast
