// TLS over one non-blocking socket.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "runtime/socket_driver.hpp"
#include "runtime/tls_context.hpp"

namespace rankcast {

class TlsStream {
 public:
  static constexpr size_t kMaxRecordBytes = 16'384;

  enum class Failure : uint8_t { kDisconnected, kProtocolError };

  /// The kind of `context` decides which side starts the handshake. A client sends `server_name` unless it is
  /// empty.
  TlsStream(std::unique_ptr<StreamSocket> socket, const TlsContext& context, const std::string& server_name);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// Advances the handshake, and reads one record into `buffer`. Returns its size, or 0 if none is complete.
  tl::expected<size_t, Failure> read_record(std::span<uint8_t, kMaxRecordBytes> buffer);

  /// Returns the bytes that the next flush() encrypts. The caller appends to them.
  Bytes& get_plaintext() { return plaintext_; }

  /// Sends as much as the socket accepts, with one system call. Returns false if the connection has failed.
  bool flush();

  [[nodiscard]] StreamSocket& get_socket() const { return *socket_; }
  [[nodiscard]] bool has_started_handshake() const;

  /// A socket accepts no bytes before it is connected.
  [[nodiscard]] bool has_sent_bytes() const { return has_sent_bytes_; }
  [[nodiscard]] size_t get_backlog_bytes() const { return plaintext_.size() + ciphertext_.size(); }

  /// Returns whether flush() must be called again when the socket is writable.
  [[nodiscard]] bool is_blocked() const { return !ciphertext_.empty(); }

 private:
  std::unique_ptr<StreamSocket> socket_;
  // Both are freed when they are empty, so that an idle connection has no buffer.
  Bytes plaintext_;
  Bytes ciphertext_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  bool has_sent_bytes_ = false;
};

}  // namespace rankcast
