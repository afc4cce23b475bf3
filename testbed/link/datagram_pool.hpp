// Reuses the storage of delivered datagrams on one thread. The last one released is probably still in the
// cache.
#pragma once

#include <vector>

#include "base/bytes.hpp"

namespace rankcast::testbed {

class DatagramPool {
 public:
  Bytes copy_datagram(ByteSpan datagram) {
    std::vector<Bytes>& buffers = get_buffers(datagram.size());
    if (buffers.empty()) return {datagram.begin(), datagram.end()};
    Bytes buffer = std::move(buffers.back());
    buffers.pop_back();
    buffer.assign(datagram.begin(), datagram.end());
    return buffer;
  }

  void release_datagram(Bytes datagram) {
    std::vector<Bytes>& buffers = get_buffers(datagram.capacity());
    if (buffers.size() < kMaxBufferCount) buffers.push_back(std::move(datagram));
  }

 private:
  static constexpr size_t kMaxSmallBytes = 512;
  static constexpr size_t kMaxBufferCount = 16'384;

  std::vector<Bytes>& get_buffers(size_t size_bytes) {
    return size_bytes <= kMaxSmallBytes ? small_buffers_ : large_buffers_;
  }

  std::vector<Bytes> small_buffers_;
  std::vector<Bytes> large_buffers_;
};

}  // namespace rankcast::testbed
