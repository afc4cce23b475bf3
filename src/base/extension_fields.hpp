// What lets a format grow without a new version: trailing fields, and enumerators, that a reader may not
// know. An extension field is a varint type, a varint size, and that many bytes.
#pragma once

#include "base/serialization.hpp"

namespace rankcast {

inline void write_varint_extension(ByteWriter& writer, uint64_t type, uint64_t value) {
  Bytes field;
  ByteWriter(field).write_varint(value);
  writer.write_varint(type);
  writer.write_sized_bytes(field);
}

/// Reads extension fields up to the end of `reader`, and calls `read_field(type, field_reader)` for each.
/// Bytes that the call leaves unread are skipped. A failed read invalidates `reader`.
void read_extensions(ByteReader& reader, const auto& read_field) {
  while (reader.get_remaining_size() > 0) {
    const uint64_t type = reader.read_varint();
    ByteReader field_reader(reader.read_sized_bytes());
    read_field(type, field_reader);
    if (!field_reader.is_valid()) reader.set_invalid();
  }
}

inline void skip_extensions(ByteReader& reader) {
  read_extensions(reader, [](uint64_t /*type*/, ByteReader& /*field_reader*/) {});
}

/// Reads one byte. A value above `max_value` comes from a newer peer, and is read as `fallback_value`.
template <class Enum>
Enum read_extensible_enum(ByteReader& reader, Enum max_value, Enum fallback_value) {
  const Enum value{reader.read_integer<uint8_t>()};
  return value <= max_value ? value : fallback_value;
}

}  // namespace rankcast
