#include "base/bytes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

namespace rankcast {

std::string format_hex(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::optional<Bytes> parse_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char* digits = &text[2 * index];
    if (std::from_chars(digits, digits + 2, bytes[index], 16).ptr != digits + 2) return std::nullopt;
  }
  return bytes;
}

}  // namespace rankcast
