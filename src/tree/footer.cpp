#include "tree/footer.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kTreeFormatVersion = 1;
constexpr uint8_t kExtensionVersion = 2;
constexpr uint8_t kStatementVersion = 3;

/// The size of the other fields, and the version.
constexpr size_t kTrailerBytes = sizeof(uint16_t) + sizeof kTreeFormatVersion;

Bytes append_trailer(Bytes fields, uint8_t version) {
  ByteWriter writer(fields);
  writer.write_integer(static_cast<uint16_t>(fields.size()));
  writer.write_integer(version);
  return fields;
}

/// Removes the fields and their trailer from the end of `suffix`. The result is invalid for another version.
ByteReader take_fields(ByteSpan& suffix, uint8_t version) {
  ByteReader trailer(suffix.last(std::min(suffix.size(), kTrailerBytes)));
  const size_t size_bytes = trailer.read_integer<uint16_t>();
  if (trailer.read_integer<uint8_t>() != version || size_bytes + kTrailerBytes > suffix.size()) {
    trailer.set_invalid();
    return trailer;
  }
  const ByteSpan fields = suffix.last(size_bytes + kTrailerBytes).first(size_bytes);
  suffix = suffix.first(suffix.size() - size_bytes - kTrailerBytes);
  return ByteReader(fields);
}

Bytes encode_footer_extension(const TreeFooter& footer) {
  if (!footer.ancestor_frames) return {};
  Bytes fields;
  ByteWriter writer(fields);
  write_byte_range(writer, footer.ancestor_frames->list_frame);
  write_byte_range(writer, footer.ancestor_frames->key_frame);
  return append_trailer(std::move(fields), kExtensionVersion);
}

Bytes encode_footer_statement(const TreeFooter& footer) {
  if (!footer.statement) return {};
  Bytes fields;
  ByteWriter writer(fields);
  write_component_statement(writer, *footer.statement);
  return append_trailer(std::move(fields), kStatementVersion);
}

uint64_t get_last_frame_end(const TreeFooter& footer) {
  uint64_t end_offset = footer.index_frame.get_end();
  for (const IndexPatch& patch : footer.index_patches)
    end_offset = std::max(end_offset, patch.frame.get_end());
  if (footer.preload_frame) end_offset = std::max(end_offset, footer.preload_frame->get_end());
  if (footer.ancestor_frames) end_offset = std::max(end_offset, footer.ancestor_frames->key_frame.get_end());
  return end_offset;
}

}  // namespace

void write_content_identity(ByteWriter& writer, const Manifest& content) {
  writer.write_varint(content.size_bytes);
  writer.write_bytes(content.content_hash);
  writer.write_bytes(content.tree_root);
}

Manifest read_content_identity(ByteReader& reader) {
  Manifest content{.size_bytes = reader.read_varint(kMaxContentBytes),
                   .content_hash = reader.read_array<kDigestBytes>(),
                   .tree_root = reader.read_array<kDigestBytes>()};
  content.content_id = compute_content_id(content.size_bytes, content.content_hash, content.tree_root);
  return content;
}

void write_optional_key(ByteWriter& writer, const std::optional<ReleaseKey>& key) {
  write_optional(writer, key,
                 [](ByteWriter& output, const ReleaseKey& value) { output.write_bytes(value.bytes); });
}

std::optional<ReleaseKey> read_optional_key(ByteReader& reader) {
  return read_optional(reader,
                       [](ByteReader& input) { return ReleaseKey{input.read_array<kDigestBytes>()}; });
}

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
  for (const Manifest& content : footer.referenced_contents) write_content_identity(writer, content);
  writer.write_varint(footer.index_patches.size());
  for (const IndexPatch& patch : footer.index_patches) {
    writer.write_bytes(patch.base_hash);
    write_byte_range(writer, patch.frame);
  }
  if (footer.preload_frame) write_byte_range(writer, *footer.preload_frame);
  Bytes encoded = encode_footer_statement(footer);
  ByteWriter(encoded).write_bytes(encode_footer_extension(footer));
  ByteWriter(encoded).write_bytes(append_trailer(std::move(bytes), kTreeFormatVersion));
  return encoded;
}

Result<TreeFooter> parse_tree_footer(ByteSpan suffix, uint64_t content_size_bytes) {
  const uint64_t suffix_offset = content_size_bytes - suffix.size();
  ByteReader reader = take_fields(suffix, kTreeFormatVersion);
  TreeFooter footer{.index_frame = read_byte_range(reader)};
  footer.update_offset = reader.read_varint(footer.index_frame.offset);
  footer.referenced_contents.resize(reader.read_varint(kMaxReferencedContentCount));
  for (Manifest& content : footer.referenced_contents) content = read_content_identity(reader);
  footer.index_patches.resize(reader.read_varint(kMaxBaseCount));
  for (IndexPatch& patch : footer.index_patches)
    patch = {reader.read_array<kShortHashBytes>(), read_byte_range(reader)};
  if (reader.get_remaining_size() > 0) footer.preload_frame = read_byte_range(reader);
  // Without an extension, only zeros lie between the plan and the footer. A later one may have more fields.
  if (footer.preload_frame && footer.preload_frame->get_end() < suffix_offset + suffix.size()) {
    ByteReader extension = take_fields(suffix, kExtensionVersion);
    const AncestorFrames frames{read_byte_range(extension), read_byte_range(extension)};
    if (extension.is_valid()) footer.ancestor_frames = frames;
  }
  // The same holds between the last frame and the extension, without a statement.
  if (get_last_frame_end(footer) < suffix_offset + suffix.size() && !suffix.empty() &&
      suffix.back() == kStatementVersion) {
    ByteReader fields = take_fields(suffix, kStatementVersion);
    footer.statement = read_component_statement(fields);
    if (!fields.is_valid()) reader.set_invalid();
  }
  return accept_tree_part(reader, std::move(footer), "footer");
}

}  // namespace rankcast
