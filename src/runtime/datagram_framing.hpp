// Carries datagrams in a byte stream: each is a u16 size, then its bytes.
#pragma once

#include "base/node.hpp"
#include "base/serialization.hpp"

namespace rankcast {

inline void append_framed_datagram(Bytes& stream, ByteSpan datagram) {
  ByteWriter writer(stream);
  writer.write_integer(static_cast<uint16_t>(datagram.size()));
  writer.write_bytes(datagram);
}

/// Buffers at most one incomplete datagram.
class DatagramDeframer {
 public:
  /// Calls `handle_datagram` for each datagram that ends in `bytes`. Returns false at a size of 0 or above
  /// kMaxDatagramBytes, after which it must not be called again.
  bool add_bytes(ByteSpan bytes, const auto& handle_datagram) {
    while (!bytes.empty()) {
      if (size_byte_count_ < sizeof size_bytes_) {
        size_bytes_ = static_cast<uint16_t>((size_bytes_ << 8) | bytes.front());
        bytes = bytes.subspan(1);
        if (++size_byte_count_ == sizeof size_bytes_ && (size_bytes_ == 0 || size_bytes_ > kMaxDatagramBytes))
          return false;
        continue;
      }
      ByteSpan datagram = bytes.first(std::min(bytes.size(), size_bytes_ - partial_datagram_.size()));
      bytes = bytes.subspan(datagram.size());
      if (datagram.size() < size_bytes_) {
        partial_datagram_.insert(partial_datagram_.end(), datagram.begin(), datagram.end());
        datagram = partial_datagram_;
      }
      if (datagram.size() < size_bytes_) break;
      handle_datagram(datagram);
      partial_datagram_.clear();
      size_byte_count_ = 0;
    }
    return true;
  }

 private:
  Bytes partial_datagram_;
  uint16_t size_bytes_ = 0;
  uint8_t size_byte_count_ = 0;  ///< The bytes of `size_bytes_` that have arrived.
};

}  // namespace rankcast
