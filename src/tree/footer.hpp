// The end of a tree's content, which is never encrypted. See docs/tree-format.md.
#pragma once

#include "tree/byte_range.hpp"
#include "tree/frame.hpp"
#include "tree/short_hash.hpp"

namespace rankcast {

inline constexpr size_t kMaxReferencedContentCount = 32;
inline constexpr size_t kMaxBaseCount = 16;

/// A frame that turns the encoded index of a base version into that of this one.
struct IndexPatch {
  ShortHash base_hash{};
  ByteRange frame;
};

struct TreeFooter {
  ByteRange index_frame;

  /// A client with an intact base version needs only the bytes from this offset to the end of the content.
  uint64_t update_offset = 0;

  /// The contents of earlier versions whose frames this one uses. They have no name and no signature.
  std::vector<Manifest> referenced_contents;
  std::vector<IndexPatch> index_patches;
  std::optional<ByteRange> preload_frame;  ///< A version without a base has none.
};

/// Returns the range of the last generation, which holds the whole footer.
ByteRange get_footer_range(uint64_t content_size_bytes);

Bytes encode_tree_footer(const TreeFooter& footer);

/// `suffix` is any range that ends with the content and includes the footer.
Result<TreeFooter> parse_tree_footer(ByteSpan suffix);

}  // namespace rankcast
