#include "tree/pack_layout.hpp"

namespace rankcast {
namespace {

enum class PackEncoding : uint8_t { kCompressed, kEncrypted, kRaw };

void write_referenced_pack(ByteWriter& writer, const Pack& pack) {
  const PackEncoding encoding = pack.key ? PackEncoding::kEncrypted : PackEncoding::kCompressed;
  writer.write_integer(static_cast<uint8_t>(pack.is_raw ? PackEncoding::kRaw : encoding));
  if (pack.key) writer.write_bytes(pack.key->bytes);
}

Pack read_referenced_pack(ByteReader& reader, const Manifest& content) {
  const PackEncoding encoding = reader.read_enum(PackEncoding::kRaw);
  Pack pack{.content = std::make_shared<Manifest>(content), .is_raw = encoding == PackEncoding::kRaw};
  if (encoding == PackEncoding::kEncrypted) pack.key = {reader.read_array<kDigestBytes>()};
  return pack;
}

}  // namespace

PackLayout make_plain_layout(std::shared_ptr<const Manifest> content, std::span<const ByteRange> ranges) {
  PackLayout layout{.packs = {{.content = std::move(content), .is_raw = true}}};
  for (const ByteRange& range : ranges) {
    layout.extents.push_back({range, static_cast<uint32_t>(layout.frames.size())});
    layout.frames.push_back({0, range, static_cast<uint32_t>(range.size_bytes)});
  }
  return layout;
}

Bytes encode_pack_layout(const PackLayout& layout) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const Pack& pack : std::span(layout.packs).subspan(1)) write_referenced_pack(writer, pack);
  writer.write_varint(layout.frames.size());
  for (const PackFrame& frame : layout.frames) {
    writer.write_varint(frame.pack_index);
    write_byte_range(writer, frame.range);
    writer.write_varint(frame.decoded_bytes);
  }
  for (const Extent& extent : layout.extents) {
    writer.write_varint(extent.range.size_bytes);
    writer.write_varint(extent.frame_index);
    writer.write_varint(extent.frame_offset);
  }
  for (const ChunkPage& page : layout.chunk_pages) {
    writer.write_varint(page.range.size_bytes);
    write_byte_range(writer, page.frame);
  }
  return bytes;
}

Result<PackLayout> parse_pack_layout(ByteSpan bytes, const Pack& own_pack, const TreeFooter& footer,
                                     uint64_t stream_size_bytes) {
  ByteReader reader(bytes);
  PackLayout layout{.packs = {own_pack}};
  for (const Manifest& content : footer.referenced_contents) {
    layout.packs.push_back(read_referenced_pack(reader, content));
  }
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    layout.frames.push_back({reader.read_varint<uint32_t>(layout.packs.size() - 1), read_byte_range(reader),
                             reader.read_varint<uint32_t>(kMaxFrameBytes)});
  }
  for (uint64_t offset = 0; offset < stream_size_bytes && reader.is_valid();) {
    const Extent extent{{offset, reader.read_varint(stream_size_bytes - offset)},
                        reader.read_varint<uint32_t>(),
                        reader.read_varint<uint32_t>()};
    if (extent.range.size_bytes == 0 || extent.frame_index >= layout.frames.size() ||
        extent.frame_offset + extent.range.size_bytes > layout.frames[extent.frame_index].decoded_bytes) {
      reader.set_invalid();
    }
    offset = layout.extents.emplace_back(extent).range.get_end();
  }
  for (uint64_t offset = 0; offset < stream_size_bytes && reader.is_valid();) {
    const ChunkPage page{{offset, reader.read_varint(stream_size_bytes - offset)}, read_byte_range(reader)};
    offset = layout.chunk_pages.emplace_back(page).range.get_end();
  }
  return accept_tree_part(reader, std::move(layout), "layout");
}

}  // namespace rankcast
