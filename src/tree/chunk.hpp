// Content-defined chunks of about 16 KiB, which are the unit of reuse between any two versions.
#pragma once

#include <functional>

#include "base/random.hpp"
#include "base/result.hpp"
#include "tree/byte_range.hpp"
#include "tree/short_hash.hpp"

namespace rankcast {

/// A file is chunked in independent spans of this size, so that several threads can work on it.
inline constexpr uint64_t kChunkSpanBytes = uint64_t{64} << 20;

/// A rolling hash shifts its state left, and adds the value of the next byte from this table.
inline constexpr std::array<uint64_t, 256> kGearTable = [] {
  std::array<uint64_t, 256> table{};
  std::ranges::generate(table, Random(0));
  return table;
}();

struct Chunk {
  ByteRange range;  ///< In the stream.
  ShortHash hash{};
};

/// Cuts a sequence of bytes into chunks, by the method of FastCDC.
class Chunker {
 public:
  using ChunkHandler = std::function<Result<>(ByteSpan)>;

  explicit Chunker(ChunkHandler handle_chunk) : handle_chunk_(std::move(handle_chunk)) {}

  /// Both return the first error of the handler.
  Result<> add_bytes(ByteSpan bytes);
  Result<> finish_sequence() { return cut_chunks(1); }

 private:
  Result<> cut_chunks(size_t min_buffered_bytes);

  ChunkHandler handle_chunk_;
  Bytes buffer_;
};

/// `chunks` are adjacent.
Bytes encode_chunk_page(std::span<const Chunk> chunks);

/// Fails unless the chunks cover exactly `range`.
Result<std::vector<Chunk>> parse_chunk_page(ByteSpan bytes, ByteRange range);

}  // namespace rankcast
