#include "studio_operations/generation_rebuilder.hpp"

#include "studio_operations/tree_packing.hpp"

namespace rankcast {
namespace {

tl::unexpected<Error> make_incomplete_source_error() {
  return make_error(ErrorCode::kUnavailable, "the source does not have all of its bytes");
}

}  // namespace

GenerationRebuilder::GenerationRebuilder(SourceTree source, PackLayout layout, int compression_level)
    : source_(std::move(source)), layout_(std::move(layout)), compression_level_(compression_level) {
  source_.file_system = &file_system_;
  source_.chunks = {};
}

Result<> GenerationRebuilder::rebuild_generation(const GenerationKey& key, MutableByteSpan destination) {
  const ByteRange generation_range{uint64_t{key.index} * kGenerationBytes, destination.size()};
  uint64_t filled_bytes = 0;
  for (size_t frame_index = 0; frame_index < layout_.frames.size(); ++frame_index) {
    const PackFrame& frame = layout_.frames[frame_index];
    const auto& content = layout_.packs[frame.pack_index].content;
    if (!content || content->content_id != key.content_id ||
        frame.range.offset >= generation_range.get_end() || frame.range.get_end() <= generation_range.offset)
      continue;
    const Result<Bytes> bytes = rebuild_frame(frame_index);
    RANKCAST_RETURN_IF_ERROR(bytes);
    const ByteRange part = intersect_ranges(frame.range, generation_range);
    std::ranges::copy(ByteSpan(*bytes).subspan(part.offset - frame.range.offset, part.size_bytes),
                      destination.subspan(part.offset - generation_range.offset).begin());
    filled_bytes += part.size_bytes;
  }
  if (filled_bytes == destination.size()) return {};
  return make_incomplete_source_error();
}

std::optional<Bytes> GenerationRebuilder::read_decoded_frame(size_t frame_index) const {
  std::vector<Extent> extents;
  std::ranges::copy_if(layout_.extents, std::back_inserter(extents),
                       [&](const Extent& extent) { return extent.frame_index == frame_index; });
  std::ranges::sort(extents, {}, &Extent::frame_offset);
  Bytes bytes(layout_.frames[frame_index].decoded_bytes);
  EntryReader reader = source_.make_reader();
  uint64_t filled_bytes = 0;
  for (const Extent& extent : extents) {
    const MutableByteSpan part = MutableByteSpan(bytes).subspan(extent.frame_offset, extent.range.size_bytes);
    if (extent.frame_offset > filled_bytes) return std::nullopt;
    if (extent.frame_offset + part.size() <= filled_bytes) continue;
    if (!reader.read_stream(source_.files, extent.range.offset, part)) return std::nullopt;
    filled_bytes = extent.frame_offset + part.size();
  }
  return filled_bytes == bytes.size() ? std::optional(std::move(bytes)) : std::nullopt;
}

Result<Bytes> GenerationRebuilder::rebuild_frame(size_t frame_index) {
  const PackFrame& frame = layout_.frames[frame_index];
  const Pack& pack = layout_.packs[frame.pack_index];
  std::optional<Bytes> decoded = read_decoded_frame(frame_index);
  if (!decoded) return make_incomplete_source_error();
  if (pack.is_raw) return std::move(*decoded);
  const int first_level = compression_level_;
  for (int attempt = 0; attempt < kMaxCompressionLevel; ++attempt) {
    const int level = 1 + ((first_level - 1 + attempt) % kMaxCompressionLevel);
    if (Bytes encoded = encode_frame(*decoded, level, pack.key); encoded.size() == frame.range.size_bytes) {
      compression_level_ = level;
      return encoded;
    }
  }
  return make_error(
      ErrorCode::kUnavailable,
      "zstd {} compresses the source differently; run the command with the libzstd of the first publish",
      get_zstd_version());
}

}  // namespace rankcast
