// A frame is an independently compressed and, under embargo, encrypted part of a tree's content.
#pragma once

#include "content/manifest.hpp"

namespace rankcast {

/// Bounds a frame before and after its compression. Only an index or a layout comes near it.
inline constexpr size_t kMaxFrameBytes = size_t{256} << 20;

/// A content that holds frames.
struct Pack {
  std::shared_ptr<const Manifest> content;
  std::optional<ReleaseKey> key;
  bool is_raw = false;       ///< The content is a plain file, whose frames are ranges without any encoding.
  bool is_optional = false;  ///< The version does not keep the content, which may thus be unpublished.
};

/// `compression_level` is a level of zstd.
Bytes encode_frame(ByteSpan bytes, int compression_level, const std::optional<ReleaseKey>& key);
Result<Bytes> decode_frame(Bytes frame, const std::optional<ReleaseKey>& key);

/// Another version of zstd can encode the same bytes differently.
std::string get_zstd_version();

/// Returns the error for a signed content whose `part_name` does not follow the format.
tl::unexpected<Error> make_format_error(std::string_view part_name);

/// Returns `value`, which was parsed from `reader`, if the reader is complete.
template <class Value>
Result<Value> accept_tree_part(const ByteReader& reader, Value value, std::string_view part_name) {
  if (!reader.is_complete()) return make_format_error(part_name);
  return value;
}

}  // namespace rankcast
