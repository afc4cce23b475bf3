// A part of a reference-counted buffer. The datagrams of one burst share one allocation, and are not copied
// on their way through links and threads.
#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.hpp"

namespace rankcast::testbed {

class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(ByteSpan bytes) : SharedBytes(bytes.size()) { std::ranges::copy(bytes, data_.get()); }

  /// The bytes are not initialized.
  explicit SharedBytes(size_t size_bytes)
      : data_(std::make_shared_for_overwrite<uint8_t[]>(size_bytes)),  // NOLINT(*-c-arrays)
        size_bytes_(size_bytes) {}

  [[nodiscard]] ByteSpan get_bytes() const { return {data_.get(), size_bytes_}; }

  /// A change affects all objects that share the bytes.
  [[nodiscard]] MutableByteSpan get_mutable_bytes() { return {data_.get(), size_bytes_}; }

  /// Returns at most `size_bytes` from `offset`.
  [[nodiscard]] SharedBytes share_part(size_t offset, size_t size_bytes) const {
    SharedBytes part;
    part.data_ = {data_, data_.get() + offset};
    part.size_bytes_ = std::min(size_bytes, size_bytes_ - offset);
    return part;
  }

 private:
  std::shared_ptr<uint8_t[]> data_;  // NOLINT(*-c-arrays)
  size_t size_bytes_ = 0;
};

}  // namespace rankcast::testbed
