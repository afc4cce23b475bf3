#include "packer/content_writer.hpp"

#include <utility>

namespace rankcast {
namespace {

/// kHighCompressionLevel would spend seconds on data that this level cannot compress at all.
constexpr int kProbeCompressionLevel = 5;

Bytes compress_frame(ByteSpan bytes, int compression_level, const std::optional<ReleaseKey>& key) {
  if (compression_level == kHighCompressionLevel) {
    if (Bytes frame = encode_frame(bytes, kProbeCompressionLevel, key); frame.size() >= bytes.size())
      return frame;
  }
  return encode_frame(bytes, compression_level, key);
}

}  // namespace

Result<std::vector<ByteRange>> ContentWriter::write_frames(
    size_t thread_count, size_t frame_count, int compression_level,
    const std::function<Result<Bytes>(size_t)>& produce) {
  std::vector<ByteRange> ranges;
  const auto encode = [&](const Bytes& bytes) -> Result<Bytes> {
    Bytes frame = compress_frame(bytes, compression_level, key_);
    if (std::max(bytes.size(), frame.size()) <= kMaxFrameBytes) return frame;
    return make_error(ErrorCode::kInvalidArgument, "the index has {} bytes; the limit is {}", bytes.size(),
                      kMaxFrameBytes);
  };
  RANKCAST_RETURN_IF_ERROR(run_in_order(
      thread_count, frame_count, [&](size_t index) { return produce(index).and_then(encode); },
      [&](ByteSpan frame) {
        ranges.push_back({size_bytes_, frame.size()});
        return write_bytes(frame);
      }));
  return ranges;
}

Result<ByteRange> ContentWriter::write_frame(const Bytes& bytes) {
  return write_frames(1, 1, kHighCompressionLevel, [&](size_t /*index*/) { return bytes; })
      .map([](const std::vector<ByteRange>& ranges) { return ranges.front(); });
}

Result<ByteRange> ContentWriter::write_unencrypted_frame(ByteSpan bytes) {
  const Bytes frame = encode_frame(bytes, kHighCompressionLevel, std::nullopt);
  const ByteRange range{size_bytes_, frame.size()};
  return write_bytes(frame).map([&] { return range; });
}

Result<> ContentWriter::write_footer(const TreeFooter& footer) {
  const Bytes bytes = encode_tree_footer(footer);
  if (get_footer_range(size_bytes_ + bytes.size()).offset > size_bytes_)
    RANKCAST_RETURN_IF_ERROR(pad_to_generation());
  return write_bytes(bytes);
}

Result<> ContentWriter::write_bytes(ByteSpan bytes) {
  return file_->write_at(std::exchange(size_bytes_, size_bytes_ + bytes.size()), bytes);
}

}  // namespace rankcast
