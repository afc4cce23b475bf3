// Readers and writers for all binary formats. Fixed-width integers are big-endian; varints are LEB128.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <limits>

#include "base/bytes.hpp"

namespace rankcast {

/// Stores the low `size_bytes` bytes of `value`.
inline void store_big_endian(uint8_t* destination, uint64_t value, size_t size_bytes) {
  for (size_t index = 0; index < size_bytes; ++index) {
    destination[index] = static_cast<uint8_t>(value >> (8 * (size_bytes - 1 - index)));
  }
}

inline uint64_t load_big_endian(const uint8_t* source, size_t size_bytes) {
  uint64_t value = 0;
  for (size_t index = 0; index < size_bytes; ++index) value = (value << 8) | source[index];
  return value;
}

/// Appends fields to a buffer that it borrows.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(&output) {}

  template <std::unsigned_integral Integer>
  void write_integer(Integer value) {
    output_->resize(output_->size() + sizeof(Integer));
    store_big_endian(output_->data() + output_->size() - sizeof(Integer), value, sizeof(Integer));
  }

  void write_varint(uint64_t value);
  void write_bytes(ByteSpan bytes);

  /// Writes a varint size, then `bytes`.
  void write_sized_bytes(ByteSpan bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

  void write_string(std::string_view text) { write_sized_bytes(as_byte_span(text)); }

 private:
  Bytes* output_;
};

/// Reads fields from untrusted input. After the first failure every read returns zero or an empty value, so a
/// parser checks is_valid() or is_complete() once, and in the condition of each loop.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : input_(input) {}

  ByteSpan read_bytes(size_t size_bytes) {
    if (size_bytes > input_.size()) {
      set_invalid();
      return {};
    }
    const ByteSpan bytes = input_.first(size_bytes);
    input_ = input_.subspan(size_bytes);
    return bytes;
  }

  template <std::unsigned_integral Integer>
  Integer read_integer() {
    const ByteSpan bytes = read_bytes(sizeof(Integer));
    return static_cast<Integer>(load_big_endian(bytes.data(), bytes.size()));
  }

  /// Fails if the value exceeds `max_value`.
  template <std::unsigned_integral Integer = uint64_t>
  Integer read_varint(std::type_identity_t<Integer> max_value = std::numeric_limits<Integer>::max()) {
    return static_cast<Integer>(read_bounded_varint(max_value));
  }

  /// Reads one byte, and fails if it exceeds `max_value`.
  template <class Enum>
  Enum read_enum(Enum max_value) {
    const auto value = read_integer<uint8_t>();
    if (value <= static_cast<uint8_t>(max_value)) return static_cast<Enum>(value);
    set_invalid();
    return max_value;
  }

  template <size_t kSize>
  std::array<uint8_t, kSize> read_array() {
    std::array<uint8_t, kSize> array{};
    std::ranges::copy(read_bytes(kSize), array.begin());
    return array;
  }

  ByteSpan read_sized_bytes() { return read_bytes(read_varint()); }
  std::string read_string() { return std::string(as_string_view(read_sized_bytes())); }
  ByteSpan read_remainder() { return read_bytes(input_.size()); }

  void set_invalid() {
    is_valid_ = false;
    input_ = {};
  }

  [[nodiscard]] size_t get_remaining_size() const { return input_.size(); }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

  /// Returns whether every read succeeded and no input remains.
  [[nodiscard]] bool is_complete() const { return is_valid_ && input_.empty(); }

  /// Returns `value`, which was parsed from this reader, if is_complete().
  template <class Value>
  [[nodiscard]] std::optional<Value> accept_if_complete(Value value) const {
    if (!is_complete()) return std::nullopt;
    return value;
  }

 private:
  uint64_t read_bounded_varint(uint64_t max_value);

  ByteSpan input_;
  bool is_valid_ = true;
};

}  // namespace rankcast
