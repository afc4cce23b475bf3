// Composite field encodings that messages and stored records share.
#pragma once

#include "base/identifiers.hpp"
#include "base/serialization.hpp"

namespace rankcast {

inline void write_flag(ByteWriter& writer, bool value) { writer.write_varint(value ? 1 : 0); }
inline bool read_flag(ByteReader& reader) { return reader.read_varint(1) != 0; }

inline void write_node_id(ByteWriter& writer, NodeId node_id) {
  writer.write_integer(static_cast<uint64_t>(node_id));
}
inline NodeId read_node_id(ByteReader& reader) { return NodeId{reader.read_integer<uint64_t>()}; }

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

/// Writes a flag, then the item if there is one.
template <class Item, class WriteItem>
void write_optional(ByteWriter& writer, const std::optional<Item>& item, WriteItem write_item) {
  write_flag(writer, item.has_value());
  if (item) write_item(writer, *item);
}

template <class ReadItem>
auto read_optional(ByteReader& reader, ReadItem read_item) {
  return read_flag(reader) ? std::optional(read_item(reader)) : std::nullopt;
}

/// Reads a string and replaces its control characters with '?', so that it is safe to print.
inline std::string read_printable_text(ByteReader& reader) {
  std::string text = reader.read_string();
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7F; }, '?');
  return text;
}

}  // namespace rankcast
