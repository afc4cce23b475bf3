// The end of a tree's content, which is never encrypted. See docs/tree-format.md.
#pragma once

#include "tree/byte_range.hpp"
#include "tree/component_statement.hpp"
#include "tree/frame.hpp"
#include "tree/short_hash.hpp"

namespace rankcast {

inline constexpr size_t kMaxReferencedContentCount = 32;
inline constexpr size_t kMaxBaseCount = 16;

/// A smaller index shares all its generations with the deltas and the footer, so a patch would save nothing.
inline constexpr size_t kMinPatchedIndexBytes = 2 * kGenerationBytes;

/// A frame that turns the encoded index of a base version into that of this one.
struct IndexPatch {
  ShortHash base_hash{};
  ByteRange frame;
};

/// The frames with the earlier versions whose deltas lead to a base. See Ancestor.
struct AncestorFrames {
  ByteRange list_frame;  ///< It is never encrypted.
  ByteRange key_frame;
};

struct TreeFooter {
  ByteRange index_frame;

  /// A client with an intact base version needs only the bytes from this offset to the end of the content.
  uint64_t update_offset = 0;

  /// The contents of earlier versions whose frames this one uses. They have no name and no signature.
  std::vector<Manifest> referenced_contents;
  std::vector<IndexPatch> index_patches;
  std::optional<ByteRange> preload_frame;  ///< A version without a base has none.

  /// It needs `preload_frame`, and is encoded where a reader of version 1 does not look.
  std::optional<AncestorFrames> ancestor_frames;

  /// Only a directory has one. It is encoded where releases before 0.5.0 do not look.
  std::optional<ComponentStatement> statement;

  [[nodiscard]] std::optional<ByteRange> find_index_patch(const ShortHash& base_hash) const {
    const auto patch = std::ranges::find(index_patches, base_hash, &IndexPatch::base_hash);
    return patch == index_patches.end() ? std::nullopt : std::optional(patch->frame);
  }
};

/// Returns the range of the last generation, which holds the whole footer.
ByteRange get_footer_range(uint64_t content_size_bytes);

/// Encodes the size and the hashes by which a client can request and verify a content without its name.
void write_content_identity(ByteWriter& writer, const Manifest& content);
Manifest read_content_identity(ByteReader& reader);

void write_optional_key(ByteWriter& writer, const std::optional<ReleaseKey>& key);
std::optional<ReleaseKey> read_optional_key(ByteReader& reader);

Bytes encode_tree_footer(const TreeFooter& footer);

/// `suffix` is any range that ends with the content and includes the footer.
Result<TreeFooter> parse_tree_footer(ByteSpan suffix, uint64_t content_size_bytes);

}  // namespace rankcast
