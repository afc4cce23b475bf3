#include "base/serialization.hpp"

namespace rankcast {

void ByteWriter::write_bytes(ByteSpan bytes) { output_->insert(output_->end(), bytes.begin(), bytes.end()); }

void ByteWriter::write_varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) output_->push_back(static_cast<uint8_t>(value | 0x80));
  output_->push_back(static_cast<uint8_t>(value));
}

uint64_t ByteReader::read_bounded_varint(uint64_t max_value) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = read_integer<uint8_t>();
    if (!is_valid_ || (shift == 63 && byte > 1)) break;
    value |= (byte & 0x7F) << shift;
    if (value > max_value) break;
    if (byte < 0x80) return value;
  }
  set_invalid();
  return 0;
}

}  // namespace rankcast
