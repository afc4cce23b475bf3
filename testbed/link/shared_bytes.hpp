// A part of a reference-counted buffer. The datagrams of one burst share one allocation, and are not copied
// on their way through links and threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/bytes.hpp"

namespace rankcast::testbed {

class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(ByteSpan bytes) : SharedBytes(bytes.size()) {
    std::ranges::copy(bytes, get_mutable_bytes().begin());
  }

  /// The bytes are not initialized.
  explicit SharedBytes(size_t size_bytes);

  SharedBytes(const SharedBytes& other) : SharedBytes(other.share_part(0, other.size_bytes_)) {}
  SharedBytes(SharedBytes&& other) noexcept
      : buffer_(std::exchange(other.buffer_, nullptr)),
        offset_(other.offset_),
        size_bytes_(other.size_bytes_) {}
  SharedBytes& operator=(const SharedBytes& other) { return *this = SharedBytes(other); }
  SharedBytes& operator=(SharedBytes&& other) noexcept {
    std::swap(buffer_, other.buffer_);
    std::swap(offset_, other.offset_);
    std::swap(size_bytes_, other.size_bytes_);
    return *this;
  }
  ~SharedBytes() {
    if (buffer_ == nullptr) return;
    if (thread_references.buffer == buffer_) {
      ++thread_references.count;
    } else {
      release_reference(buffer_);
    }
  }

  [[nodiscard]] ByteSpan get_bytes() const { return get_span(); }

  /// A change affects all objects that share the bytes.
  [[nodiscard]] MutableByteSpan get_mutable_bytes() { return get_span(); }

  /// Returns at most `size_bytes` from `offset`.
  [[nodiscard]] SharedBytes share_part(size_t offset, size_t size_bytes) const {
    SharedBytes part;
    if (buffer_ == nullptr) return part;
    if (thread_references.buffer != buffer_ || thread_references.count == 1) acquire_references(buffer_);
    --thread_references.count;
    part.buffer_ = buffer_;
    part.offset_ = offset_ + static_cast<uint32_t>(offset);
    part.size_bytes_ = static_cast<uint32_t>(std::min(size_bytes, size_bytes_ - offset));
    return part;
  }

 private:
  /// The bytes follow it.
  struct Buffer {
    std::atomic<size_t> reference_count;
  };

  /// An atomic instruction waits for all earlier stores, such as the copy of the previous packet. So each
  /// thread keeps references to the buffer that it has used last, which most packets take and return.
  struct SpareReferences {
    Buffer* buffer;
    size_t count;  ///< At least 1 with a buffer.
  };

  [[nodiscard]] MutableByteSpan get_span() const {
    if (buffer_ == nullptr) return {};
    return {reinterpret_cast<uint8_t*>(buffer_ + 1) + offset_, size_bytes_};
  }

  static void acquire_references(Buffer* buffer);
  static void release_reference(Buffer* buffer);
  static void replace_spare_references(SpareReferences references);

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local SpareReferences thread_references{};

  Buffer* buffer_ = nullptr;
  uint32_t offset_ = 0;
  uint32_t size_bytes_ = 0;
};

}  // namespace rankcast::testbed
