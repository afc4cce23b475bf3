#include "tree/frame.hpp"

#include <zstd.h>
#include <zstd_errors.h>

namespace rankcast {

Bytes encode_frame(ByteSpan bytes, int compression_level, const std::optional<ReleaseKey>& key) {
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const size_t size_bytes =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), compression_level);
  if (ZSTD_isError(size_bytes) != 0) throw std::bad_alloc();  // The destination is large enough.
  const ByteSpan compressed = ByteSpan(frame).first(size_bytes);
  return key ? encrypt_frame(*key, compressed) : Bytes(compressed.begin(), compressed.end());
}

std::string get_zstd_version() { return ZSTD_versionString(); }

Result<Bytes> decode_frame(Bytes frame, const std::optional<ReleaseKey>& key) {
  if (key) frame = decrypt_frame(*key, frame).value_or(Bytes());
  // The error values are above the limit too.
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes > kMaxFrameBytes) return make_format_error("frame");
  Bytes bytes(size_bytes);
  const size_t result = ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size());
  if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  if (result != size_bytes) return make_format_error("frame");
  return bytes;
}

tl::unexpected<Error> make_format_error(std::string_view part_name) {
  return make_error(ErrorCode::kOther, "the release has an invalid {}, or needs a newer version of rankcast",
                    part_name);
}

}  // namespace rankcast
