#include "tree/footer.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kTreeFormatVersion = 1;

/// The size of the other fields, and the version.
constexpr size_t kTrailerBytes = sizeof(uint16_t) + sizeof kTreeFormatVersion;

}  // namespace

ByteRange get_footer_range(uint64_t content_size_bytes) {
  const uint64_t offset =
      (std::max<uint64_t>(content_size_bytes, 1) - 1) / kGenerationBytes * kGenerationBytes;
  return {offset, content_size_bytes - offset};
}

Bytes encode_tree_footer(const TreeFooter& footer) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_byte_range(writer, footer.index_frame);
  writer.write_varint(footer.update_offset);
  writer.write_varint(footer.referenced_contents.size());
  for (const Manifest& content : footer.referenced_contents) {
    writer.write_varint(content.size_bytes);
    writer.write_bytes(content.content_hash);
    writer.write_bytes(content.tree_root);
  }
  writer.write_varint(footer.index_patches.size());
  for (const IndexPatch& patch : footer.index_patches) {
    writer.write_bytes(patch.base_hash);
    write_byte_range(writer, patch.frame);
  }
  if (footer.preload_frame) write_byte_range(writer, *footer.preload_frame);
  writer.write_integer(static_cast<uint16_t>(bytes.size()));
  writer.write_integer(kTreeFormatVersion);
  return bytes;
}

Result<TreeFooter> parse_tree_footer(ByteSpan suffix) {
  ByteReader trailer(suffix.last(std::min(suffix.size(), kTrailerBytes)));
  const size_t size_bytes = trailer.read_integer<uint16_t>();
  if (trailer.read_integer<uint8_t>() != kTreeFormatVersion || size_bytes + kTrailerBytes > suffix.size()) {
    return make_format_error("footer");
  }
  ByteReader reader(suffix.last(size_bytes + kTrailerBytes).first(size_bytes));
  TreeFooter footer{.index_frame = read_byte_range(reader)};
  footer.update_offset = reader.read_varint(footer.index_frame.offset);
  footer.referenced_contents.resize(reader.read_varint(kMaxReferencedContentCount));
  for (Manifest& content : footer.referenced_contents) {
    content.size_bytes = reader.read_varint(kMaxContentBytes);
    content.content_hash = reader.read_array<kDigestBytes>();
    content.tree_root = reader.read_array<kDigestBytes>();
    content.content_id = compute_content_id(content.size_bytes, content.content_hash, content.tree_root);
  }
  footer.index_patches.resize(reader.read_varint(kMaxBaseCount));
  for (IndexPatch& patch : footer.index_patches)
    patch = {reader.read_array<kShortHashBytes>(), read_byte_range(reader)};
  if (reader.get_remaining_size() > 0) footer.preload_frame = read_byte_range(reader);
  return accept_tree_part(reader, std::move(footer), "footer");
}

}  // namespace rankcast
