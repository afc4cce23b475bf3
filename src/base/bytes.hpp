// Byte buffers and their text forms.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rankcast {

using Bytes = std::vector<uint8_t>;
using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Returns two lowercase hexadecimal digits per byte.
std::string format_hex(ByteSpan bytes);

/// Returns nullopt unless `text` is an even number of hexadecimal digits.
std::optional<Bytes> parse_hex(std::string_view text);

}  // namespace rankcast
