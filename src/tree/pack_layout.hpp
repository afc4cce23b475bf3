// Where the packs hold each byte of a version's stream. A client whose deltas suffice does not read it.
#pragma once

#include "tree/footer.hpp"

namespace rankcast {

/// The decoded size at which a pack frame ends. Its last chunk can exceed it.
inline constexpr size_t kPackFrameBytes = size_t{1} << 20;

struct PackFrame {
  uint32_t pack_index = 0;
  ByteRange range;  ///< In the pack.
  uint32_t decoded_bytes = 0;
};

/// A range of the stream that is contiguous in one decoded frame.
struct Extent {
  ByteRange range;
  uint32_t frame_index = 0;
  uint32_t frame_offset = 0;

  /// Returns the part that overlaps `stream_range`.
  [[nodiscard]] Extent get_part(ByteRange stream_range) const {
    const ByteRange part = intersect_ranges(range, stream_range);
    return {part, frame_index, static_cast<uint32_t>(frame_offset + part.offset - range.offset)};
  }
};

/// A frame of the version's own content that lists the chunks of a range of the stream.
struct ChunkPage {
  ByteRange range;
  ByteRange frame;
};

struct PackLayout {
  /// The version's own content, followed by TreeFooter::referenced_contents.
  std::vector<Pack> packs;
  std::vector<PackFrame> frames;  ///< In the order of their first extents.

  // Each of these covers the stream, in order.
  std::vector<Extent> extents;
  std::vector<ChunkPage> chunk_pages;
};

/// Returns the layout of a plain file, whose frames are `ranges`.
PackLayout make_plain_layout(std::shared_ptr<const Manifest> content, std::span<const ByteRange> ranges);

Bytes encode_pack_layout(const PackLayout& layout);
Result<PackLayout> parse_pack_layout(ByteSpan bytes, const Pack& own_pack, const TreeFooter& footer,
                                     uint64_t stream_size_bytes);

}  // namespace rankcast
