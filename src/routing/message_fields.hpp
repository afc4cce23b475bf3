// Field encodings that the routing and directory messages share.
#pragma once

#include "base/serialization.hpp"

namespace rankcast {

inline void write_flag(ByteWriter& writer, bool value) { writer.write_varint(value ? 1 : 0); }
inline bool read_flag(ByteReader& reader) { return reader.read_varint(1) != 0; }

template <class Enumeration>
void write_enumerator(ByteWriter& writer, Enumeration value) {
  writer.write_varint(static_cast<uint64_t>(value));
}

/// Writes a varint count, then the items.
template <class Item, class WriteItem>
void write_list(ByteWriter& writer, const std::vector<Item>& items, WriteItem write_item) {
  writer.write_varint(items.size());
  for (const Item& item : items) write_item(writer, item);
}

template <class ReadItem>
auto read_list(ByteReader& reader, size_t max_count, ReadItem read_item) {
  std::vector<decltype(read_item(reader))> items;
  const size_t count = reader.read_varint(max_count);
  while (items.size() < count && reader.is_valid()) items.push_back(read_item(reader));
  return items;
}

}  // namespace rankcast
