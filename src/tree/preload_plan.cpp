#include "tree/preload_plan.hpp"

#include "base/message_fields.hpp"

namespace rankcast {

VersionIdentity identify_file_version(const Digest& file_hash) {
  return {file_hash, compute_short_hash(file_hash)};
}

VersionIdentity identify_directory_version(ByteSpan encoded_index) {
  const Digest digest = compute_sha256(encoded_index);
  return {digest, shorten_digest(digest)};
}

VersionIdentity identify_version(const TreeIndex& index) {
  return index.file_hash ? identify_file_version(*index.file_hash)
                         : identify_directory_version(encode_tree_index(index));
}

std::vector<std::vector<ByteRange>> list_frame_ranges(const PackLayout& layout) {
  std::vector<PackFrame> frames = layout.frames;
  std::ranges::sort(frames, {}, [](const PackFrame& frame) { return frame.range.offset; });
  std::vector<std::vector<ByteRange>> ranges(layout.packs.size());
  for (const PackFrame& frame : frames) append_range(ranges[frame.pack_index], frame.range);
  return ranges;
}

Manifest make_alias_content(const Manifest& content, GenerationSet generations) {
  return {.size_bytes = content.size_bytes,
          .content_hash = content.content_hash,
          .tree_root = content.tree_root,
          .content_id = content.content_id,
          .alias_generations = std::move(generations)};
}

std::vector<Manifest> list_referenced_contents(const PackLayout& layout, const ReferencedRanges& ranges) {
  std::vector<Manifest> contents;
  for (const std::vector<ByteRange>& content_ranges : ranges) {
    GenerationSet generations;
    for (const ByteRange& range : content_ranges) generations.add_range(get_generation_range(range));
    contents.push_back(
        make_alias_content(*layout.packs[contents.size() + 1].content, std::move(generations)));
  }
  return contents;
}

void write_base_deltas(ByteWriter& writer, const std::vector<BaseDelta>& deltas) {
  write_list(writer, deltas, [](ByteWriter& output, const BaseDelta& delta) {
    output.write_bytes(delta.base_hash);
    write_byte_range(output, delta.range);
  });
}

std::vector<BaseDelta> read_base_deltas(ByteReader& reader, uint64_t end_offset) {
  return read_list(reader, kMaxBaseCount, [&](ByteReader& input) {
    const BaseDelta delta{input.read_array<kShortHashBytes>(), read_byte_range(input)};
    if (delta.range.get_end() > end_offset) input.set_invalid();
    return delta;
  });
}

Bytes encode_preload_plan(const PreloadPlan& plan) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const std::vector<ByteRange>& ranges : plan.referenced_ranges)
    write_list(writer, ranges, write_byte_range);
  write_base_deltas(writer, plan.deltas);
  return bytes;
}

Result<PreloadPlan> parse_preload_plan(ByteSpan bytes, const TreeFooter& footer) {
  ByteReader reader(bytes);
  PreloadPlan plan;
  for (const Manifest& content : footer.referenced_contents) {
    uint64_t end_offset = 0;
    for (const ByteRange& range :
         plan.referenced_ranges.emplace_back(read_list(reader, bytes.size(), read_byte_range))) {
      if (range.offset < end_offset || range.get_end() > content.size_bytes) reader.set_invalid();
      end_offset = range.get_end();
    }
  }
  plan.deltas = read_base_deltas(reader, footer.index_frame.offset);
  return accept_tree_part(reader, std::move(plan), "preload plan");
}

}  // namespace rankcast
